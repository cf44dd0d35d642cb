# An oversized command got 503 on every attempt

**Found by** an independent test of the clients. A payload of almost 9 MiB with 80,000 references blocked its TypeScript session.

**Cause.** The gateway's parser did not check the size of the whole command. Its client did, and those refusals become 503.

**Fix.** The parser applies the same limit, and answers 413 before it submits anything.

**Test.** `refuses_a_call_whose_references_exceed_the_command_size`.
