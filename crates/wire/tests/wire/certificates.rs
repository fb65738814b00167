//! A certificate that would cut its agent off.

use std::fs;
use std::time::{Duration, SystemTime};

use chainload_wire::{Security, TlsFiles};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{CertificateParams, KeyPair};
use tempfile::TempDir;

use crate::{Authority, Server};

const DAY: Duration = Duration::from_secs(86_400);

fn issue(authority: &Authority, dir: &TempDir, change: impl Fn(&mut CertificateParams)) -> TlsFiles {
    let (key, mut params) =
        (KeyPair::generate().unwrap(), CertificateParams::new(["chainload".into()]).unwrap());
    change(&mut params);
    let cert = params.signed_by(&key, &authority.0).unwrap();
    let [ca, cert, key] = [("ca", authority.0.pem()), ("cert", cert.pem()), ("key", key.serialize_pem())]
        .map(|(name, pem)| {
            fs::write(dir.path().join(name), pem).unwrap();
            dir.path().join(name)
        });
    TlsFiles { ca, cert, key }
}

#[tokio::test]
async fn a_certificate_that_cannot_work_is_refused_at_start_and_on_reload_and_the_old_one_stays() {
    let (authority, dir) = (Authority::new("ours"), TempDir::new().unwrap());
    let security = Security::new(None, Some(issue(&authority, &dir, |_| {}))).unwrap();
    let mut server = Server::start(security.clone());
    let flaws: [fn(&mut CertificateParams); 5] = [
        |it| *it = CertificateParams::new(["other.example".into()]).unwrap(),
        |it| it.extended_key_usages = vec![ClientAuth],
        |it| it.extended_key_usages = vec![ServerAuth],
        |it| it.not_after = (SystemTime::now() - DAY).into(),
        |it| it.not_before = (SystemTime::now() + DAY).into(),
    ];
    for (index, flaw) in flaws.into_iter().enumerate() {
        let files = issue(&authority, &dir, flaw);
        assert!(security.reload().is_err(), "flaw {index} on reload");
        assert!(Security::new(None, Some(files)).is_err(), "flaw {index} at start");
        server.connect(security.clone()).await.unwrap();
    }
}

/// As when a system's whole bundle of authorities has been put after it. Peers take at most 64 kB.
#[test]
fn a_chain_that_is_too_long_to_be_sent_is_refused() {
    let (authority, dir) = (Authority::new("ours"), TempDir::new().unwrap());
    let files = issue(&authority, &dir, |_| {});
    let own = fs::read_to_string(&files.cert).unwrap();
    for (copies, works) in [(1, true), (300, false)] {
        fs::write(&files.cert, own.clone() + &authority.0.pem().repeat(copies)).unwrap();
        assert_eq!(Security::new(None, Some(files.clone())).is_ok(), works, "{copies} more certificates");
    }
}

#[test]
fn an_expiry_is_seen_coming() {
    let (authority, dir) = (Authority::new("ours"), TempDir::new().unwrap());
    let files = issue(&authority, &dir, |it| it.not_after = (SystemTime::now() + 9 * DAY).into());
    let security = Security::new(None, Some(files)).unwrap();
    assert_eq!([8, 10].map(|days| security.expires_within(days * DAY)), [false, true]);
}
