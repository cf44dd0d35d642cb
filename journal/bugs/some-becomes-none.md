# `Some(None)` and `Some(())` become `None`

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** An upgrade changed `Some(UnitStruct)` and `Some(None)` in a contract's state to `None`, with no error.

**Cause.** `Some(value)` is encoded as `value`, and null is read as `None`.

**Attempt, reverted.** In a state record, a null got one private CBOR tag for each `Some` around it. `Some(None)` and `Some(UnitStruct)` then had the same bytes.
An independent test showed that an export of `Option<&Option<Banned>>` with an import of `Option<Banned>`, which works in 0.2.0, silently changed `None` to `Some(Banned)`.

Arguments and results have the same ambiguity. CBOR has one null, so a distinct encoding would be refused by released clients and contracts, and a panic would fail
calls that work in 0.2.0.

**Fix.** Such an `Option` fails to build, and no bytes change. `Decode` has the constant `IS_NULLABLE`. That alone misses a method's result, which is only
encoded, and `dyn Encode` forbids a constant. `Encode` therefore has a generic method for sized types, whose instantiation fails for a nullable one.
A type with a hand-written implementation must declare both itself.

**Tests.** The doctests in `crates/authoring/interface/src/nullable.rs`, `upgrade_keeps_some_null_in_a_tuple` and `message_keeps_some_null_in_a_tuple`.
