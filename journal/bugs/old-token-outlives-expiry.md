# A token from before 0.4.0 stays listed after its expiry

**Found by** an independent test of the update (`old_token_outlives_expiry`). **Open.**

**How it shows.** Its calls are refused, but it stays in `list_tokens`, and its sessions and the offers to them last until their idle timeout. Revoking it ends them.

**Cause.** Only a new token enters the index of expiries. A migration must scan each shard's tokens once, and unlist them at their homes without the
serial number under which they are listed there, which the token's record lacks.

**Test.** `known_issue_token_from_before_the_index_of_expiries_ends_at_its_expiry`.
