# A delayed change of address could undo a later one

**Found by** reading the code.

**Symptom.** A request of an earlier process, held by a paused seed, would move the node back in the map. The running process would then exit as moved. This was not
reproduced with real processes.

**Cause.** Unlike a drain, `ChangeAddress` had no map version.

**Fix.** From format version 5 a node sends `ChangeAddressAfter`, which is refused if another request for that node was decided after the sender's map. The node repeats a refused request with a newer map.

**Test.** `delayed_change_of_address_undoes_no_later_one`.
