//! TLS 1.3 with no certificates, for agents that share a secret and have somebody between them.
//!
//! The listener shows a key that it has just made (RFC 7250), and the dialer takes any. That says nothing of who is
//! there. The handshake then proves the secret over the session's channel binding (RFC 9266), as SCRAM-PLUS does,
//! which fails unless both agents are the ends of one session.

use std::io;
use std::sync::{Arc, LazyLock};

use rustix::rand::{GetRandomFlags, getrandom};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme};

use crate::tls::Ends;

/// What comes before the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410, section 10.3).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Made on first use, which most agents never come to.
pub(crate) fn ends() -> io::Result<&'static Ends> {
    static ENDS: LazyLock<Result<Ends, Error>> = LazyLock::new(make);
    ENDS.as_ref().map_err(io::Error::other)
}

fn make() -> Result<Ends, Error> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut seed = [0; 32];
    getrandom(&mut seed, GetRandomFlags::empty()).map_err(|_| Error::FailedToGetRandomBytes)?;
    let key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
    let key = provider.key_provider.load_private_key(key.into())?;
    let public = key.public_key().expect("an Ed25519 key has one").to_vec();
    let shown = AlwaysResolvesServerRawPublicKeys::new(CertifiedKey::new(vec![public.into()], key).into());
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
    Ok(Ends::new(client, server))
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
