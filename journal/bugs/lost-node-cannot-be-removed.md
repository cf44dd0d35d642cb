# The steps after `declare-lost` did not work

An independent test of the operator's tools saw `status` advise starting a node that was declared lost, and the documented `cluster remove` fail with "drain it first".

**Cause.** Such a node is removed while placements still name it. Neither command expected that.

**Fix.** `remove` succeeds for a removed node, `status` asks for a replacement, and `declare-lost` waits for up to 5 s until the map shows the removal.

**Test.** `lost_node_can_be_removed_and_status_asks_for_its_replacement`.
