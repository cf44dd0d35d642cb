# A slow upload was abandoned every 30 s

An independent test of the operator's tools limited the store to 250 KiB/s. Each part started again after 30 s, and the backup never ended.

**Cause.** The default timeout of `object_store` covers a whole request. Its retries also ended after a few seconds of 503 answers.

**Fix.** No request has that timeout. A download fails after 30 s of silence. An upload fails when TCP makes no progress for 30 s; the library
does not expose more of its progress, so the wait for a store that takes a request and never answers is bounded by the size, at 4 KiB/s. A failed
upload is repeated five times, over more than 31 s. Parts are deleted one by one, because reading the library showed that a bulk delete panics
on an unexpected key in the response.

**Tests.** `backup_completes_although_one_upload_takes_40_s`, `backup_continues_after_an_outage_of_the_store`. The store of
`backup_does_not_replace_one_that_completes_just_before_it` gives that response to a bulk delete.
