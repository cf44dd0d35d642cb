# `reset-time` revived expired references, and made offers end late

**Found** by reading the code, and reproduced by an independent test with wrong clocks.

**Symptom.** A reference that had expired while all clocks were an hour ahead transferred 500 units after `reset-time --yes`. An offer with a
timeout of 20 s was still open after 52 s.

**Cause.** Expiries and deadlines were absolute times, and were compared with a time that the reset had lowered.

**Fix.** Treating every expiry before the old time as passed would also refuse all new short-lived references. So the command gives every
shard the next *generation*, an expiry records the generation and the shard in which it was set, and a shard that was set back refuses only
older ones. An offer with a timeout also stores its end in [steady time](clock-jump-forgets-keys.md), from which a scan corrects its
deadline. A ledger's timers all measure durations, so they keep their remaining time. A contract's timers keep their deadlines, because
the kernel cannot tell which are absolute.

**Tests.** `reference_that_has_expired_stays_expired_after_a_reset`, `offers_end_on_time_after_a_reset`,
`reset_does_not_extend_the_retention_of_a_key`, `decodes_the_expiry_of_earlier_versions`.

**Cost.** An expiry takes 3 more bytes, and an offer with a timeout 8. An offer that 0.2.0 has stored still ends late.
