# Slow credits delay other accounts' messages in their channel

**Open.** Found while checking [measured slices](../measured-slices.md). One account pipelines 400 transfers of 4,096 scattered items between shards. On three nodes of a busy host, another account's
calls then took up to 0.35 to 0.8 s, depending on the purses' shards. No call of it was refused, and there was no election.

**Cause.** A credit runs on delivery and takes about 10 ms. The throttled window still holds about 16 of them, and a channel delivers in order.

**Tried.** A small window for slow deliveries, and credits that wait for it, lowered the worst delay of a debug build from 2.6 s to 0.7 s. A fix needs credits in the backlog, but the order of calls relies on a credit's
position in its channel.

**Test.** `known_issue_credits_of_a_slow_account_do_not_delay_a_later_message_of_another`.
