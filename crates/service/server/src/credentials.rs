//! The join token and everything derived from it.
//!
//! The token is the cluster's root secret. It determines the key of the certificate authority, so a new node can both
//! verify its seeds and issue its own certificate, and no private key is ever written to disk.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use kenvat_client::build_tls_provider;
use kenvat_protocol::client::{CLIENT_ALPN, SERVER_NAME};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use ring::hmac;
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub const PEER_ALPN: &[u8] = b"kenvat-peer";
/// A node that has moved announces its address. It must present a certificate, as a peer does.
pub(crate) const ANNOUNCEMENT_ALPN: &[u8] = b"kenvat-address";
const JOIN_TOKEN_PREFIX: &str = "kvjoin1_";

/// Whoever holds this token can run a trusted node of the cluster.
#[derive(Clone, PartialEq, Eq)]
pub struct JoinToken {
    /// Public, and unchanged by a rotation.
    cluster_id: [u8; 6],
    secret: Secret,
    /// In a transitional token, the secret that `secret` replaces. Its node works with peers and clients that know either.
    previous_secret: Option<Secret>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Secret([u8; 32]);

/// A node's certificate. It is issued anew on every start.
pub struct TlsMaterial {
    /// `ca_certificates` in PEM.
    pub ca_certificate_pem: String,
    /// One for each secret of the join token.
    pub ca_certificates: Vec<CertificateDer<'static>>,
    /// Starts with the node's own certificate. Each of `ca_certificates` verifies it.
    pub certificate_chain: Vec<CertificateDer<'static>>,
    pub private_key: PrivateKeyDer<'static>,
}

impl JoinToken {
    /// Returns the token of a new cluster.
    pub fn generate() -> Self {
        Self { cluster_id: rand::random(), secret: Secret(rand::random()), previous_secret: None }
    }

    /// Returns a transitional token and the token that then replaces this one.
    pub(crate) fn generate_successors(&self) -> Result<[Self; 2]> {
        ensure!(self.previous_secret.is_none(), "the join token is transitional; finish that rotation first");
        let successor = Self { secret: Secret(rand::random()), ..*self };
        Ok([Self { previous_secret: Some(self.secret), ..successor }, successor])
    }

    /// Returns the text form. `JoinToken` has no `Display`, so that it is not logged by accident.
    pub fn expose_secret(&self) -> String {
        let secrets: Vec<String> = self.list_secrets().map(|secret| hex::encode(secret.0)).collect();
        format!("{JOIN_TOKEN_PREFIX}{}_{}", self.cluster_id(), secrets.join("_"))
    }

    /// Returns the secrets that authorize a node's requests, and the declaration of a lost node.
    pub fn derive_request_secrets(&self) -> impl Iterator<Item = [u8; 32]> {
        self.list_secrets().map(|secret| secret.derive_key("join request"))
    }

    pub(crate) fn cluster_id(&self) -> String {
        hex::encode(self.cluster_id)
    }

    /// Issues a certificate that is valid for `host` and for [`SERVER_NAME`], also on a machine whose clock was reset.
    pub fn issue_certificate(&self, host: &str) -> Result<TlsMaterial> {
        let authorities: Vec<_> = self.list_secrets().map(Secret::derive_authority).collect::<Result<_>>()?;
        let mut parameters = CertificateParams::new([SERVER_NAME.to_owned(), host.to_owned()])
            .with_context(|| format!("host {host:?} is not valid in a certificate"))?;
        parameters.not_before = UNIX_EPOCH.into();
        parameters.distinguished_name.push(DnType::CommonName, "kenvat node");
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        // The default, P-384, is many times slower, and no stronger under an authority with P-256.
        let key_pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let mut certificate_chain = vec![parameters.signed_by(&key_pair, &authorities[0])?.into()];
        if let [authority, previous_authority] = &authorities[..] {
            // A verifier that trusts only the previous authority takes the new one as an intermediate.
            let mut parameters = self.secret.build_authority_parameters();
            parameters.use_authority_key_identifier_extension = true;
            certificate_chain.push(parameters.signed_by(authority.key(), previous_authority)?.into());
        }
        Ok(TlsMaterial {
            ca_certificate_pem: authorities.iter().map(CertifiedIssuer::pem).collect(),
            ca_certificates: authorities.iter().map(|authority| authority.der().clone()).collect(),
            certificate_chain,
            private_key: PrivateKeyDer::Pkcs8(key_pair.serialize_der().into()),
        })
    }

    fn list_secrets(&self) -> impl Iterator<Item = Secret> {
        [self.secret].into_iter().chain(self.previous_secret)
    }
}

impl Secret {
    /// Every derivation has the same subject and key, which are all that a verifier takes from a trust anchor.
    fn derive_authority(self) -> Result<CertifiedIssuer<'static, KeyPair>> {
        let mut scalar = self.derive_key("certificate authority");
        // A scalar must be less than the order of the curve, which lies between 2^255 and 2^256.
        scalar[0] &= 0x7f;
        let key_pair = KeyPair::try_from(p256::SecretKey::from_slice(&scalar)?.to_pkcs8_der()?.as_bytes())?;
        Ok(CertifiedIssuer::self_signed(self.build_authority_parameters(), key_pair)?)
    }

