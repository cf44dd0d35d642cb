# The upgrade steps left a project with its old SDK

**Found by** an independent test of the clients.

**Symptom.** The changelog said that a rebuilt contract gets the SDK's fixes. A project that `kenvat new` 0.2.0 had created built to the same bytes as before.

**Cause.** Such a project depends on the copy of the SDK in its `vendor/` directory, and no page said to replace that.

**Fix.** The upgrade steps and [Compatibility](../../docs/compatibility.md#updating-a-projects-sdk) have that step. `kenvat build` does not replace the copy itself, since
a project's sources would then no longer determine its code hash.

**Test.** None in the project, since only the manual changed. With its `vendor/` replaced, a project of 0.2.0 builds with the SDK of 0.3.0, and its test passes.
