# `--save` named references in another order than it printed them

**Found by:** an independent test of the clients.

**Symptom:** `kenvat call . spawn ... --save a,b` printed `control` first, and saved the root as `a`.

**Cause:** The names followed the order of the encoding, while the JSON has sorted keys.

**Fix:** The names follow the printed result. References that it does not show come last.

**Test:** `references_are_saved_in_the_printed_order`.

**Cost:** A script that saves several references of a map, and relied on the order of the encoding, must reorder its
names.
