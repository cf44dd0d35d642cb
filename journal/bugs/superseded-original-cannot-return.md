# A superseded directory could not return after its copy had changed the address

**Found by** an independent test of the operator's tools.

**Symptom.** The operator stopped the copy, deleted `superseded` and started the original, as the manual says. It exited at every start, because the map had the copy's address.

**Cause.** A process exits on any map that moves its node away, and asked for a change of address only if its own had changed.

**Fix.** That exit writes `superseded` too, and both exits write `displaced`. A start that finds only the second file accepts one such map, and moves the node back. Fencing still
decides first, in case the copy runs.

**Cost.** One more file. A directory that 0.2.0 has marked exits once more, and needs a second deletion.

**Test.** `original_directory_takes_its_address_back_once_its_marker_is_deleted` failed before.
