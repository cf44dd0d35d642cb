//! The join token and everything derived from it.
//!
//! The token is the cluster's root secret. It determines the key of the certificate authority, so a new node can both
//! verify its seeds and issue its own certificate, and no private key is ever written to disk.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result};
use kenvat_protocol::client::{CLIENT_ALPN, SERVER_NAME};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose,
};
use ring::hmac;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::cipher_suite;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub const PEER_ALPN: &[u8] = b"kenvat-peer";
const JOIN_TOKEN_PREFIX: &str = "kvjoin1_";

/// Whoever holds this token can run a trusted node of the cluster.
#[derive(Clone, PartialEq, Eq)]
pub struct JoinToken([u8; 32]);

/// A node's certificate. It is issued anew on every start.
pub struct TlsMaterial {
    pub ca_certificate_pem: String,
    pub ca_certificate: CertificateDer<'static>,
    pub certificate: CertificateDer<'static>,
    pub private_key: PrivateKeyDer<'static>,
}

impl JoinToken {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Returns the text form. `JoinToken` has no `Display`, so that it is not logged by accident.
    pub fn expose_secret(&self) -> String {
        format!("{JOIN_TOKEN_PREFIX}{}", hex::encode(self.0))
    }

    /// Returns the secret that authorizes a join request.
    pub(crate) fn derive_request_secret(&self) -> [u8; 32] {
        self.derive_key("join request")
    }

    /// Returns a public name of the cluster.
    pub(crate) fn derive_cluster_id(&self) -> String {
        hex::encode(&self.derive_key("cluster id")[..6])
    }

    /// Issues a certificate that is valid for `host` and for [`SERVER_NAME`].
    pub fn issue_certificate(&self, host: &str) -> Result<TlsMaterial> {
        let authority = self.derive_authority()?;
        let mut parameters = CertificateParams::new([SERVER_NAME.to_owned(), host.to_owned()])
            .with_context(|| format!("host {host:?} is not valid in a certificate"))?;
        parameters.distinguished_name.push(DnType::CommonName, "kenvat node");
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key_pair = KeyPair::generate()?;
        Ok(TlsMaterial {
            ca_certificate_pem: authority.pem(),
            ca_certificate: authority.der().clone(),
            certificate: parameters.signed_by(&key_pair, &authority)?.into(),
            private_key: PrivateKeyDer::Pkcs8(key_pair.serialize_der().into()),
        })
    }

    /// Every derivation has the same subject and key, which are all that a verifier takes from a trust anchor.
    fn derive_authority(&self) -> Result<CertifiedIssuer<'static, KeyPair>> {
        let mut scalar = self.derive_key("certificate authority");
        // A scalar must be less than the order of the curve, which lies between 2^255 and 2^256.
        scalar[0] &= 0x7f;
        let key_pair = KeyPair::try_from(p256::SecretKey::from_slice(&scalar)?.to_pkcs8_der()?.as_bytes())?;
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, format!("kenvat cluster {}", self.derive_cluster_id()));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(CertifiedIssuer::self_signed(parameters, key_pair)?)
    }

    fn derive_key(&self, purpose: &str) -> [u8; 32] {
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
        let mut secret = [0; 32];
        let digits = text.trim().strip_prefix(JOIN_TOKEN_PREFIX);
        digits
            .and_then(|digits| hex::decode_to_slice(digits, &mut secret).ok())
            .with_context(|| format!("a join token has the form {JOIN_TOKEN_PREFIX}<64 hexadecimal digits>"))?;
        Ok(Self(secret))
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
            .with_single_cert(vec![self.certificate.clone()], self.private_key.clone_key())?;
        config.alpn_protocols = vec![PEER_ALPN.to_vec(), CLIENT_ALPN.to_vec()];
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    pub(crate) fn build_dialer_config(&self) -> Result<Arc<ClientConfig>> {
        let mut config = ClientConfig::builder_with_provider(build_tls_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(self.build_roots()?)
            .with_client_auth_cert(vec![self.certificate.clone()], self.private_key.clone_key())?;
        config.alpn_protocols = vec![PEER_ALPN.to_vec()];
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    fn build_roots(&self) -> Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        roots.add(self.ca_certificate.clone())?;
        Ok(Arc::new(roots))
    }
}

/// AES-128-GCM is the cheapest TLS 1.3 suite, and the one that every implementation must support.
pub fn build_tls_provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    let defaults = rustls::crypto::ring::default_provider();
    Arc::new(CryptoProvider { cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256], ..defaults })
}
