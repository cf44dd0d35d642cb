# A forwarder dropped accepted one-way calls

**Found by** an independent test of the SDK. Of 3,000 one-way calls that `Send` had accepted, about 1,000 reached a slow
target through a `Forwarder`. The sender's log was empty.

**Cause.** The forwarder's own `Send` returned `Overloaded`. A caller with a right to reply hears that and repeats its call,
but a one-way call was consumed with a warning in the forwarder's log. Every method that ends in `.forward(reply)?` or
`.relay(reply)?` did the same.

**Options.**

- Report the refusal to the sender. The call is still lost.
- Undo the turn until the target admits calls. That deadlocks a forwarder to its own vat: the waiting calls are what fills
  the inbox, and the full inbox is why the target admits none.
- Save the forwarded call regardless of overload. One input causes at most one such call, so nothing is amplified, and the
  call waits in its account's own flow like any other.

**Fix.** The third, with the flag `SEND_FORWARDED`. Only at the limit of the flow's space is the turn undone and retried,
which fills the inbox and stops the original sender. A cycle of forwarders that reaches that limit (128 MiB for one
shard) needs [a reserve](forwarders-in-a-cycle-deadlock.md).

An independent test of that fix found two gaps. A relay was still refused at `max_pending_calls`
(`relay_at_the_quota_of_pending_calls_passes_on_every_call`, 261 of 500 before). And a flood through another account's
forwarder could fill that account's whole space for the shard, so forwarded calls now get a quarter of it.
Both remedies had faults of their own: [relay-deadlocks-at-quota](relay-deadlocks-at-quota.md) and
[stopped-target-blocks-forwarder](stopped-target-blocks-forwarder.md).

**Tests.** `forwarder_passes_on_every_accepted_call_in_order` (527 of 4,000 calls arrived without the fix) and
`forwarder_to_its_own_vat_passes_on_a_backlog`, in `crates/modules/tests/contracts/one_way_calls.rs`.

**Cost.** A new flag in the ABI. A contract gets the fix when it is rebuilt, and then needs nodes that know the flag.
`refused_syscall_has_no_effect` now uses 16 as its unknown flag, instead of 8.
