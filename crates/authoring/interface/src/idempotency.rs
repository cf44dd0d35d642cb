//! The keys under which a caller can repeat a ledger's operation. `docs/idempotency.md` describes them.

use core::time::Duration;

use crate::limits::{DEFAULT_KEY_RETENTION_US, MAX_IDEMPOTENCY_KEY_BYTES, MAX_KEY_RETENTION_US, MIN_KEY_RETENTION_US};
use crate::{Decode, Decoder, Encode, Encoder, Handle, Receipt, Result, ensure};

/// The caller's name for one operation, such as an order number. It is encoded as text, or as `{key, retention_us}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdempotencyKey<'a> {
    pub text: &'a str,
    /// How long the ledger keeps the outcome once the operation has ended.
    pub retention_us: u64,
}

#[derive(Encode, Decode)]
#[value(crate = crate)]
struct KeyWithRetention<Text> {
    key: Text,
    retention_us: Option<u64>,
}

impl<'a> IdempotencyKey<'a> {
    /// Returns a key whose outcome is retained for 24 hours.
    pub fn new(text: &'a str) -> Self {
        Self { text, retention_us: DEFAULT_KEY_RETENTION_US }
    }

    pub fn with_retention(self, retention: Duration) -> Self {
        Self { retention_us: retention.as_micros().try_into().unwrap_or(u64::MAX), ..self }
    }
}

impl<'a> From<&'a str> for IdempotencyKey<'a> {
    fn from(text: &'a str) -> Self {
        Self::new(text)
    }
}

impl Encode for IdempotencyKey<'_> {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        match self.retention_us {
            DEFAULT_KEY_RETENTION_US => encoder.write_str(self.text),
            retention_us => KeyWithRetention { key: self.text, retention_us: Some(retention_us) }.encode(encoder),
        }
    }
}

impl<'a> Decode<'a> for IdempotencyKey<'a> {
    /// A method's optional key must cost the calls without one no fuel.
    #[inline(never)]
    fn decode(decoder: &mut Decoder<'a>) -> Result<Self> {
        let KeyWithRetention { key: text, retention_us } = match decoder.is_at_map() {
            true => decoder.read()?,
            false => KeyWithRetention { key: decoder.read_str()?, retention_us: None },
        };
        let (size, limit) = (text.len(), MAX_IDEMPOTENCY_KEY_BYTES);
        ensure!(size > 0, InvalidArgument, "the key is empty");
        ensure!(size <= limit, LimitExceeded, "the key of {size} bytes exceeds the limit of {limit}");
        let retention_us = retention_us.unwrap_or(DEFAULT_KEY_RETENTION_US);
        ensure!(
            (MIN_KEY_RETENTION_US..=MAX_KEY_RETENTION_US).contains(&retention_us),
            InvalidArgument,
            "`retention_us` {retention_us} is not from {MIN_KEY_RETENTION_US} (1 minute) to {MAX_KEY_RETENTION_US} (31 days)"
        );
        Ok(Self { text, retention_us })
    }
}

/// An offer that is open at its agent, or has ended. `R` is the type of a reference.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct SubmittedOffer<R = Handle> {
    /// Names the offer in `cancel_offer`, `inspect_offer` and statements. The ledger chooses it, below 2^53.
    pub offer_key: u64,
    /// Present if the offer has ended.
    pub receipt: Option<Receipt<R>>,
}
