# `Some(None)` and `Some(())` become `None` (open)

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** An upgrade changed `Some(UnitStruct)` and `Some(None)` in a contract's state to `None`, with no error.

**Cause.** `Some(value)` is encoded as `value`, and null is read as `None`.

**Attempt, reverted.** In a state record, a null got one private CBOR tag for each `Some` around it. `Some(None)` and `Some(UnitStruct)` then had the same bytes.
An independent test showed that an export of `Option<&Option<Banned>>` with an import of `Option<Banned>`, which works in 0.2.0, silently changed `None` to `Some(Banned)`.

Arguments and results have the same ambiguity. CBOR has one null, so a distinct encoding would be refused by released clients and contracts, and a panic would fail
calls that work in 0.2.0.

**Tests.** `known_issue_upgrade_encodes_some_null_as_none`, `known_issue_message_encodes_some_null_as_none`.
