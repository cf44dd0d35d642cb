# Two commands assumed that a name keeps its vat

**Found by** an independent test of the command line.

**Symptom.** `vat delete NAME` removed `NAME` although it had been given to a purse. After a vat was deployed again, `logs NAME --follow`
omitted its first entries.

**Cause.** The first did not look at the name's reference. The second kept the old vat's last index.

**Fix.** The name is removed only if its vat is deleted. Each poll reads the whole log, and prints the entries that the previous one lacked.
Independent tests refuted two earlier versions. A search for the last printed entry repeated entries on a nearly full disk, where old ones outlast newer ones. A call of
`describe` for the vat's id failed on a reference that permits only `get_logs`, and missed an index that went back after an accepted loss.

**Cost.** A poll transfers up to 256 entries. Entries that a lost period had displaced are printed again.

**Tests.** `deletion_of_a_vat_keeps_its_former_name_for_another_object`, `followed_log_starts_again_when_its_name_gets_another_vat`,
`log_is_followed_through_a_control_reference_that_permits_only_get_logs`, `followed_log_continues_after_its_vat_has_lost_entries`
