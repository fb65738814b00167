//! Mutual TLS 1.3.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{Acceptor, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{CipherSuite, ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use tokio::net::TcpStream;
use tokio_rustls::{Connect, LazyConfigAcceptor, StartHandshake, TlsAcceptor, TlsConnector, TlsStream};

use crate::SecurityError;
use crate::pass::Passes;
use crate::records::{Cipher, Opener, Sealer};
use crate::tls_feed::TlsFeed;

/// The DNS name in every agent's certificate. Agents are equals that dial whatever address the registry
/// gives, so a certificate vouches for membership and not for an address.
const AGENT_NAME: &str = "chainload";

pub(crate) type Encrypted = Box<TlsStream<TlsFeed>>;

/// PEM files. The certificate must carry the DNS name `chainload` and suit both clients and servers.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
}

pub(crate) struct Tls {
    files: TlsFiles,
    chain: Vec<CertificateDer<'static>>,
    authorities: Vec<CertificateDer<'static>>,
    server_verifier: Arc<WebPkiServerVerifier>,
    pub passes: Passes,
    pub ends: Ends,
}

/// Both parts in a TLS handshake.
pub(crate) struct Ends {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

/// A dialer's handshake, whose first flight has been taken out of it.
pub(crate) struct Begun(Box<Connect<TlsFeed>>);

/// A listener's handshake, which has read the dialer's first flight and not yet answered.
pub(crate) struct Heard(Box<StartHandshake<TlsFeed>>, Arc<ServerConfig>);

impl Tls {
    /// Refuses a certificate that an agent with these same files would not admit, or not call: it would cut us off.
    pub fn load(files: &TlsFiles) -> Result<Self, SecurityError> {
        let bad_ca = |problem: &dyn Display| unusable("TLS authority", &files.ca, problem);
        let bad_key = |problem: &dyn Display| unusable("TLS key", &files.key, problem);

        let mut roots = RootCertStore::empty();
        let authorities = read_certificates("TLS authority", &files.ca)?;
        for authority in &authorities {
            roots.add(authority.clone()).map_err(|error| bad_ca(&error))?;
        }
        let roots = Arc::new(roots);
        let chain = read_certificates("TLS certificate", &files.cert)?;
        let key = PrivateKeyDer::from_pem_file(&files.key).map_err(|error| bad_key(&error))?;

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|error| bad_ca(&error))?;
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|error| bad_ca(&error))?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain.clone(), key.clone_key())
            .map_err(|error| bad_key(&error))?;
        let own = CertifiedKey::from_der(chain.clone(), key.clone_key(), &provider)
            .map_err(|error| bad_key(&error))?;
        let passes = Passes::new(own, verifier, &roots, provider.signature_verification_algorithms);
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key)
            .map_err(|error| bad_key(&error))?;
        let rehearsed = rehearse(client.clone(), server.clone());
        let ends = Ends::new(client, server);
        let tls = Self { files: files.clone(), chain, authorities, server_verifier, passes, ends };
        tls.check_in(Duration::ZERO)?;
        let fails = |error| format!("a handshake with it fails: {error}; is it or the CA file over 64 kB?");
        rehearsed.map(|()| tls).map_err(|error| unusable("TLS certificate", &files.cert, &fails(error)))
    }

    pub fn reload(&self) -> Result<Self, SecurityError> {
        Self::load(&self.files)
    }

    /// Whether peers will take our certificate after this long, at both ends of a connection.
    pub fn check_in(&self, time: Duration) -> Result<(), SecurityError> {
        let then = UnixTime::since_unix_epoch(Duration::from_secs(UnixTime::now().as_secs()) + time);
        let (own, issuers) = (&self.chain[0], &self.chain[1..]);
        let as_client = self.passes.verifier.verify_client_cert(own, issuers, then).map(drop);
        let as_server =
            self.server_verifier.verify_server_cert(own, issuers, &agent_name(), &[], then).map(drop);
        as_client.and(as_server).map_err(|error| unusable("TLS certificate", &self.files.cert, &error))
    }

    pub fn fingerprint(&self) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        self.chain.iter().chain(&self.authorities).for_each(|certificate| _ = hasher.update(certificate));
        hasher.finalize()
    }
}

impl Ends {
    pub fn new(mut client: ClientConfig, mut server: ServerConfig) -> Self {
        // All peers go by one name, so a ticket would nearly always be offered to the wrong one.
        server.send_tls13_tickets = 0;
        client.resumption = Resumption::disabled();
        Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
    }

    /// The caller sends the first flight, and may use the socket until the listener's own flight is due.
    pub fn begin(&self, tcp: TcpStream, pass: Vec<Vec<u8>>) -> io::Result<(Begun, Vec<u8>)> {
        let (mut flight, mut written) = (Vec::new(), Err(io::Error::other("cannot begin a TLS session")));
        let take = |session: &mut ClientConnection| written = session.write_tls(&mut flight);
        let begun =
            Begun(self.connector.with_alpn(pass).connect_with(agent_name(), TlsFeed::new(tcp), take).into());
        written.map(|_| (begun, flight))
    }

