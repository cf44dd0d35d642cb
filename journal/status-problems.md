# What `kenvat status` can know

## Problem

The status was one snapshot of the replicas. It said "healthy" through a crash loop and through 458 elections, because at most
instants every shard had a leader. Alarms were free text with the remedy "read the log", and never changed the exit status.

## Choice

Every problem has a `ProblemKind`, a summary, a cause and a remedy. The worker that detects it writes the text, since it has the
figures; the kind is for scripts, metrics and the exit status. An enum with fields for each problem was rejected: every
formatter would then be far from its detector, and no consumer needs the fields.

Problems that are patterns in time need a memory:

| Option | Why not |
|---|---|
| `status` samples twice | It would take seconds, and still miss a loop with a longer period. |
| The control group records restarts and terms | It is unavailable in just these cases, and its leader may be the node that crashes. |
| Peers count a node's incarnations | When the successors crash too, nobody remembers. They also cannot know the error. |

So a node records its own starts and fatal errors in a file, and tells each peer on connecting, so that the alarm is visible while
the node is down. Each replica remembers its shard's last eight elections.

Both alarms end when the next event is overdue by twice the mean interval, and last at least 10 s. A fixed window would either
miss a slow loop or keep `status --wait` from ending for minutes after a fast one.

An unreachable node still gives exit status 0 while every shard is available, because it is an ordinary step of a restart.
