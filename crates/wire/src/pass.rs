//! With certificates and no secret, a *pass* sets a member's first packet apart from a flood.
//!
//! It is the dialer's certificates, and its signature of the greeting and the route. Like a client hello's proof of the
//! secret, it can be replayed and admits nobody. It travels as the protocol names of TLS's first flight, which a
//! listener that knows no passes ignores.
//!
//! That flight is not encrypted, so the pass is masked under the public key of the dialer's authority, which is all
//! that both ends share by then.

use std::sync::Arc;

use rustls::RootCertStore;
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;

/// Nothing that TLS has the same key sign begins like this.
const PURPOSE: &[u8] = b"chainload pass\0";
/// Half of what TLS's first flight may have.
const MAX_BYTES: usize = 32 << 10;
const MAX_NAME_BYTES: usize = 255;
/// A pass begins with it, which tells the right mask from the others.
const MARK: [u8; 8] = [0; 8];

type MaskKey = [u8; 32];

pub(crate) struct Passes {
    own: CertifiedKey,
    pub verifier: Arc<dyn ClientCertVerifier>,
    algorithms: WebPkiSupportedAlgorithms,
    own_authority: Option<MaskKey>,
    authorities: Vec<MaskKey>,
}

impl Passes {
    pub fn new(
        own: CertifiedKey,
        verifier: Arc<dyn ClientCertVerifier>,
        roots: &RootCertStore,
        algorithms: WebPkiSupportedAlgorithms,
    ) -> Self {
        let key = |it: &TrustAnchor| blake3::derive_key("chainload pass mask", &it.subject_public_key_info);
        let own_authority = own.cert.split_first().and_then(|(own, issuers)| {
            let (own, usage) = (webpki::EndEntityCert::try_from(own).ok()?, webpki::KeyUsage::client_auth());
            let path = own.verify_for_usage(
                algorithms.all,
                &roots.roots,
                issuers,
                UnixTime::now(),
                usage,
                None,
                None,
            );
            Some(key(path.ok()?.anchor()))
        });
        Self { own, verifier, algorithms, own_authority, authorities: roots.roots.iter().map(key).collect() }
    }

    /// The scheme, the signature and each certificate, with two bytes of length before each.
    pub fn make(&self, opening: &[u8]) -> Option<Vec<Vec<u8>>> {
        let signer = self.own.key.choose_scheme(&self.algorithms.supported_schemes())?;
        let scheme = u16::from(signer.scheme()).to_be_bytes();
        let (signature, mut pass) = (signer.sign(&[PURPOSE, opening].concat()).ok()?, MARK.to_vec());
        for field in [&scheme[..], &signature].into_iter().chain(self.own.cert.iter().map(|it| &it[..])) {
            pass.extend(u16::try_from(field.len()).ok()?.to_be_bytes());
            pass.extend(field);
        }
        let pass = mask(&self.own_authority?, opening, &pass);
        (pass.len() <= MAX_BYTES).then(|| pass.chunks(MAX_NAME_BYTES).map(Vec::from).collect())
    }

    /// `None` unless a member made it, for this opening.
    pub fn check(&self, pass: &[u8], opening: &[u8]) -> Option<()> {
        let key = self.authorities.iter().find(|key| pass.starts_with(&mask(key, opening, &MARK)))?;
        let mut pass = &mask(key, opening, pass)[MARK.len()..];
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

/// It is its own inverse. Each opening has a fresh nonce.
fn mask(key: &MaskKey, opening: &[u8], bytes: &[u8]) -> Vec<u8> {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_keyed(key).update(opening).finalize_xof().fill(&mut stream);
    stream.iter().zip(bytes).map(|(a, b)| a ^ b).collect()
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, SignatureAlgorithm};
    use rustls::{pki_types::PrivatePkcs8KeyDer, server::WebPkiClientVerifier};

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
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone());
        let own = CertifiedKey::from_der(chain, key, &provider).unwrap();
        Passes::new(own, verifier.build().unwrap(), &roots, provider.signature_verification_algorithms)
    }

    #[test]
    fn a_pass_shows_nothing_of_the_certificate_or_of_another_pass() {
        let ours = member(&rcgen::PKCS_ED25519);
        let [one, other] = [b"1", b"2"].map(|call| ours.make(call).unwrap().concat());
        for known in [&ours.own.cert[0][..], &other] {
            assert!(!one.windows(12).any(|piece| known.windows(12).any(|it| it == piece)));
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
