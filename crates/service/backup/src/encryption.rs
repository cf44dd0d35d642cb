//! Encrypts stored objects with the operator's key, using AES-256-GCM from `ring`.
//!
//! HKDF derives a key for each object from a random salt, so no number of objects repeats a key and a nonce.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::hmac;

/// Names the file with the key, for every command and node that reaches a store. It hides the state and the tokens' hashes from
/// the store's readers, so set it unless they are trusted. It has no default, because a backup is lost with its key, which must
/// therefore be kept outside the cluster. See `journal/continuous-archive.md`.
pub const KEY_FILE_VARIABLE: &str = "KENVAT_BACKUP_KEY_FILE";
const SALT_BYTES: usize = 32;
/// Ends every salt since the lists of parts are signed. No one without the key can remove it, or thus pass off a changed list as
/// one of release 0.4.0.
const SIGNATURE_MARKER: &[u8] = b"signed-1";

#[derive(Clone)]
pub struct EncryptionKey([u8; 32]);

impl EncryptionKey {
    /// Returns `None` only if [`KEY_FILE_VARIABLE`] is not set. An empty value is an error, so that it cannot disable encryption.
    pub(crate) fn load_from_environment() -> Result<Option<Self>> {
        std::env::var_os(KEY_FILE_VARIABLE).map(|path| Self::load(path.as_ref())).transpose()
    }

    pub fn load(path: &Path) -> Result<Self> {
        let parse_file = || {
            let (text, mut key) = (std::fs::read_to_string(path)?, [0; 32]);
            let result = hex::decode_to_slice(text.trim_start_matches('\u{feff}').trim(), &mut key);
            result.map_err(|_| anyhow!("expected 64 hexadecimal digits, as from `openssl rand -hex 32`"))?;
            anyhow::Ok(Self(key))
        };
        parse_file().with_context(|| format!("cannot read the key in {KEY_FILE_VARIABLE}, {path:?}"))
    }

    /// Identifies the key without revealing it.
    pub(crate) fn compute_id(&self) -> String {
        hex::encode(&hmac::sign(&self.create_hmac_key(), b"kenvat key id").as_ref()[..8])
    }

    pub(crate) fn sign_checksum(&self, checksum: &[u8; 32]) -> hmac::Tag {
        hmac::sign(&self.create_hmac_key(), checksum)
    }

    pub(crate) fn is_signature_valid(&self, checksum: &[u8; 32], signature: &[u8]) -> bool {
        hmac::verify(&self.create_hmac_key(), checksum, signature).is_ok()
    }

    /// Returns whether the file that lists the encrypted object `contents` was signed.
    pub(crate) fn requires_signature(contents: &[u8]) -> bool {
        contents.ends_with(SIGNATURE_MARKER)
    }

    fn create_hmac_key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.0)
    }

    /// The result decrypts only under the same `name`.
    pub(crate) fn encrypt_object(&self, name: &str, contents: Vec<u8>) -> Vec<u8> {
        let mut salt: [u8; SALT_BYTES] = rand::random();
        salt[SALT_BYTES - SIGNATURE_MARKER.len()..].copy_from_slice(SIGNATURE_MARKER);
        self.encrypt_with_salt(name, contents, salt)
    }

    pub(crate) fn encrypt_with_salt(&self, name: &str, mut contents: Vec<u8>, salt: [u8; SALT_BYTES]) -> Vec<u8> {
        let result = self.derive_key(&salt).seal_in_place_append_tag(create_nonce(), Aad::from(name), &mut contents);
        result.expect("an object is far below the limit of 64 GiB");
        contents.extend_from_slice(&salt);
        contents
    }

    /// Returns `None` for another key, another name or changed contents.
    pub(crate) fn decrypt_object(&self, name: &str, mut contents: Vec<u8>) -> Option<Vec<u8>> {
        let salt = contents.split_off(contents.len().checked_sub(SALT_BYTES)?);
        let length = self.derive_key(&salt).open_in_place(create_nonce(), Aad::from(name), &mut contents).ok()?.len();
        contents.truncate(length);
        Some(contents)
    }

    fn derive_key(&self, salt: &[u8]) -> LessSafeKey {
        let secret = Salt::new(HKDF_SHA256, salt).extract(&self.0);
        let key = secret.expand(&[b"kenvat object"], &AES_256_GCM).expect("one block of output is enough");
        LessSafeKey::new(UnboundKey::from(key))
    }
}

/// Each derived key encrypts one message.
fn create_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decrypts_only_unchanged_contents_with_their_key_and_name() {
        let (key, contents) = (EncryptionKey([1; 32]), b"the state of a contract".to_vec());
        let encrypted = key.encrypt_object("part", contents.clone());
        assert_ne!(key.encrypt_object("part", contents.clone())[..contents.len()], encrypted[..contents.len()]);
        assert_eq!(key.decrypt_object("part", encrypted.clone()), Some(contents));
        assert_eq!(key.decrypt_object("other", encrypted.clone()), None);
        assert_eq!(EncryptionKey([2; 32]).decrypt_object("part", encrypted.clone()), None);
        for index in 0..encrypted.len() {
            let mut changed = encrypted.clone();
            changed[index] ^= 1;
            assert_eq!(key.decrypt_object("part", changed), None);
            assert_eq!(key.decrypt_object("part", encrypted[..index].to_vec()), None);
        }
    }

    #[test]
    fn reads_a_key_file_as_editors_save_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let load_text = |text: String| std::fs::write(&file, text).map(|()| EncryptionKey::load(file.path())).unwrap();
        for text in ["ab".repeat(32), format!("\u{feff} {}\r\n\r\n", "AB".repeat(32))] {
            assert_eq!(load_text(text).unwrap().0, [0xab; 32]);
        }
        for text in [String::new(), "ab".repeat(31), "secret passphrase".to_owned()] {
            assert!(format!("{:#}", load_text(text).err().unwrap()).contains("64 hexadecimal digits"));
        }
    }
}
