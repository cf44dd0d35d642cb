# The new modules of upgrades were outside the memory budget

**Found** by an independent test of the kernel.

**Symptom.** Fewer than 200 slow upgrades, each to another module of 1 MB, took a node with `vat_memory_mib = 256` past 2,500 MiB.

**Cause.** A transfer kept its module loaded, but the module was charged only at the switch.

**Fix.** It is charged from the start of the transfer, so excess upgrades fail with `Overloaded`.

**Test.** `new_modules_of_upgrades_count_towards_the_memory_budget`.
