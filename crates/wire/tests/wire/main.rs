//! Connections over real loopback sockets.

mod admission;
mod certificates;
mod encryption;
mod flood;
mod frames;
mod middleman;
mod records;
mod streams;
mod throttle;
mod twins;

use std::fs;
use std::net::SocketAddr;

use chainload_wire::{Advertised, Connection, Dialer, Listener, Secret, Security, TlsFiles, WireError};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

/// A greeting and the proof that follows it.
const ANSWER_BYTES: usize = 25 + 32;
/// The same, with a route between them.
const OPENING_BYTES: usize = ANSWER_BYTES + 36;

fn secret(text: &str) -> Security {
    Security::new(Some(Secret::new(text.as_bytes())), None).unwrap()
}

fn trusting(text: &str) -> Security {
    secret(text).trusting_the_network()
}

/// A child has a copy of every test's sockets until it has started.
static FORKING: std::sync::Mutex<()> = std::sync::Mutex::new(());

/// Listens where `old` did.
fn take_port<T>(old: T, addr: SocketAddr) -> Listener {
    let _no_child = FORKING.lock();
    drop(old);
    Listener::bind(addr, trusting("s")).unwrap()
}

async fn pass_on(from: &mut TcpStream, to: &mut TcpStream, len: usize) -> Vec<u8> {
    let bytes = read(from, len).await;
    to.write_all(&bytes).await.unwrap();
    bytes
}

async fn read(tcp: &mut TcpStream, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    tcp.read_exact(&mut bytes).await.unwrap();
    bytes
}

/// A listener that accepts in the background.
struct Server {
    addr: SocketAddr,
    admitted: mpsc::UnboundedReceiver<Connection>,
}

impl Server {
    fn start(security: Security) -> Self {
        Self::advertising(None, security)
    }

    /// With the proxy's door. It is trusted, so what passes it is what a link would carry.
    async fn behind_proxy(security: Security) -> (Self, TcpListener) {
        let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let advertised = Advertised { addr: door.local_addr().unwrap(), trusts_proxy: true };
        (Self::advertising(Some(advertised), security), door)
    }

    fn advertising(advertised: Option<Advertised>, security: Security) -> Self {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), security).unwrap();
        advertised.into_iter().for_each(|advertised| listener.advertise(advertised));
        Self::serve(listener)
    }

    fn serve(mut listener: Listener) -> Self {
        let addr = listener.local_addr();
        let (sender, admitted) = mpsc::unbounded_channel();
        tokio::spawn(async move { while sender.send(listener.accept().await).is_ok() {} });
        Self { addr, admitted }
    }

    /// Both ends. Fails the test if anyone else was admitted first.
    async fn connect(&mut self, security: Security) -> Result<(Connection, Connection), WireError> {
        let near = Dialer::new(security, None).dial(self.addr).await?;
        let far = self.admitted.recv().await.unwrap();
        assert_eq!(far.tcp().peer_addr().unwrap(), near.tcp().local_addr().unwrap());
        Ok((near, far))
    }
}

struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    fn new(name: &str) -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, name);
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    fn member(&self, secret: Option<&str>) -> Security {
        self.member_trusting(self, secret)
    }

    /// As well as its own authority.
    fn member_trusting(&self, trusted: &Self, secret: Option<&str>) -> Security {
        let key = KeyPair::generate().unwrap();
        let cert = CertificateParams::new(["chainload".into()]).unwrap().signed_by(&key, &self.0).unwrap();
        let dir = tempfile::tempdir().unwrap();
        let [ca, cert, key] =
            [("ca", self.0.pem() + &trusted.0.pem()), ("cert", cert.pem()), ("key", key.serialize_pem())]
                .map(|(name, pem)| {
                    fs::write(dir.path().join(name), pem).unwrap();
                    dir.path().join(name)
                });
        let secret = secret.map(|text| Secret::new(text.as_bytes()));
        Security::new(secret, Some(TlsFiles { ca, cert, key })).unwrap()
    }
}
