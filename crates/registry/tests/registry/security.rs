use std::fs;

use chainload_registry::{EtcdConfig, EtcdLogin};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::{server::Etcd, *};

/// Writes `ca.pem`, and `cert.pem` with `key.pem` for both ends.
fn make_certificates(dir: &Path, host: String) {
    let mut ca = CertificateParams::default();
    ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    ca.distinguished_name.push(DnType::CommonName, "test authority");
    let (ca, key) = (
        CertifiedIssuer::self_signed(ca, KeyPair::generate().unwrap()).unwrap(),
        KeyPair::generate().unwrap(),
    );
    let cert = CertificateParams::new([host]).unwrap().signed_by(&key, &ca).unwrap();
    for (name, pem) in [("ca.pem", ca.pem()), ("cert.pem", cert.pem()), ("key.pem", key.serialize_pem())] {
        fs::write(dir.join(name), pem).unwrap();
    }
}

#[tokio::test]
async fn tls_and_a_password_with_rights_to_our_prefix_alone_are_enough() {
    let (mut etcd, dir) = (Etcd::start().await, tempfile::tempdir().unwrap());
    // From "/chainload/" to "/chainload0".
    let rights = r#"{"name":"agents","perm":{"permType":"READWRITE","key":"L2NoYWlubG9hZC8=","range_end":"L2NoYWlubG9hZDA="}}"#;
    for (method, json) in [
        ("user/add", r#"{"name":"root","password":"root"}"#),
        ("user/grant", r#"{"user":"root","role":"root"}"#),
        ("role/add", r#"{"name":"agents"}"#),
        ("role/grant", rights),
        ("user/add", r#"{"name":"agent","password":"right"}"#),
        ("user/grant", r#"{"user":"agent","role":"agents"}"#),
        ("enable", "{}"),
    ] {
        assert!(etcd.post(&format!("auth/{method}"), json), "{method}");
    }
    etcd.kill();
    make_certificates(dir.path(), etcd.ip.to_string());
    let file = |name| dir.path().join(name);
    let flags = [("trusted-ca-file", "ca.pem"), ("cert-file", "cert.pem"), ("key-file", "key.pem")];
    let mut flags = flags.map(|(flag, name)| format!("--{flag}={}", file(name).display())).to_vec();
    flags.push("--client-cert-auth".into());
    etcd.spawn("https", &flags);

    let login = |password: &str| Some(EtcdLogin { user: "agent".into(), password: password.into() });
    let right = EtcdConfig {
        endpoints: vec![etcd.url("https")],
        ca_file: Some(file("ca.pem")),
        cert_file: Some(file("cert.pem")),
        key_file: Some(file("key.pem")),
        login: login("right"),
    };
    let backend = Backend::Etcd(right.clone());
    let (a1, a2) = (join(&backend, "a1").await, join(&backend, "a2").await);
    sees(&a1, &["a1", "a2"], &["a1"]).await;
    a1.leave().await;
    sees(&a2, &["a2"], &["a2"]).await;

    let stranger = tempfile::tempdir().unwrap();
    make_certificates(stranger.path(), etcd.ip.to_string());
    for (wrong, expected) in [
        (EtcdConfig { login: login("wrong"), ..right.clone() }, "password"),
        (EtcdConfig { login: None, ..right.clone() }, "permission denied"),
        (EtcdConfig { ca_file: Some(stranger.path().join("ca.pem")), ..right.clone() }, "certificate"),
        (EtcdConfig { cert_file: None, key_file: None, ..right.clone() }, "etcd is unavailable"),
    ] {
        let error = start(&Backend::Etcd(wrong), "a3", None).roster().await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(a2.roster().await.unwrap().registered, [peer("a2")]);
    assert_eq!(a2.roster().await.unwrap().alarm, None);

    // Certificates are read again for each connection.
    let ca = stranger.path().join("ca.pem");
    let renewed = start(&Backend::Etcd(EtcdConfig { ca_file: Some(ca.clone()), ..right }), "a3", None);
    renewed.roster().await.unwrap_err();
    fs::copy(file("ca.pem"), ca).unwrap();
    sees(&a2, &["a2", "a3"], &["a2"]).await;
}

#[tokio::test]
async fn certificates_are_never_silently_ignored() {
    let config = EtcdConfig {
        endpoints: vec!["http://etcd:2379".into()],
        ca_file: Some("ca.pem".into()),
        ..Default::default()
    };
    let started = Registry::start(RegistryConfig {
        me: peer("a1"),
        labels: Default::default(),
        security: Default::default(),
        backend: Backend::Etcd(config),
        state_dir: None,
    });
    assert!(started.is_err_and(|error| error.to_string().contains("https://")));
}
