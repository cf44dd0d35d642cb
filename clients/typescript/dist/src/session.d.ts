import { KenvatError } from "./errors.js";
import { Reference, type SavedReference } from "./reference.js";
import { type Value } from "./values.js";
export interface SessionOptions {
    /** Makes the cluster keep each reply until `confirmReply`, so that a crash cannot lose one that was being handled. */
    retainsReplies?: boolean;
}
/** A call to an `OwnObject`, or the reply to a call that an earlier process made. */
export type SessionEvent = {
    index: number;
    error?: KenvatError;
} & ({
    kind: "message";
    object: bigint;
    method: string;
    arguments: Value[];
} | {
    kind: "reply";
    sequence: number;
    result: Value;
});
/** An ordered, exactly-once stream of calls, with the references that they returned. */
export declare class Session {
    #private;
    readonly id: string;
    /** The target of the token that opened the session. */
    readonly root: Reference;
    /** The number that the next command gets. */
    get nextSequence(): number;
    /** Returns all that `Client.resumeSession` needs. It never changes, and is as secret as a token. */
    exposeSecret(): string;
    restoreReference(saved: SavedReference): Reference;
    /** Returns the reply to one of the `sequences` that `Client.resumeSession` was given. */
    getReply<Result = Value>(sequence: number): Promise<Result>;
    /** With `retainsReplies`, lets the cluster discard a reply that has arrived. */
    confirmReply(sequence: number): void;
    /**
     * Yields events in order until `close` or `detach`. An event counts as handled when the loop asks for the next one, so
     * after a crash, an exception or a `break` it is delivered again. Run one such loop at a time.
     */
    receiveEvents(): AsyncGenerator<SessionEvent, void>;
    /** Stops using the session and sends its confirmations. The session stays open in the cluster. */
    detach(): Promise<void>;
    /** Ends the session for good and frees its references. Unanswered calls get the outcome `unknown`. */
    close(): Promise<void>;
}
