import { Client as PortableClient, type ClientOptions as PortableOptions, type Transport } from "./index.js";
export * from "./index.js";
export interface ClientOptions extends PortableOptions {
    /** The text of the cluster's `ca.pem`. It replaces the system's certificate authorities. */
    caCertificate?: string;
}
export declare class Client extends PortableClient {
    constructor(options: ClientOptions);
}
export declare function createNodeTransport(caCertificate?: string): Transport;
