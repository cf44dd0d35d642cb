# A nearly full disk stopped the logs of an account with a few vats (partly open)

**Found by** comparing the promise that a log reports each refused one-way call with the manual's rule for nearly full disks.

**Cause.** An entry was discarded if full logs of all of the account's vats exceeded the allowance. At the smallest allowance, five vats sufficed.

**Fix.** Each log keeps as many of its newest entries as fit. It is empty only if not even one entry per vat fits, which takes 256 times as many vats.

**What remains.** Those logs still report nothing. An entry beyond the allowance would let one account fill the disk.

**Tests.** `logs_of_many_vats_keep_their_newest_entries`. `known_issue_logs_of_more_vats_than_entries_fit_keep_an_entry` is expected to fail.
