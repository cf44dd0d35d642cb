# A node with an unreadable `identity` file exits at every start

**Found by** an independent test of the limits. Version 0.2.0 has it too.

**Symptom.** Each read of `identity` returned `EIO`, and each start ended with that error, which named no remedy. A file with a wrong checksum makes the node join again.
No data is lost.

**Cause.** `load_identity` takes only a missing file or a wrong checksum for damage.

**Why it is open.** The error can be transient, and a join is not harmless for an intact file:

- A join identifies the node by its address. If that has changed too, the cluster gains a member that never starts.
- If all nodes get the error, as on shared storage, each waits for a seed without limit, where a restart now reads the file again.
- The join overwrites the file, which may hold a newer map or a later format version.

A fix needs a join that names the node and cannot add a member, and must read the file again while it waits. None was attempted.
The error now tells the operator to delete the file if the error persists.

**Tests.** `known_issue_node_with_an_unreadable_identity_joins_again` shows the bug, and `node_joins_again_after_its_unreadable_identity_is_deleted` the remedy.

**Closed.** The file is written twice, and a start repairs either from the other, so no join is needed. `node_with_an_unreadable_identity_starts_from_the_other_file_and_repairs_it` tests it.
