# The upgrade of a large heap silenced its contract for minutes

**Found** by the history checker, and by an independent test with a heap of 200 MiB beside another account.

**Symptom.** The contract answered nothing for all 91 s of the test. In the harness's virtual time, a registry of 27 MiB took 22 s
beside an account that made ten calls per second.

**Cause.** As soon as another account uses the worker, an upgrade is paced like any other work, with the penalties for long turns
and written bytes. Unlike other work it cannot be spread out, because its vat waits.

**Fix.** The transfer runs at eight times the account's rate. To keep that from being a way around the rate, it applies to four minutes'
worth of work, which return within about an hour.

**Tests.** `upgrade_beside_another_account_is_paced_at_a_higher_rate`, `constant_upgrades_gain_a_bounded_part_of_the_rate`.

**Cost.** For that long, an account can load a worker more than its `fuel_per_second` permits. A new leader still starts the transfer
again.
