// The entry point for Node. `node:http` needs less CPU than `fetch`, and accepts a certificate authority.

import http from "node:http";
import https from "node:https";

import { Client as PortableClient, type ClientOptions as PortableOptions, type Transport } from "./index.js";

export * from "./index.js";

export interface ClientOptions extends PortableOptions {
  /** The text of the cluster's `ca.pem`. It replaces the system's certificate authorities. */
  caCertificate?: string;
}

/** Is below the node's timeout for an idle connection, so that no request is sent into a closing one. */
const IDLE_TIMEOUT_MS = 30_000;

export class Client extends PortableClient {
  constructor(options: ClientOptions) {
    super({ ...options, transport: options.transport ?? createNodeTransport(options.caCertificate) });
  }
}

export function createNodeTransport(caCertificate?: string): Transport {
  const agentOptions = { keepAlive: true, timeout: IDLE_TIMEOUT_MS };
  const [plainAgent, tlsAgent] = [
    new http.Agent(agentOptions),
    new https.Agent({ ...agentOptions, ca: caCertificate }),
  ];
  return (url, { method, headers, body, signal, onProgress }) =>
    new Promise((resolve, reject) => {
      const [protocol, agent] = url.startsWith("https:") ? [https, tlsAgent] : [http, plainAgent];
      const request = protocol.request(url, { method, headers, agent }, (response) => {
        const chunks: Buffer[] = [];
        response.on("error", reject).on("data", (chunk: Buffer) => {
          chunks.push(chunk);
          onProgress?.();
        });
        const time = response.headers["kenvat-time-ms"]?.toString();
        response.on("end", () =>
          resolve({ status: response.statusCode!, time, text: Buffer.concat(chunks).toString() }),
        );
      });
      signal.addEventListener("abort", () => request.destroy(signal.reason as Error));
      request.on("error", reject).end(body);
    });
}
