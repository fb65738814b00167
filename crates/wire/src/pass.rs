//! With certificates and no secret, a *pass* sets a member's first packet apart from a flood.
//!
//! It is the dialer's certificates, and its signature of the greeting and the route. Like a client hello's proof of the
//! secret, it can be replayed and admits nobody. It travels as the protocol names of TLS's first flight, which a
//! listener that knows no passes ignores.

use std::sync::Arc;

use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;

/// Nothing that TLS has the same key sign begins like this.
const PURPOSE: &[u8] = b"chainload pass\0";
/// Half of what TLS's first flight may have.
const MAX_BYTES: usize = 32 << 10;
const MAX_NAME_BYTES: usize = 255;

pub(crate) struct Passes {
    pub own: CertifiedKey,
    pub verifier: Arc<dyn ClientCertVerifier>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl Passes {
    /// The scheme, the signature and each certificate, with two bytes of length before each.
    pub fn make(&self, opening: &[u8]) -> Option<Vec<Vec<u8>>> {
        let signer = self.own.key.choose_scheme(&self.algorithms.supported_schemes())?;
        let scheme = u16::from(signer.scheme()).to_be_bytes();
        let (signature, mut pass) = (signer.sign(&[PURPOSE, opening].concat()).ok()?, Vec::new());
        for field in [&scheme[..], &signature].into_iter().chain(self.own.cert.iter().map(|it| &it[..])) {
            pass.extend(u16::try_from(field.len()).ok()?.to_be_bytes());
            pass.extend(field);
        }
        (pass.len() <= MAX_BYTES).then(|| pass.chunks(MAX_NAME_BYTES).map(Vec::from).collect())
    }

    /// `None` unless a member made it, for this opening.
    pub fn check(&self, mut pass: &[u8], opening: &[u8]) -> Option<()> {
        let mut fields = std::iter::from_fn(|| {
            let (len, rest) = pass.split_first_chunk()?;
            let field;
            (field, pass) = rest.split_at_checked(u16::from_be_bytes(*len).into())?;
            Some(field)
        });
        let (scheme, signature) = (u16::from_be_bytes(fields.next()?.try_into().ok()?), fields.next()?);
        let chain = Vec::from_iter(fields.map(CertificateDer::from));
        let (own, issuers) = chain.split_first()?;
        self.verifier.verify_client_cert(own, issuers, UnixTime::now()).ok()?;
        let (_, algorithms) = self.algorithms.mapping.iter().find(|it| u16::from(it.0) == scheme)?;
        let own = webpki::EndEntityCert::try_from(own).ok()?;
        own.verify_signature(*algorithms.first()?, &[PURPOSE, opening].concat(), signature).ok()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, SignatureAlgorithm};
    use rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer, server::WebPkiClientVerifier};

    use super::*;

    /// With an authority of its own.
    fn member(kind: &'static SignatureAlgorithm) -> Passes {
        let (mut params, mut roots) = (CertificateParams::default(), RootCertStore::empty());
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        roots.add(authority.der().clone()).unwrap();
        let key = KeyPair::generate_for(kind).unwrap();
        let chain = vec![CertificateParams::default().signed_by(&key, &authority).unwrap().into()];
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
        Passes {
            own: CertifiedKey::from_der(chain, key, &provider).unwrap(),
            algorithms: provider.signature_verification_algorithms,
            verifier: WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build().unwrap(),
        }
    }

    #[test]
    fn a_pass_counts_only_whole_from_a_member_and_for_its_own_call() {
        for kind in [&rcgen::PKCS_ECDSA_P256_SHA256, &rcgen::PKCS_ECDSA_P384_SHA384, &rcgen::PKCS_ED25519] {
            let (ours, theirs) = (member(kind), member(kind));
            let pass = ours.make(b"call").unwrap().concat();
            assert!(ours.check(&pass, b"call").is_some());
            assert!(ours.check(&pass, b"another").is_none() && theirs.check(&pass, b"call").is_none());
            for at in 0..pass.len() {
                let mut altered = pass.clone();
                altered[at] ^= 1;
                assert!(
                    ours.check(&altered, b"call").is_none() && ours.check(&pass[..at], b"call").is_none()
                );
            }
        }
    }
}
