# A node ignored the memory limit of its cgroup's parent

An independent test of the operator's tools ran a node in a cgroup without the memory controller, under a parent with a limit. The node budgeted the whole machine.

**Cause.** `sysinfo` reports no limit if the process's own cgroup has no `memory.max`.

**Fix.** The node reads the limits of its cgroup and of each ancestor itself, from the mounts in `/proc/self/mountinfo`.

**Test.** `finds_the_limit_of_an_ancestor_of_a_cgroup_without_the_memory_controller`.
