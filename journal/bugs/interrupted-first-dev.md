# An interrupted first `kenvat dev` left a directory that never started

**Found by** an independent test of the command line. After Ctrl-C in the first tens of milliseconds, every later start failed or waited for good.

**Cause.** The administrator's profile counted as proof of a finished creation, although it is written first.

**Fix.** If the cluster is unformed, the creation's last file is missing and no other node has a directory, the start deletes the partial files and creates
them again. `ports.json` is written atomically.

**Regression.** An independent reading found that the first version lacked the last condition. A directory of 0.1.0 never has that file, so one start
without `admin.toml` made the next one erase its credentials and its first node.

**Tests.** `local_cluster_starts_after_an_interrupted_creation`, `local_cluster_keeps_its_data_after_a_start_without_its_profile`
