# Ordinary expiries waited behind their account's mass expiry

**Found by** an independent run of `bench swap --mass-offers 1000000`, whose p99 reached 1 s or more for some seconds.

**Cause.** The million offers belong to the market's own traders, and some of the measured swaps end by expiry. An account's expiries ran in order, so those waited for the whole backlog.

**Fix.** An offer that becomes due during its account's backlog is refunded at once, whatever the account's debt. That takes one credit. A backlog starts with 16, and each new offer adds one, so
a second mass expiry cannot pass the first. With [the smaller pool](pool-doubles-the-load.md), the p99 of the worst second was 73 ms against 44 in one run.

**Test.** `later_expiries_of_an_account_pass_its_mass_expiry`
