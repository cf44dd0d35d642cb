import { type NodeOptions } from "./nodes.js";
import { Session, type SessionOptions } from "./session.js";
export interface ClientOptions extends NodeOptions {
    /** How long opening, resuming and closing a session try to reach its shard. The default is 30 s. */
    timeoutMs?: number;
}
export interface ResumeOptions extends SessionOptions {
    /** Calls whose replies are unconfirmed. `Session.getReply` returns them; other replies arrive as events. */
    sequences?: readonly number[];
}
/** The nodes of one cluster. It connects only when a session has something to send or to wait for. */
export declare class Client {
    #private;
    constructor(options: ClientOptions);
    /** Opens a session whose root is the token's target. */
    openSession(token: string, options?: SessionOptions): Promise<Session>;
    /** Takes over a session from a process that has crashed or detached. `secret` is from `Session.exposeSecret`. */
    resumeSession(secret: string, options?: ResumeOptions): Promise<Session>;
}
