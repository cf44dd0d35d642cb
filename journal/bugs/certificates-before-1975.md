# A clock that was reset to 1970 ended a node's links

**Found by** reading the code of the certificate library.

**How it showed.** Such a node refuses every peer's certificate as not yet valid, although one wrong clock must have no effect.

**Cause.** The library's default validity starts in 1975.

**Fix.** The node's certificate, and the authority's, which is an intermediate during a rotation, are valid from 1970, the earliest time
that Linux accepts. Existing `ca.pem` files stay valid, because the subject and the key are the same.

**Test.** `certificates_are_valid_for_a_clock_that_was_reset_to_1970` failed before.

**Cost.** None.
