# An upgrade from script engine 1 changed the form of a value under a union

**Found by** an independent test of the SDKs (case `engine_1_upgrade_changes_bigint`).

**Symptom.** A stored `250n` of the type `number | bigint` became a `number`, and a long `Map` under `Map | Record` an object. The upgrade succeeded.

**Cause.** Engine 1 writes no hints, so the first member of the union won.

**Fix.** For a state without hints, engine 2 tries every member. If two fit equally well and yield different forms, the upgrade fails with the value's path, and the old code continues. The author
then declares one form in `importState`. The tag of a long `Map` counts as a hint.

**Still open.** Under `unknown`, a `bigint`, a `Set` or a short `Map` of engine 1 arrives as it would in a message, as in 0.4.0. Every integer, array and object is ambiguous there, so a refusal would
block the upgrade of each contract that keeps plain data under `unknown`. The test is `known_issue_upgrade_from_engine_1_keeps_a_bigint_under_unknown`.

**Tests.** The two tests of "an upgrade from engine 1" in `sdk/typescript/test/engines.test.ts`.

**A key whose value is `undefined`.** Both engines omitted it from a state, so a record lost it. Engine 2 writes it, and keeps it wherever the new type is a record, a `Map` or `unknown` that permits `undefined`.
Elsewhere it counts as absent, as before. The test is "an upgrade keeps the key of an undefined value in a record". Engine 1 writes nothing from which the key could be recovered.
