# An interrupted first `kenvat dev` left a directory that never started

**Found by** an independent test of the command line. After Ctrl-C in the first tens of milliseconds, every later start failed or waited for good.

**Cause.** The administrator's profile counted as proof of a finished creation, although it is written first.

**Fix.** If the cluster is unformed and the creation's last file is missing, the start deletes the partial files and creates them again.

**Test.** `local_cluster_starts_after_an_interrupted_creation`
