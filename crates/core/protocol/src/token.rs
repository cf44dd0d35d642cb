//! Bearer tokens, which carry a reference outside the cluster.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::ShardId;

/// A 256-bit secret and the shard that stores its hash.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub shard: ShardId,
    pub secret: [u8; 32],
}

/// The SHA-256 hash of a secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("token must have the form kv1_<shard>_<64 hexadecimal digits>")]
pub struct ParseTokenError;

impl TokenHash {
    pub fn from_secret(secret: &[u8]) -> Self {
        Self(Sha256::digest(secret).into())
    }
}

impl Token {
    pub fn to_hash(&self) -> TokenHash {
        TokenHash::from_secret(&self.secret)
    }

    /// Returns the text form. `Token` has no `Display`, so that it is not logged by accident.
    pub fn expose_secret(&self) -> String {
        format!("kv1_{}_{}", self.shard, hex::encode(self.secret))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Token").field("shard", &self.shard).finish_non_exhaustive()
    }
}

impl FromStr for Token {
    type Err = ParseTokenError;

    fn from_str(text: &str) -> Result<Self, ParseTokenError> {
        let fields = text.trim().strip_prefix("kv1_").and_then(|rest| rest.split_once('_'));
        let (shard, digits) = fields.ok_or(ParseTokenError)?;
        let mut secret = [0; 32];
        hex::decode_to_slice(digits, &mut secret).map_err(|_| ParseTokenError)?;
        Ok(Self { shard: ShardId(shard.parse().map_err(|_| ParseTokenError)?), secret })
    }
}
