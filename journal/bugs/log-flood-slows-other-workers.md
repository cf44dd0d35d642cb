# A flood of log entries slowed the accounts of other workers

**Found by** the new minimum of honest swaps in `no_attack_exceeds_the_memory_bound`: with the attacks that include the log flood, only 2 sequential swaps were paid in 20 s.

**Cause.** An account is paced only while another one uses its worker. A worker without an honest vat therefore logged as fast as it
could, and its followers were the honest account's workers. Messages have windows and heaps have quotas, but log entries had no limit.

**Fix.** Beyond 1 MB per second on a worker, after a burst of 64 MB, turns that log are paced even if their account is alone.

**Test.** `flood_of_log_entries_is_paced_on_a_worker_without_other_accounts`. The same attacks then left 409 swaps (one run, debug build, loaded host).

**Cost.** Such an account can log about 10 MB per second with the default `fuel_per_second`.
