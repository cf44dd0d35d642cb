# A lease for the administrator token

## Problem

A node that is cut off has the same state whether the others have replaced the administrator token or are destroyed. `declare-lost` must work in the
second case, so it [obeyed a replaced token](bugs/old-admin-token-declares-lost.md) in the first. Withdrawing such declarations later needed token generations in
stored records, reports and link messages, and two such nodes could still act on one.

## Choice

`declare-lost` takes the join token. Its holder can act as a node anyway, and a node learns of its replacement by being restarted, not through the network.

Every other request needs a confirmation by the control group that is at most 10 s old, counted from the question. A rotation waits that long for silent nodes.

| Option | Result |
|---|---|
| Answer each worker's report | A leader that is merely recent proves nothing, so an idle cluster would commit every few seconds for ever. |
| Confirm each request | A backup sends thousands, some while all output is withheld, and control batches are 100 ms apart. |
| Confirm on demand, and renew after 5 s | Chosen. The first request waits for one control batch. |

`kenvat status` must explain an outage of the control group, so a status is never refused. After 1 s without a confirmation it omits what concerns vats and accounts, and keeps
the kinds of their alarms, so the command's exit status does not depend on the lease. The rest is what `/metrics` shows to anyone, and the addresses.

A client sends a request directly to the worker that it names. Dropping an unconfirmed one, as for an outdated map, therefore only ended in a timeout, and it is refused with its cause.
