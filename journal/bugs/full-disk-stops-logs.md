# A nearly full disk stopped the logs of an account with a few vats

**Found by** comparing the promise that a log reports each refused one-way call with the manual's rule for nearly full disks.

**Cause.** An entry was discarded if full logs of all of the account's vats exceeded the allowance. At the smallest allowance, five vats sufficed.

**Fix.** Each log keeps as many of its newest entries as fit, and at least one. That entry cannot fill the disk: a vat's 64 KiB stack counts as
[granted space](../reply-windows.md) but is never stored, and its minimum of references and timers takes only 50 KiB of that.

**Tests.** `logs_of_many_vats_keep_their_newest_entries`, `logs_of_more_vats_than_entries_fit_keep_an_entry`.
