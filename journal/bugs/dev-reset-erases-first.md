# `dev --reset` erased the cluster before it could fail

**Found by:** a run of `kenvat dev --reset --nodes 2`, and reading the code.

**Symptom:** The cluster was erased, and the command then refused the node count. A port in use did the same, and a
backup inside the directory was erased before it was restored.

**Cause:** Only the backup was checked before the directory was removed.

**Fix:** The directory is moved aside, erased once the new cluster runs, and moved back after any failure. A backup
inside it is refused.

After an interrupted reset or restore, the next start moves it back.

**Test:** `failed_reset_keeps_the_development_cluster`.

**Cost:** A reset briefly needs disk space for both clusters.
