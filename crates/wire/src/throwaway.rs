//! TLS 1.3 with no certificates, for agents that share only a secret.
//!
//! The listener shows a key that it has made itself (RFC 7250), and the dialer takes any. That says nothing of who is
//! there, so the handshake ties both the key and the session to the secret.

use std::io;
use std::sync::{Arc, LazyLock};

use rustix::rand::{GetRandomFlags, getrandom};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme};

use crate::tls::Ends;

/// What comes before the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410, section 10.3).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) struct Throwaway {
    pub ends: Ends,
    pub public_key: Vec<u8>,
}

/// This process's own, made on first use.
pub(crate) fn get() -> io::Result<&'static Throwaway> {
    static OURS: LazyLock<Result<Throwaway, Error>> = LazyLock::new(make);
    OURS.as_ref().map_err(io::Error::other)
}

pub(crate) fn make() -> Result<Throwaway, Error> {
    // Both ends are ours, so there is nothing to negotiate. A post-quantum exchange would add 2.3 kB to each call.
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let mut seed = [0; 32];
    getrandom(&mut seed, GetRandomFlags::empty()).map_err(|_| Error::FailedToGetRandomBytes)?;
    let key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
    let key = provider.key_provider.load_private_key(key.into())?;
    let public_key = key.public_key().expect("an Ed25519 key has one").to_vec();
    let shown = AlwaysResolvesServerRawPublicKeys::new(
        CertifiedKey::new(vec![public_key.clone().into()], key).into(),
    );
    let server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(shown));
    let any_key = AnyKey(provider.signature_verification_algorithms);
    let client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(any_key))
        .with_no_client_auth();
    Ok(Throwaway { ends: Ends::new(client, server), public_key })
}

#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
