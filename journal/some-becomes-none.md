# `Some(None)` and `Some(())` became `None`

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** An upgrade changed `Some(UnitStruct)` and `Some(None)` in a contract's state to `None`, with no error.

**Cause.** `Some(value)` is encoded as `value`, and null is read as `None`.

**Fix.** In a state record, a null gets one private CBOR tag for each `Some` around it. All other values keep their bytes.

**Test.** `upgrade_keeps_options_whose_value_is_null`.

**Cost.** One more comparison per encoded or decoded `Some`. Code built with SDK 0.2.0 does not know the tag: an import by such code fails on that value, or keeps the tag in a `Data`.

**Open.** Arguments and results keep the ambiguity (`known_issue_message_encodes_some_null_as_none`). CBOR has one null, so a distinct encoding would be
refused by released clients and contracts, and a panic would fail calls that work in 0.2.0. An export by code built with SDK 0.2.0 is also still ambiguous.
