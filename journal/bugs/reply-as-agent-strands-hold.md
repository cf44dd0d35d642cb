# A right to reply as an offer's agent stranded its hold

**Found by** an independent test of the ledger.

**Symptom.** A contract passed its right to reply to another account as `agent`. The purse was debited, and no deadline, cancel
or operator could release the hold. `set_listener` and `replace_policy` accepted such a handle too.

**Cause.** A ledger gets such a right in a slot, like a restricted object, and cannot tell the two apart. The escrow then refused
the whole `add`, and no refusal of `add` sent a refund.

**Fix.**

- The kernel refuses a right to reply among a ledger's arguments, unless a system contract sent it. That covers old ledger code.
- The escrow refunds every `add` that it refuses, whatever the reason.
- A ledger fails the turn of a peer's message that it cannot decode, so the kernel keeps the message instead of consuming it.
- After each upgrade a ledger sends the ids of its holds to their escrows, 64 every 2 ms. The escrow names the unknown ones in a
  message that follows all earlier payouts, so a hold that still exists then is lost, and the ledger refunds it.
- `replace_policy` replaces a policy that is not an object. No test covers that, since the kernel no longer lets one be set.

**Tests.** `escrow::stranded_holds` in the contract tests, and `every_refused_add_is_refunded` in the escrow's.

**Cost.** An upgrade is followed by one scan of the holds. Ledgers and escrows have two new messages, `check_holds` and
`refund_unknown_holds`.
