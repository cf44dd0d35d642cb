# A token from before 0.4.0 stayed listed after its expiry

**Found by** an independent test of the update (`old_token_outlives_expiry`).

**How it showed.** Its calls were refused, but it stayed in `list_tokens`, and its sessions and the offers to them lasted until their idle timeout.

**Cause.** Only a new token entered the index of expiries.

**Fix.** Each shard scans its tokens once, and adds the missing ones to the index. Their records lack the serial number under which the home lists them, so the
request to unlist one names its expiry instead. The home accepts that for a record of 0.3.0 or earlier, which a later export of the same hash would have replaced. A home that still runs 0.4.0 ignores such a request, so those from before format version 5 are sent again then. Until the expiry, `list_tokens` shows none.

**Test.** `token_from_before_the_index_of_expiries_ends_at_its_expiry`.
