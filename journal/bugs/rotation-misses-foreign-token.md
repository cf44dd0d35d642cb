# A rotation missed another account's token for the home

**Found** by an independent test of the kernel.

**Symptom.** A second account exported a token for a leaked home. It still opened sessions after `account rotate`, and
recovered the new mint.

**Cause.** A rotation revoked the tokens in the home's own list, which has only those that its account exported.

**Fix.** A token whose target is a [revoked home](leak-runbook-leaves-home.md) opens no session. A rotation ends the resident
sessions of such tokens, and the others end when they are loaded.

**Test.** `rotation_revokes_a_token_for_the_home_that_another_account_has_exported`.

**Cost.** A rotation visits the shard's resident sessions, and loading a session of a home reads one more key.
