//! The TLS algorithms of nodes and clients.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{cipher_suite, kx_group};

/// AES-128-GCM is the cheapest TLS 1.3 suite, and the one that every implementation must support. So is the group P-256.
///
/// A server would prefer P-384 to any other group. That takes milliseconds, and for most HTTP clients another round trip.
pub fn build_tls_provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    let defaults = rustls::crypto::ring::default_provider();
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..defaults
    })
}
