import type { Session } from "./session.js";
import type { Value } from "./values.js";

/** What `Session.restoreReference` needs. It is useless without the session's secret. */
export interface SavedReference {
  $ref: number;
  vat: string;
}

/** An object that one session may call. It occupies a slot of the session until `release`. */
export class Reference {
  constructor(
    readonly session: Session,
    readonly slot: number,
    /** The vat that the reference points into, as attested by the kernel. */
    readonly vat: bigint,
  ) {}

  /** Queues the call at once, behind the session's earlier calls. `Result` is not checked at run time. */
  call<Result = Value>(method: string, ...callArguments: Value[]): Promise<Result> {
    return this.session.submitCommand({ target: this.slot, method, arguments: callArguments }) as Promise<Result>;
  }

  /** As `call`, for a call that frees resources, such as a cancel. It is never shed, and has twice its account's limits. */
  callUrgent<Result = Value>(method: string, ...callArguments: Value[]): Promise<Result> {
    const command = { target: this.slot, method, arguments: callArguments, urgent: true };
    return this.session.submitCommand(command) as Promise<Result>;
  }

  /** Returns a reference that permits only `methods`, until `expiryUs` (Unix time). */
  attenuate({ methods, expiryUs }: { methods?: string[]; expiryUs?: number }): Promise<Reference> {
    return this.session.submitCommand({
      target: this.slot,
      attenuate: { methods, expiry_us: expiryUs },
    }) as Promise<Reference>;
  }

  release(): void {
    this.session.dropSlot(this.slot);
  }

  toJSON(): SavedReference {
    return { $ref: this.slot, vat: String(this.vat) };
  }
}

/** The base of typed wrappers. A wrapper may be passed wherever its reference may. */
export class RemoteObject {
  constructor(readonly reference: Reference) {}
}
