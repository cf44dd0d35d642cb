# The log of a worker with four kernel threads filled a small disk

`no_attack_fills_a_small_disk` peaked at 1,700 to 2,039 MiB of its 2,032, and higher on a faster host. The disk pool was not the cause: at the failure the
tables had 440 MiB, and the log 1,598.

The log keeps 10 s of entries, up to 384 MiB for each kernel thread, whatever the size of the disk. The attack logs about 100 MB/s without storing more, so no
quota stops it. With one thread per worker, the limit had happened to fit.

**Fix.** A node's logs share an eighth of its disk, or the reserve once the disk is nearly full, and each has at least 128 MiB. The attack now peaks at 1,202 to 1,385 MiB in three runs, in
the first seconds, while flushes lag and the log can reach three times its limit.

**Cost.** On a small disk, a follower needs a snapshot after a shorter delay.

**Tests.** `no_attack_fills_a_small_disk`, and `log_takes_at_most_an_eighth_of_a_small_disk`.
