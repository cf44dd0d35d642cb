// The inputs other than calls: a contract's start, its timers and replies, and its upgrade.

import type { Reference } from "../src/types.js";
import { agentState } from "./agent.js";
import { COLLECTION_TIMER_ID, handleCollectionTimer } from "./collection.js";
import { idCounter } from "./context.js";
import { readGetters } from "./getters.js";
import { host, InputKind, Syscall, type Word } from "./host.js";
import { addForwarder, forwarders, ROOT_OBJECT_ID } from "./objects.js";
import { deliverResponse, failRelayedCall, type ReplyHooks } from "./replies.js";
import { Root } from "./roots.js";
import { cleanUpTask, countWaiters, handleTimer, settleCall } from "./tasks.js";

interface Contract extends ReplyHooks {
  handleTimer?(timerId: bigint): unknown;
  exportState?(): unknown;
}

interface ContractClass {
  new (...startArguments: unknown[]): Contract;
  importState?(state: unknown): Contract;
}

/** Every later engine must read this. */
type RuntimeState = [lastId: number, idEpoch: number, escrow: Reference | null, forwarders: [Word, Reference][]];

let contractClass: ContractClass;
let contract: Contract;

/** The script ends with a call of this. */
export function setContractClass(newClass: ContractClass): void {
  contractClass = newClass;
}

function setRoot(root: Contract): void {
  if (!(root instanceof contractClass))
    throw new TypeError("importState must return an instance of the contract's class");
  host.setObject(ROOT_OBJECT_ID, (contract = root), host.getRoot(Root.RootMethods));
}

function exportState(): void {
  if (!contract.exportState) throw new TypeError("the contract has no method exportState");
  const [state] = readGetters([contract.exportState()], host.getRoot(Root.StateGetters));
  const runtimeState: RuntimeState = [idCounter.last, idCounter.epoch, agentState.escrow ?? null, [...forwarders]];
  host.beginExport([runtimeState, state]);
}

function importState([runtimeState, state]: unknown[]): void {
  const [lastId, idEpoch, escrow, oldForwarders] = runtimeState as RuntimeState;
  [idCounter.last, idCounter.epoch, agentState.escrow] = [lastId, idEpoch, escrow ?? undefined];
  for (const [id, target] of oldForwarders) addForwarder(id, target);
  // The script's top level may already create ids.
  host.evaluateContract();
  if (!contractClass.importState) throw new TypeError("the new contract has no static method importState");
  setRoot(contractClass.importState(state));
}

/** Returns the promise of an `async` hook, or true if the input belongs to the task that it has woken. */
export function handleInput(kind: InputKind, id: Word, status: number): unknown {
  const isCleanup = kind === InputKind.Cleanup;
  if (id === COLLECTION_TIMER_ID && (isCleanup ? status : Number(kind)) === Number(InputKind.Timer)) {
    handleCollectionTimer(isCleanup);
  } else if (kind === InputKind.Reply) {
    return settleCall(id, status) || deliverResponse(contract, BigInt(id), status);
  } else if (kind === InputKind.Timer) {
    const timerId = handleTimer(id);
    if (timerId === undefined) return true;
    const result = contract.handleTimer?.(timerId);
    return result instanceof Promise && result;
  } else if (isCleanup) {
    failRelayedCall(BigInt(id));
    cleanUpTask(id, status);
    return true;
  } else if (kind === InputKind.Start) {
    host.evaluateContract();
    setRoot(new contractClass(...host.readArguments(host.getRoot(Root.StartParameters))));
  } else if (kind === InputKind.Export) {
    // A trial turn ends in the syscall.
    if (status) host.invokeSyscall(Syscall.ReportTasks, Number(countWaiters() > 0 || host.hasAwaitedPromise()));
    if (id === 0) exportState();
    host.writeChunk();
  } else if (kind === InputKind.Import) {
    const states = host.readChunk(host.getRoot(Root.States));
    if (states) importState(states);
  }
  return false;
}
