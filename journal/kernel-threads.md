# Kernel threads

## Problem

Each worker had its own log and links, and ran its turns on the same thread ([shared-nothing-workers.md](shared-nothing-workers.md)). Frames, syncs and
wake-ups follow the number of workers and not the load, so at the customer's load they were half of a swap's cost. And a two-core node had one
worker, which was saturated beside an idle core ([where-the-time-goes.md](where-the-time-goes.md)).

## Options

| Option | For | Against |
|---|---|---|
| The worker forks its slices to threads, and joins them. | Every kernel is at hand between slices. | I/O waits for the longest slice. A prototype settled 116,000 swaps/s with three threads, and three workers 144,000. |
| One job per shard, on any free thread | No balancing | The rates, credit and load shedding of a worker need locks, or become those of a shard. Not built. |
| One job per *group* of shards, which owns a `Runtime` | No lock. A group has the capacity that a worker had, so every share keeps its meaning. The simulator treats a job like a disk's. | Groups must be balanced, and a commit's output waits for the group's job. |

The third is built. A kernel reads a view of its replica that changes only between slices, so a deposed kernel sees no entry of its successor.
