# A large entry on a slow link caused elections

**Found by** an independent test with links of 100 Mbit/s.

**How it showed.** Six turns that each wrote 7 MiB caused about 50 elections in all shards, and another account's call took 12 s.

**Cause.** Heartbeats wait behind the entry on the same connection, and only a complete message ended a peer's silence.

**Fix.** The arriving bytes of an incomplete frame end it too. The receiver's heartbeats say that it is in the middle of one, so that the
leader does not demote it for its missing response.

**Tests.** `reports_the_progress_of_a_long_frame` and `long_message_on_a_slow_link_causes_no_election_and_no_demotion`. The second failed
without the change to the demotion; both use the new event, so they cannot run on the old code.

**Cost.** A heartbeat has one more byte. Other shards' messages on that link still wait for the entry.
