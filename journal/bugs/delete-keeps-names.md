# `vat delete` could not free the names of a deleted vat

**Found by:** an independent reading of the clients.

**Symptom:** After an operator had deleted the vat, the command failed and kept both names.

**Cause:** It stopped at `VatDeleted`.

**Fix:** It continues with the names.

**Test:** `refusal_of_a_later_step_reports_the_effect_of_the_earlier_ones`.
