# An upgrade by hash during another upgrade was neither refused nor awaited

**Found** by an independent test of the kernel.

**Symptom.** A session pipelined an inline upgrade to version 2, an upgrade by hash to version 3, and a call. Both upgrades succeeded, and
version 2 ran the call.

**Cause.** The second request [deferred no calls](upgrade-by-hash-runs-old-code.md), because the vat was being upgraded. It still fetched its
module, and was checked only when that arrived, after the first upgrade had ended.

**Fix.** A request that cannot defer the vat's calls is refused at once.

**Test.** `upgrade_by_hash_is_refused_while_an_inline_one_runs`.
