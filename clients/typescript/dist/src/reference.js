/** An object that one session may call. It occupies a slot of the session until `release`. */
export class Reference {
    session;
    slot;
    vat;
    constructor(session, slot, 
    /** The vat that the reference points into, as attested by the kernel. */
    vat) {
        this.session = session;
        this.slot = slot;
        this.vat = vat;
    }
    /** Queues the call at once, behind the session's earlier calls. `Result` is not checked at run time. */
    call(method, ...callArguments) {
        return this.session.submitCommand({ target: this.slot, method, arguments: callArguments });
    }
    /** Returns a reference that permits only `methods`, until `expiryUs` (Unix time). */
    attenuate({ methods, expiryUs }) {
        return this.session.submitCommand({
            target: this.slot,
            attenuate: { methods, expiry_us: expiryUs },
        });
    }
    release() {
        this.session.dropSlot(this.slot);
    }
    toJSON() {
        return { $ref: this.slot, vat: String(this.vat) };
    }
}
/** The base of typed wrappers. A wrapper may be passed wherever its reference may. */
export class RemoteObject {
    reference;
    constructor(reference) {
        this.reference = reference;
    }
}
