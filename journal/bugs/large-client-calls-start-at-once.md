# Large calls of colluding clients reach the logs at once

**Open. Found** in a [trace](../cost-limiter.md#what-honest-swaps-wait-for) of `bench swap --hostile --hostile-accounts 8`, after the other causes were fixed.

**How it shows.** The p99 of the attack's first second was 160 ms against 52, and 138 against 42 with realistic traffic. In its first 200 ms, the logs grew three times as fast, and the median commit took 17 ms instead of 4.

**Cause.** Only a contract's large writes are paid in advance. An upload, or a spawn that carries its module, is written first and charged afterwards, at 5 ns per byte where a turn pays 100. So every account can write one of
each at once, on any thread, and the nodes of one host share a disk. The trace does not separate the disk's part of that delay from that of the longer slices.

**Tried.** A smaller pool and paced first steps shortened the longest slices from 19 to 12 ms, but not the first second. The full price for those bytes was not adopted: it once made the spawning of 7,400 traders 20 times slower, and an
account that deploys a module of 1 MB would have its own calls refused. A fix needs a budget of bytes for each disk, and an advance for large requests.

**Test.** `known_issue_large_uploads_of_many_accounts_reach_the_logs_gradually`
