// A ledger's policy. It vetoes blocked accounts and agents, and limits what each account asks to debit in a day.
// Its root object changes the rules, so give it only to `create_ledger` and to the issuer's staff. It is upgradable.

import { countAmount, ensure, getTimeUs, isSentBy, setTimer } from "kenvat";
import { type Policy, type PolicyRequest, type Unsigned } from "kenvat";

const DAY_US = 86_400_000_000n;
const RESET_TIMER_ID = 0n;

interface State {
  dailyLimit: bigint;
  /** Account ids and vat ids, which share one number space. */
  blockedIds: Set<bigint>;
  /** What each account has had approved today. An approved operation can still fail, and then counts nevertheless. */
  debits: Map<bigint, bigint>;
}

export default class SpendingPolicy implements Policy {
  private state: State;

  /** `dailyLimit` is in units or items, for each day in UTC. */
  constructor(dailyLimit: Unsigned) {
    this.state = { dailyLimit, blockedIds: new Set(), debits: new Map() };
  }

  /** Vetoes, or again approves, the operations of an account or the offers to an agent's vat. */
  setBlocked(id: Unsigned, isBlocked: boolean): void {
    if (isBlocked) this.state.blockedIds.add(id);
    else this.state.blockedIds.delete(id);
  }

  /** Called by the ledger. */
  approve({ account, agent, amount }: PolicyRequest): void {
    const { dailyLimit, blockedIds, debits } = this.state;
    ensure(isSentBy("ledger"), "only a ledger can ask for an approval", "Forbidden");
    ensure(!blockedIds.has(account), "the account is blocked");
    ensure(agent === undefined || !blockedIds.has(agent), "the agent is blocked");
    if (amount === undefined) return;
    const total = (debits.get(account) ?? 0n) + countAmount(amount);
    ensure(total <= dailyLimit, `the account's debits of today would exceed ${dailyLimit}`);
    if (debits.size === 0) setTimer(RESET_TIMER_ID, (getTimeUs() / DAY_US + 1n) * DAY_US);
    debits.set(account, total);
  }

  handleTimer(): void {
    this.state.debits.clear();
  }

  exportState(): State {
    return this.state;
  }

  static importState(state: State): SpendingPolicy {
    const policy = new SpendingPolicy(state.dailyLimit);
    policy.state = state;
    return policy;
  }
}
