# A proxy's URL limit hung a TypeScript session

**Found by** an independent test of [confirmation-redirects-events](confirmation-redirects-events.md), whose fix caused it. Behind
nginx with a request line limit of 1 KiB, calls got no reply within 40 s.

**Cause.** A proxy's 414 counted as `Unavailable`, so every repeat of a batch carried 256 indexes in `confirm_replies` again.

**Fix.** After any 4xx status of a proxy, batches omit `confirm_replies` for 10 s. After 400, 414 or 431, the session also halves
its lists, down to 16 indexes. `detach` does the same.

**Test.** "calls and detach succeed behind a proxy that limits the URL length".

**Cost.** The lists of that session stay shorter, so its confirmations need more requests.
