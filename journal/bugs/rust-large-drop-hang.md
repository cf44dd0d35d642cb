# A large `drop_slots` freed nothing and blocked the session

**Found by:** an independent test of the clients.

**Symptom:** `drop_slots` of 70,000 slots returned `Ok`, and the session hung after 64 MiB of later replies.

**Cause:** The shard refused the command, and that refusal stayed in the inbox, where it held back all confirmations.

**Fix:** `drop_slots` divides its list. The client refuses any other oversized drop, and any command that cannot fit a
frame.

**Test:** `oversized_command_is_divided_or_refused_and_blocks_nothing`.
