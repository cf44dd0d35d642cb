# Leaving a column gateway that cannot reach the leader

In a large cluster a client sends a shard's requests to one worker in the leader's grid column. A model test isolated that
worker from its peers while it still answered pings. One call did not complete in 600 s of virtual time: each probe
succeeded through another connection, and its response named the leader, which moved the route back to the isolated worker.
The earlier partition test passed throughout.

Options, of which only the last was built:

- Move to the next row after each silence. Under overload, a client would eventually connect to every worker.
- Avoid the column until the next election. One slow response would cost a relay hop indefinitely.
- Avoid the column for 10 s, or until a leader is announced. Each call then completes within 1 s of virtual time on 8 seeds.
  A lasting partition costs one probe delay every 10 s. The effect on throughput under overload is not measured.
