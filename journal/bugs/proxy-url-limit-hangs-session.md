# A proxy's URL limit hung a TypeScript session

**Found by** an independent test of [confirmation-redirects-events](confirmation-redirects-events.md), whose fix caused it. Behind
nginx with a request line limit of 1 KiB, calls got no reply within 40 s.

**Cause.** A proxy's 414 counted as `Unavailable`, so every repeat of a batch carried 256 indexes in `confirm_replies` again.

**Fix.** After any 4xx status of a proxy, or a failure without a status, batches omit `confirm_replies` for 10 s. The session also
halves its lists, down to 16 indexes, and so does `detach`. A first fix halved them only after 400, 414 or 431. Another independent test
showed that it missed proxies that answer 403, and browsers, which hide a status that has no CORS header.

**Test.** "calls and detach succeed behind a proxy that limits the URL length".

**Cost.** A lost connection has the same effect, [until a request succeeds](connection-reset-slows-session.md).
