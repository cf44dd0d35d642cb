// The operator's recovery methods. `docs/built-in-objects.md` describes them, and the others that `reference.call` reaches.

import { Escrow } from "./escrow.js";
import { type SessionSummary, createToken } from "./home.js";
import { SystemObject } from "./rights.js";

/** Bits 4 to 23 of a vat's id are its shard. */
const getShard = (vat: bigint) => Number((vat >> 4n) & 0xf_ffffn);

/** The target of the administrator token. An account is given by its name or its id. */
export class Administration extends SystemObject {
  /** Returns the new account's token. */
  createAccount(name: string): Promise<string> {
    return createToken(this.reference, "create_account", (tokenHash) => [name, tokenHash]);
  }

  /** Returns a new token. The sessions of the old one end, unless `keepSessions` is true. */
  rotateToken(account: string | bigint, { keepSessions = false } = {}): Promise<string> {
    return createToken(this.reference, "rotate_token", (tokenHash) => [account, tokenHash, keepSessions]);
  }

  /** Stops or resumes the account's calls and debits, on every shard. */
  setAccountDisabled(account: string | bigint, isDisabled: boolean): Promise<null> {
    return this.call("set_account_disabled", account, isDisabled);
  }

  /** Deletes the account and its contracts. Its purses and mints become those of the account `sweepTo`. */
  deleteAccount(account: string | bigint, { sweepTo }: { sweepTo: string | bigint }): Promise<null> {
    return this.call("delete_account", account, sweepTo);
  }

  /** As a home's. With null as `account`, they are the operator's own sessions. */
  listSessions(account: string | bigint | null, { minIdleMs = 0 } = {}): AsyncGenerator<SessionSummary, void> {
    return this.listPages("list_sessions", account, minIdleMs);
  }

  closeSession(account: string | bigint | null, session: bigint, { minIdleMs = 0 } = {}): Promise<boolean> {
    return this.call("close_session", account, session, minIdleMs);
  }

  /** Stops or resumes all new debits of a ledger, whatever its issuer does. */
  setLedgerFrozen(ledger: bigint, isFrozen: boolean): Promise<null> {
    return this.call("set_ledger_frozen", ledger, isFrozen);
  }

  suspendVat(vat: bigint): Promise<null> {
    return this.call("suspend_vat", vat);
  }

  resumeVat(vat: bigint): Promise<null> {
    return this.call("resume_vat", vat);
  }

  /** Refunds the offers that are open at the vat. */
  deleteVat(vat: bigint): Promise<null> {
    return this.call("delete_vat", vat);
  }

  /** Returns the escrow that holds the offers to `agent`. */
  getAgentEscrow(agent: bigint): Promise<Escrow> {
    return Escrow.open(this.reference, getShard(agent));
  }
}
