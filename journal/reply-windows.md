# Reply windows

An account could have 3 million calls admitted on a shard, and then answer each with 1 MiB. [Earlier remedies](nearly-full-disks.md)
missed colluding accounts, or harmed all accounts.

| Option | Outcome |
|---|---|
| Each call reserves its reply's size, such as 1 GiB / *n* for the *n*th pending call | Rejected on paper. It sums to 9 GiB, but a client with 2 million open offers could read only 500 bytes. |
| End the sessions of an account far over its quota | Rejected on paper. A hostile callee could end an honest session. |
| A durable window per calling account at the sender, beyond which results are discarded (`8bdb426`) | A true bound, but wrong: in a burst or an outage, a healthy account's replies outrun their releases. The test delivered 11 of 100. |
| The same window, beyond which replies are held at the sender | Chosen. It delivers 100 of 100, and 5,000 large receipts after an outage. |

A reply's size is known only at its sender, and a right to reply can move to any shard. So the bound is per sending shard, and a
disk's reserve grows with the shard count. The receiver releases a reply on arrival, not on confirmation, so an offline client
still gets its whole quota. Discarding remains the last resort, at 1 GiB per flow, since a callee can collect rights to reply
and use them all later.

Holding only large replies would reorder a pair's messages, so the pair's later messages wait too. With that rule disabled, 44 of
100 simulator seeds fail. Reading the code found these mistakes in the first versions:

- A system contract's handle has no room for the caller's account, so a hostile client could fill the window of an honest contract that
  forwarded its call. Such rights now get a c-list slot.
- With one window per account, a suspended contract stopped its owner's sessions. Flows now name the receivers' shard and role.
- A hostile policy could get a long error held between an escrow and a ledger, with payouts behind it. Nothing is held for a system
  contract now.

## Space that is granted before it is used

Small replies need no window, which keeps swaps free of releases, but 3 million of them are 1.7 GB per shard. Heaps that are grown
first and written later have the same gap. Dividing the quotas by the number of replicas on a disk would forbid 2 million open
offers. Leaders therefore report both sums, and every replica subtracts them from its spare space. The prices are that a written heap
counts twice, and that a contract's unanswered calls need a count.

Saving that count exactly was a mistake, made in the belief that traders only forward their calls. They await them, so each swap wrote four
vat records and its accounts' records. A resident vat now saves only a change of 64. In three alternating runs of the test profile at
30,000 swaps/s on a shared machine, the log fell from 2,401-2,421 to 2,020-2,044 bytes per swap. Swaps per CPU-second went from 4,931, 4,636
and 5,286 to 5,043, 5,203 and 6,159.

A small reply can also wait on its sender's disk, in a channel or behind a held one, where it is 18 times as large as the right to reply
was. The rights that contracts hold are therefore counted too. Not counted are rights that wait in an inbox as arguments, and
those of a deleted vat, which are answered at a limited rate.
