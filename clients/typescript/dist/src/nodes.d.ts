import { KenvatError } from "./errors.js";
export interface HttpRequest {
    method: string;
    headers: Record<string, string>;
    body?: string;
    signal: AbortSignal;
}
/** Performs one HTTP request, without retries. */
export type Transport = (url: string, request: HttpRequest) => Promise<{
    status: number;
    text: string;
}>;
export declare const fetchTransport: Transport;
export interface NodeOptions {
    /** The base URLs of some nodes, or of a load balancer. */
    urls: readonly string[];
    transport?: Transport;
    /** Reports each failed attempt. Calls are retried without limit, so use it to log a lasting failure. */
    onRetry?: (error: KenvatError) => void;
}
export interface ApiRequest {
    method: string;
    path: string;
    secret: string;
    body?: string;
    /** How long the node may hold the request. */
    waitMs?: number;
}
export declare class NodePool {
    #private;
    constructor(options: NodeOptions);
    /** Makes one attempt. After an error with the code `Unavailable`, the request should be sent again at once. */
    sendRequest<Body>(request: ApiRequest, controller?: AbortController): Promise<Body>;
    /** Starts no further attempt after `timeoutMs`. */
    sendWithRetries<Body>(request: ApiRequest, timeoutMs: number): Promise<Body>;
}
