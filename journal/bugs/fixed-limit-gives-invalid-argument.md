# Three fixed limits gave `InvalidArgument`

**Found by** an independent test of the limits (case `fixed_limit_gives_invalid_argument`).

**Symptom.** An amount of 4,097 items, `data` of 1,025 bytes and a key of 256 bytes were refused with the code of insufficient funds. A client that splits its request after `LimitExceeded` never did.

**Cause.** Their decoders return `LimitExceeded`, but `Schema::create_field_error` replaced the status of every field's error.

**Fix.** It keeps `LimitExceeded`. A Rust contract's own methods do so once it is rebuilt. A value outside its range, such as an offer's lifetime, stays an `InvalidArgument`, because no split helps.

**Tests.** `invalid_offers_are_refused_before_the_hold`, and the invalid keys in `crates/modules/tests/contracts/idempotency.rs`. Both had asserted the wrong code.
