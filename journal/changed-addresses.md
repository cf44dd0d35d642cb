# Starting intact disks at new addresses

## Problem

A node refused an `--address` other than that of its join. A stopped cluster whose machines got new IP addresses could not
start at all, although every disk was intact. Addresses are in the cluster map, only the control group changes the map, and
its replicas dial each other by the map.

## Options

| Option | Outcome |
|---|---|
| An offline command that rewrites the map on every disk | The operator must give every node the complete list, and the control group's log has older maps that would come back. |
| Let a dialing worker name its address in the hello | Enough when one node moves. When all move, nobody knows whom to dial, because a seed is an address without a node id. |
| Announce to the seeds, which answer with their id and all addresses that they have heard | Chosen. It is soft state for the dialer only, and ends when the control group has committed the change. |

A wrong address is harmless, since a hello names the expected node and another refuses it. Attempts therefore simply alternate
between the announced address and the map's.

## Copied directories

A moved node cannot tell a moved disk from a copy whose original still runs. Fencing by epochs decides which of the two
processes may vote. The change of address must not contradict that: if an outdated copy took the address and was then fenced,
both processes would exit. A node therefore asks for the change only once it is ready, or has survived for 20 s. A process that
finds its node at another address in a newer map exits.
