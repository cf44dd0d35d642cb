# A repeated `cluster form` formed a second cluster

**Found by** reading the code.

**How it showed.** The founder's disk was rolled back to its first state, the other nodes were unreachable, and two new nodes joined.
`kenvat cluster form` then created an empty cluster with the same credentials.

**Cause.** The only evidence of the first formation was on nodes that the founder could not reach.

**Fix.** The command records the members' addresses in `PROFILE.formed`. It refuses an unformed cluster with the same administrator token
that lacks one of them, because that node may still hold the first cluster. If nodes without data have taken all the addresses, nothing of
the first cluster runs, and the operator may start anew. A field in the profile would have made older clients refuse it.

**Test.** `rolled_back_founder_forms_no_second_cluster_with_other_nodes` failed before. It then failed once under load: the record
came from a map that was read before the last nodes had joined. The command now reads the map again after the formation.

**A second source.** Without that file, the command now uses the addresses that `kenvat status` has cached for the cluster's certificate authority. `status` caches them only for a formed
cluster. Test: `rolled_back_founder_forms_no_second_cluster_for_an_operator_who_has_seen_the_first`.

**What remains.** A machine with neither file has no evidence, and neither has any reachable node: this is exactly a first formation. A file that permits the first formation, and is deleted by it, would be
copied with the profile. `known_issue_rolled_back_founder_forms_no_second_cluster_without_any_local_file` shows it.

A record inside the profile, as a comment, would pass that test. It would not help a profile that was copied before the formation, which is when the manual says to back it up.
