// Creating, narrowing and inspecting references. `kenvat build` appends the `types` arguments, which are roots of the schema.

import type { MethodName, Reference, Remote, Role } from "../src/types.js";
import { createId, getOwnVat, isRoleOf } from "./context.js";
import { checkSyscall } from "./errors.js";
import { HandleKind, host, type Schema, Syscall, type Word } from "./host.js";
import { convertToWireName } from "./names.js";
import { clampTime } from "./tasks.js";

export const ROOT_OBJECT_ID = 0;

/** The target of each forwarder, by its object id. They pass to the new code in an upgrade. */
export const forwarders = new Map<Word, Reference>();

/** `negatedRoot` is negative, so that the index that `map` passes to a callback is never taken for one. */
export function getSchema(negatedRoot: number | undefined): Schema {
  if (typeof negatedRoot !== "number" || negatedRoot >= 0) {
    throw new TypeError("call this function directly, so that `kenvat build` sees its types");
  }
  return host.getRoot(-negatedRoot);
}

function getOwnId(reference: Reference): Word {
  const [kind, id] = host.inspectReference(reference);
  if (kind !== HandleKind.Own) throw new TypeError("expected an unrestricted reference to an object of this vat");
  return id;
}

/** Returns a reference through which its holders can call the public methods of `target`, until `retireObject`. */
export function exportObject<Target extends object>(target: Target): Remote<Target>;
export function exportObject(target: object, ...types: number[]): Reference {
  const id = createId();
  host.setObject(id, target, getSchema(types[0]));
  return host.createReference(HandleKind.Own, id, getSchema(types[1]));
}

/** In `importState`, lets `target` serve the object of the old code that `reference` names. Other objects are retired. */
export function restoreObject<Target extends object>(reference: Reference, target: Target): Remote<Target>;
export function restoreObject(reference: Reference, target: object, ...types: number[]): Reference {
  const id = getOwnId(reference);
  host.setObject(id, target, getSchema(types[0]));
  return host.createReference(HandleKind.Own, id, getSchema(types[1]));
}

/** Frees an exported object, or revokes a forwarder. Later calls of it fail with `Retired`. */
export function retireObject(reference: Reference): void {
  const id = getOwnId(reference);
  if (id === ROOT_OBJECT_ID) throw new TypeError("the root object cannot be retired");
  host.setObject(id);
  forwarders.delete(id);
}

/** Returns the object of this vat behind `reference`, if any. A restricted reference counts only if it permits `method`. */
export function findOwnObject(reference: Reference, method?: string): object | undefined {
  const [kind, id] = host.inspectReference(reference);
  if (kind === HandleKind.Own) return host.getObject(id);
  if (method === undefined) return undefined;
  const output = new BigUint64Array(1);
  const result = host.invokeSyscall(
    Syscall.ResolveOwn,
    reference,
    convertToWireName(method),
    new Uint8Array(output.buffer),
  );
  return result < 0 ? undefined : host.getObject(output[0]!);
}

/** Returns a reference to the contract's own root object, as in `getRootReference<Shop>()`. */
export function getRootReference<Contract extends object>(): Remote<Contract>;
export function getRootReference(...types: number[]): Reference {
  return host.createReference(HandleKind.Own, ROOT_OBJECT_ID, getSchema(types[0]));
}

function copyReference(reference: Reference, methodList: string, expiryUs: bigint, methods: Schema): Reference {
  const slot = checkSyscall(host.invokeSyscall(Syscall.Attenuate, reference, methodList, expiryUs), "attenuate");
  return host.createReference(HandleKind.Slot, slot, methods);
}

/** Returns a copy with the methods of another type, as in `castReference<Purse>(reference)`. It checks nothing. */
export function castReference<Target extends Reference>(reference: Reference): Target;
export function castReference(reference: Reference, ...types: number[]): Reference {
  const [kind, id] = host.inspectReference(reference);
  const methods = getSchema(types[0]);
  return kind === HandleKind.Own ? host.createReference(kind, id, methods) : copyReference(reference, "", 0n, methods);
}

/** Returns a copy that permits only `methods`, and only until `expiryUs`, in microseconds since the Unix epoch. */
export function attenuate<Target extends Reference>(
  reference: Target,
  { methods, expiryUs }: { methods?: readonly MethodName<Target>[]; expiryUs?: bigint },
): Target {
  // The kernel reads an empty list or a zero expiry as no restriction, and a comma as a separator.
  if (methods && (!methods.length || methods.some((name) => !name || name.includes(",")))) {
    throw new TypeError("`methods` must list at least one name, and none empty or with a comma");
  }
  const [methodList, expiry] = [
    methods?.map(convertToWireName).join() ?? "",
    expiryUs === undefined ? 0n : clampTime(expiryUs) || 1n,
  ];
  return copyReference(reference, methodList, expiry, host.inspectReference(reference)[2]) as Target;
}

export function addForwarder(id: Word, target: Reference): void {
  host.setObject(id, target);
  forwarders.set(id, target);
}

/** Returns a reference that passes every call on to `target`, until `retireObject` revokes it. */
export function createForwarder<Target extends Reference>(target: Target): Target {
  const [id, methods] = [createId(), host.inspectReference(target)[2]];
  addForwarder(id, target);
  return host.createReference(HandleKind.Own, id, methods) as Target;
}

/** Returns the id of the vat that `reference` points into, as the kernel attests it. For a purse, that is its ledger. */
export function getVat(reference: Reference): bigint {
  if (host.inspectReference(reference)[0] === HandleKind.Own) return getOwnVat();
  return BigInt(checkSyscall(host.invokeSyscall(Syscall.GetVatId, reference), "getVat"));
}

/** Returns whether the kernel attests that `reference` points into a vat with `role`, such as a genuine ledger. */
export function hasRole(reference: Reference, role: Role): boolean {
  return isRoleOf(getVat(reference), role);
}
