// What the kernel tells a turn, and the counter of ids.

import type { Role } from "../src/types.js";
import { checkSyscall } from "./errors.js";
import { HeaderField, host, Syscall } from "./host.js";

/** By the low four bits of a vat id. */
const ROLES = [undefined, "kernel", "account", "session", "contract", "ledger", "escrow"];

/** Numbers objects, calls and timers. It passes to the new code in an upgrade. */
export const idCounter = { last: 0, epoch: 0 };

/** After a restore, it skips the ids that lost turns may have used. */
export function createId(): number {
  const epoch = Number(host.readHeader(HeaderField.IdEpoch));
  if (epoch !== idCounter.epoch) {
    idCounter.epoch = epoch;
    idCounter.last += 2 ** 32 + epoch * 2 ** 8;
  }
  return ++idCounter.last;
}

export function isRoleOf(vat: bigint, role: Role): boolean {
  return ROLES[Number(vat & 15n)] === role;
}

/** Returns the time of this turn in microseconds since the Unix epoch. It never decreases. */
export function getTimeUs(): bigint {
  return host.readHeader(HeaderField.TimeUs);
}

/** Returns the id of this vat. */
export function getOwnVat(): bigint {
  return host.readHeader(HeaderField.OwnVat);
}

/** Returns the ledger or escrow that sent this turn's message, or zero for any other sender. Call it before any `await`. */
export function getSenderVat(): bigint {
  return host.readHeader(HeaderField.SenderVat);
}

/** Returns whether the kernel attests that a ledger, or an escrow, sent this turn's message. Call it before any `await`. */
export function isSentBy(role: "ledger" | "escrow"): boolean {
  return isRoleOf(getSenderVat(), role);
}

/** Returns unpredictable bytes. After a turn that is undone, the next draw of the same account gets its bytes again. */
export function getRandomBytes(length: number): Uint8Array {
  const bytes = new Uint8Array(length);
  checkSyscall(host.invokeSyscall(Syscall.GetRandom, bytes), "getRandomBytes");
  return bytes;
}
