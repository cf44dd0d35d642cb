# A short outage of an object store ended a download

**Symptom.** `kenvat backup verify` failed 3 s into an outage that an upload outlasts.

**Cause.** Only uploads had delays beyond those of the store's client.

**Fix.** Uploads, downloads and the list of a collection share one loop. The HTTP API's read of a manifest does not, because its caller polls.

**Test.** `downloads_continue_after_an_outage_of_the_store`.
