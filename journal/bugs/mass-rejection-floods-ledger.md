# Agents that decide many offers at once flood a ledger

**Found by** reading the code.

**How it shows.** In the model, one account's agents on 200 shards reject 150,000 offers within a second. 31,237 honest calls at that ledger are
refused, and their p99 rises from 56 to 921 ms.

**Cause.** A decision sends its payouts at once, and they never wait for a window.

**Considered, not built.** Making payouts wait would put all accounts' payouts behind the flood, because an escrow has one ordered queue per ledger.
Pausing the agent would let any offering account stall an honest agent. A fix must store decided offers until their payouts can be sent,
which changes the escrow's records and its protocol.

**Closed** for purses on their owners' shards, by the [ledger service](../native-ledger.md): the payouts reach only the shard of the offering purse, and
`rejection_of_many_offers_slows_only_their_account` passes. Converted purses share their ledger's shard, and the model does not run that layout.
