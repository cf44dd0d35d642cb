//! The connection profile: a TOML file that says where a cluster is, how to recognize it, and who the user is.

use std::path::{Path, PathBuf};
use std::{fs, io};

use kenvat_protocol::Token;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::write_private_file;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// `host:port` of some nodes. The client learns the others from the cluster.
    pub addresses: Vec<String>,
    #[serde(default, serialize_with = "serialize_token", deserialize_with = "deserialize_token")]
    pub token: Option<Token>,
    /// The cluster's certificate authority, in PEM.
    pub ca_certificate: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ProfileError {
    #[error("cannot read profile {}", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot write profile {}", path.display())]
    Write { path: PathBuf, source: io::Error },
    #[error("profile {}, line {line_number}: {reason}", path.display())]
    Malformed { path: PathBuf, line_number: usize, reason: String },
}

impl Profile {
    pub fn load(path: &Path) -> Result<Self, ProfileError> {
        let text = fs::read_to_string(path).map_err(|source| ProfileError::Read { path: path.into(), source })?;
        // The parser's own rendering quotes the line, which may hold the token.
        toml::from_str(&text).map_err(|error| {
            let preceding_bytes = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line_number = 1 + preceding_bytes.filter(|&byte| byte == b'\n').count();
            ProfileError::Malformed { path: path.into(), line_number, reason: error.message().to_owned() }
        })
    }

    /// Replaces `path` atomically and durably with a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), ProfileError> {
        let write_file = || write_private_file(path, toml::to_string(self).map_err(io::Error::other)?.as_bytes());
        write_file().map_err(|source| ProfileError::Write { path: path.into(), source })
    }

    /// Returns a profile for the same cluster with another token.
    pub fn with_token(&self, token: Token) -> Self {
        Self { token: Some(token), ..self.clone() }
    }
}

fn serialize_token<S: Serializer>(token: &Option<Token>, serializer: S) -> Result<S::Ok, S::Error> {
    token.as_ref().map(Token::expose_secret).serialize(serializer)
}

fn deserialize_token<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Token>, D::Error> {
    String::deserialize(deserializer)?.parse().map(Some).map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::ShardId;

    use super::*;

    #[test]
    fn saves_and_loads_a_private_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("nested/profile.toml");
        let expected_profile = Profile {
            addresses: vec!["127.0.0.1:7000".into()],
            token: Some(Token { shard: ShardId(3), secret: [7; 32] }),
            ca_certificate: "first line\nsecond line\n".into(),
        };
        expected_profile.save(&path).unwrap();
        assert_eq!(Profile::load(&path).unwrap(), expected_profile);
        #[cfg(unix)]
        assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o077, 0);
    }

    #[test]
    fn error_names_the_line_without_quoting_the_token() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "addresses = []\r\ntoken = \"kv1_1_abcdef\"\r\nca_certificate = \"\"\r\n").unwrap();
        let message = Profile::load(file.path()).unwrap_err().to_string();
        assert!(message.contains("line 2") && !message.contains("abcdef"), "{message}");
    }
}