    pub async fn connect(&self, tcp: TcpStream) -> io::Result<Encrypted> {
        Begun(self.connector.connect(agent_name(), TlsFeed::new(tcp)).into()).finish().await
    }

    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Encrypted> {
        Ok(Box::new(self.acceptor.accept(TlsFeed::new(tcp)).await?.into()))
    }

    pub async fn hear(&self, tcp: TcpStream) -> io::Result<Heard> {
        let heard = LazyConfigAcceptor::new(Acceptor::default(), TlsFeed::new(tcp)).await?;
        Ok(Heard(heard.into(), self.acceptor.config().clone()))
    }
}

impl Heard {
    pub fn pass(&self) -> Vec<u8> {
        self.0.client_hello().alpn().into_iter().flatten().flatten().copied().collect()
    }

    pub async fn finish(self) -> io::Result<Encrypted> {
        Ok(Box::new(self.0.into_stream(self.1).await?.into()))
    }
}

impl Begun {
    pub fn tcp(&mut self) -> &mut TcpStream {
        Connect::get_mut(&mut self.0).expect("it has not ended").tcp()
    }

    pub async fn finish(self) -> io::Result<Encrypted> {
        Ok(Box::new(self.0.await?.into()))
    }
}

/// A whole handshake with ourselves, in memory, which meets every limit that a peer's would.
fn rehearse(client: ClientConfig, server: ServerConfig) -> io::Result<()> {
    let client = ClientConnection::new(client.into(), agent_name()).map_err(io::Error::other)?;
    let server = ServerConnection::new(server.into()).map_err(io::Error::other)?;
    let (mut from, mut to) = (rustls::Connection::from(client), rustls::Connection::from(server));
    while from.wants_write() {
        let mut flight = Vec::new();
        while from.write_tls(&mut flight)? > 0 {}
        let mut unread = &flight[..];
        while !unread.is_empty() && to.read_tls(&mut unread)? > 0 {
            to.process_new_packets().map_err(io::Error::other)?;
        }
        std::mem::swap(&mut from, &mut to);
    }
    Ok(())
}

fn agent_name() -> ServerName<'static> {
    ServerName::try_from(AGENT_NAME).expect("a valid DNS name")
}

/// The key with which the other end has signed this session.
pub(crate) fn shown_key(stream: &Encrypted) -> &[u8] {
    stream.get_ref().1.peer_certificates().and_then(<[_]>::first).map_or(&[], |key| key)
}

/// A value that only the two ends of this very session can compute (RFC 9266).
pub(crate) fn channel_binding(stream: &Encrypted) -> io::Result<[u8; 32]> {
    export(stream, "EXPORTER-Channel-Binding")
}

/// Ends the session, and goes on with keys of the same strength that it exports, one for each direction.
pub(crate) fn hand_over(stream: Encrypted) -> io::Result<(TcpStream, Opener, Sealer)> {
    let key_bytes = match stream.get_ref().1.negotiated_cipher_suite().map(|it| it.suite()) {
        Some(CipherSuite::TLS13_AES_128_GCM_SHA256) => 16,
        _ => 32,
    };
    let dialers = Cipher::new(key_bytes, &export(&stream, "EXPORTER-chainload-dialer")?);
    let listeners = Cipher::new(key_bytes, &export(&stream, "EXPORTER-chainload-listener")?);
    let ((tcp, unread), ours, theirs) = match *stream {
        TlsStream::Client(stream) => (stream.into_inner().0.into_parts(), dialers, listeners),
        TlsStream::Server(stream) => (stream.into_inner().0.into_parts(), listeners, dialers),
    };
    Ok((tcp, Opener::new(theirs, unread), Sealer::new(ours)))
}

fn export(stream: &Encrypted, label: &str) -> io::Result<[u8; 32]> {
    match &**stream {
        TlsStream::Client(stream) => {
            stream.get_ref().1.export_keying_material([0; 32], label.as_bytes(), None)
        }
        TlsStream::Server(stream) => {
            stream.get_ref().1.export_keying_material([0; 32], label.as_bytes(), None)
        }
    }
    .map_err(io::Error::other)
}

fn read_certificates(role: &'static str, path: &Path) -> Result<Vec<CertificateDer<'static>>, SecurityError> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| unusable(role, path, &error))?;
    if certificates.is_empty() {
        return Err(unusable(role, path, &"it holds no PEM certificate"));
    }
    Ok(certificates)
}

fn unusable(role: &'static str, path: &Path, problem: &dyn Display) -> SecurityError {
    SecurityError { role, path: path.into(), problem: problem.to_string() }
}
