export class KenvatError extends Error {
    name = "KenvatError";
    outcome;
    /** The status of the reply, such as `Overloaded`, or a code of the HTTP API, such as `SessionEnded`. */
    code;
    /** The command that made a batch invalid. */
    sequence;
    constructor(body) {
        super(body.message);
        this.outcome = body.outcome;
        this.code = body.code;
        this.sequence = body.sequence;
    }
}
/** Fails with the outcome `unknown` if `reply` takes longer than `timeoutMs`. It does not cancel the call. */
export function withTimeout(reply, timeoutMs) {
    return new Promise((resolve, reject) => {
        const message = `no reply within ${timeoutMs} ms`;
        const timer = setTimeout(() => reject(new KenvatError({ outcome: "unknown", code: "Timeout", message })), timeoutMs);
        void reply.then(resolve, reject).finally(() => clearTimeout(timer));
    });
}
