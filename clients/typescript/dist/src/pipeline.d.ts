import { KenvatError, type ErrorBody } from "./errors.js";
import type { NodePool } from "./nodes.js";
/** No command is sent further than this beyond the last admitted one. Resuming a session relies on this bound. */
export declare const WINDOW_COMMAND_COUNT = 1024;
/** Commands share a batch up to this length in UTF-16 units, which keeps the body within the node's limit. */
export declare const MAX_BATCH_LENGTH: number;
export interface EventBody {
    index: number;
    sequence?: number;
    result?: unknown;
    object?: unknown;
    method?: string;
    arguments?: unknown;
    error?: ErrorBody;
}
export interface PipelineOwner {
    readonly id: string;
    exposeSecret(): string;
    expectsEvents(): boolean;
    /** Returns the first event that the cluster must keep. */
    getFirstRetainedIndex(): number;
    handleEvent(event: EventBody): void;
    handleInvalidCommand(sequence: number, error: KenvatError): void;
    handleEnd(error: KenvatError): void;
}
export declare class Pipeline {
    #private;
    constructor(owner: PipelineOwner, nodes: NodePool, admittedSequence: number);
    get nextSequence(): number;
    get confirmableIndex(): number;
    enqueueCommand(json: string): void;
    /** Sends after the running code and the continuations that it has unblocked, so that their calls share a batch. */
    scheduleRequests(): void;
    stop(): void;
}
