# A pinned node budgeted the whole machine's memory

An independent test of the operator's tools pinned three nodes to two cores each. Each took half of the machine's memory for its vats.

**Cause.** The node's share was its `cores` divided by the cores of its affinity mask.

**Fix.** The divisor is the machine's core count, unless a cgroup limits the memory.

**Cost.** A node that is pinned or has a CPU quota, and has no memory limit, now has a smaller budget. `vat_memory_mib` overrides it.

**Test.** `pinned_node_takes_the_share_of_its_cores_unless_its_cgroup_has_a_limit`.
