# A contract that was reloaded during a drain lost its heap

**Found by** an independent test of the kernel, on three nodes. No release has it.

**Symptom.** A balance of 1,000 was 0 after an upgrade, for good. If the contract deleted itself meanwhile, its node aborted with `a waiting vat is in the table`.

**Cause.** A due timer started the job that maps the heap, and the same step then tried the next message although the vat waited. That was a reply whose sender's earlier
call was deferred and uncommitted, so a wait for the commit replaced the wait for the job. The vat then loaded its state into the placeholder and ran. The job's end replaced that
heap by the empty mapped one.

**Fix.** A step tries no second kind of input once the first has started a wait. That was the only path on which a waiting vat went on, and it also covers the waits for a module
and for a job's capacity. Test builds assert that no wait for a commit replaces one for a job.

**Test.** `reply_behind_an_uncommitted_call_does_not_end_the_wait_for_the_heap` read 0 instead of 1,001 before.