    fn build_authority_parameters(self) -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters.not_before = UNIX_EPOCH.into();
        let name = format!("kenvat authority {}", hex::encode(&self.derive_key("authority name")[..6]));
        parameters.distinguished_name.push(DnType::CommonName, name);
        // The one intermediate is the authority's successor.
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
    }

    fn derive_key(self, purpose: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes());
        tag.as_ref().try_into().expect("an HMAC-SHA256 tag has 32 bytes")
    }
}

impl fmt::Debug for JoinToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JoinToken(..)")
    }
}

impl FromStr for JoinToken {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_token = || {
            let mut fields = text.trim().strip_prefix(JOIN_TOKEN_PREFIX)?.split('_');
            let cluster_id = FromHex::from_hex(fields.next()?).ok()?;
            let secrets: Vec<_> =
                fields.map(|digits| FromHex::from_hex(digits).ok().map(Secret)).collect::<Option<_>>()?;
            let (secret, previous_secret) = (*secrets.first()?, secrets.get(1).copied());
            (secrets.len() <= 2).then_some(Self { cluster_id, secret, previous_secret })
        };
        parse_token().with_context(|| {
            format!(
                "a join token has the form {JOIN_TOKEN_PREFIX}<12 hexadecimal digits>_<64 hexadecimal digits>, \
                 and a transitional one has another _<64 hexadecimal digits>"
            )
        })
    }
}

impl TlsMaterial {
    /// Accepts connections with or without a certificate. The acceptor requires one for [`PEER_ALPN`].
    pub(crate) fn build_acceptor_config(&self) -> Result<Arc<ServerConfig>> {
        let verifier = WebPkiClientVerifier::builder_with_provider(self.build_roots()?, build_tls_provider())
            .allow_unauthenticated()
            .build()?;
        let mut config = ServerConfig::builder_with_provider(build_tls_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(self.certificate_chain.clone(), self.private_key.clone_key())?;
        config.alpn_protocols = vec![PEER_ALPN.to_vec(), CLIENT_ALPN.to_vec(), ANNOUNCEMENT_ALPN.to_vec()];
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    pub(crate) fn build_dialer_config(&self) -> Result<Arc<ClientConfig>> {
        let mut config = ClientConfig::builder_with_provider(build_tls_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(self.build_roots()?)
            .with_client_auth_cert(self.certificate_chain.clone(), self.private_key.clone_key())?;
        config.alpn_protocols = vec![PEER_ALPN.to_vec()];
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    fn build_roots(&self) -> Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        self.ca_certificates.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
        Ok(Arc::new(roots))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use rustls::pki_types::UnixTime;
    use rustls::{ClientConnection, Connection, NamedGroup, ServerConnection};

    use super::*;

    /// Returns the dialer's side of a finished handshake between two nodes.
    fn run_handshake(dialer: &Arc<ClientConfig>, acceptor: &Arc<ServerConfig>) -> Connection {
        let client = ClientConnection::new(dialer.clone(), SERVER_NAME.try_into().unwrap()).unwrap();
        let mut sides: [Connection; 2] = [client.into(), ServerConnection::new(acceptor.clone()).unwrap().into()];
        while sides.iter().any(|side| side.is_handshaking()) {
            for index in 0..2 {
                let mut bytes = Vec::new();
                while sides[index].write_tls(&mut bytes).unwrap() > 0 {}
                let mut unread_bytes = &bytes[..];
                while !unread_bytes.is_empty() {
                    sides[1 - index].read_tls(&mut unread_bytes).unwrap();
                    sides[1 - index].process_new_packets().unwrap();
                }
            }
        }
        let [client, _] = sides;
        client
    }

    #[test]
    fn handshake_uses_the_fast_curves() {
        let material = JoinToken::generate().issue_certificate("localhost").unwrap();
        let client =
            run_handshake(&material.build_dialer_config().unwrap(), &material.build_acceptor_config().unwrap());
        assert_eq!(client.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(client.handshake_kind(), Some(rustls::HandshakeKind::Full), "it has taken another round trip");
        assert_eq!(KeyPair::try_from(&material.private_key).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
    }

    #[test]
    #[ignore = "a measurement"]
    fn measure_handshakes() {
        let material = JoinToken::generate().issue_certificate("localhost").unwrap();
        let (dialer, acceptor) = (material.build_dialer_config().unwrap(), material.build_acceptor_config().unwrap());
        let measure_handshake = |_| {
            let start = Instant::now();
            run_handshake(&dialer, &acceptor);
            start.elapsed()
        };
        println!("the fastest handshake took {:?} for both sides", (0..200).map(measure_handshake).min().unwrap());
    }

    #[test]
    fn certificates_are_valid_for_a_clock_that_was_reset_to_1970() {
        let token = JoinToken::generate();
        let [transitional_token, _] = token.generate_successors().unwrap();
        let roots = token.issue_certificate("localhost").unwrap().build_roots().unwrap();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, build_tls_provider()).build().unwrap();
        for token in [token, transitional_token] {
            let chain = token.issue_certificate("localhost").unwrap().certificate_chain;
            verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::since_unix_epoch(Duration::ZERO)).unwrap();
        }
    }
}
