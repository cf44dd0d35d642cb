# Two commands assumed that a name keeps its vat

**Found by** an independent test of the command line.

**Symptom.** `vat delete NAME` removed `NAME` although it had been given to a purse. After a vat was deployed again, `logs NAME --follow`
omitted its first entries.

**Cause.** The first did not look at the name's reference. The second kept the old vat's last index.

**Fix.** The name is removed only if its vat is deleted. Each poll also asks for the vat's id. A first version looked for the last printed entry instead, and an independent
test showed that it repeated entries on a nearly full disk, where old ones outlast newer ones.

**Tests.** `deletion_of_a_vat_keeps_its_former_name_for_another_object`, `followed_log_starts_again_when_its_name_gets_another_vat`
