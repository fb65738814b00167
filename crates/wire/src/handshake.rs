//! How two agents recognise each other, in one round trip and without sending the secret.
//!
//! ```text
//! dialer                                       listener
//!   greeting, prove("knock", its greeting)  ->
//!                                           <-  greeting, prove("answer", both greetings)
//!   prove("dialer", both greetings)         ->
//! ```
//!
//! Each greeting has a fresh nonce, so the last two proofs cannot be replayed, and each proof names its
//! purpose, so none can be reflected. The first message, the *client hello*, can be replayed and admits nobody.
//! It is there so that a stranger gets no proof to guess the secret against, and so that the listener can tell
//! members from a flood by their first packet.
//!
//! A client hello's proof is two halves, one for each of the dialer's secrets. The listener goes on with any
//! that it has too, so a secret is changed with no extra round trip. The proofs cover the version in each
//! greeting, so nobody in between can talk two agents down to an older one. This exchange is the same in every
//! version.
//!
//! TLS starts after the answer. The dialer's proof then also covers the TLS session, and the listener returns
//! one like it, so a certificate without the secret is not enough to sit between two agents.

use std::io;
use std::sync::Arc;

use rustix::rand::{GetRandomFlags, getrandom};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::security::{Credentials, Key};
use crate::tls::channel_binding;
use crate::{Connection, PROTOCOL_VERSION, Security, WireError, version};

const MAGIC: [u8; 6] = *b"CHAINL";
const NO_PROOF: [u8; 32] = [0; 32];

/// The dialer's whole part.
pub(crate) async fn introduce(mut tcp: TcpStream, security: &Security) -> Result<Connection, WireError> {
    let credentials = security.current();
    let (ours, keys) = (Greeting::new(&credentials)?, credentials.keys());
    ours.send(&mut tcp, keys.map(|key| ours.client_hello(&key).to_le_bytes()).as_flattened()).await?;
    let (theirs, answer) = Greeting::receive(&mut tcp).await?;
    let protocol = ours.agree_with(&theirs)?;
    let greetings = [ours.bytes(), theirs.bytes()].concat();
    let key = keys.into_iter().find(|key| key.prove("answer", &[&greetings]) == answer);
    let key = key.ok_or(WireError::WrongSecret)?;

    let Some(tls) = &credentials.tls else {
        tcp.write_all(key.prove("dialer", &[&greetings]).as_bytes()).await?;
        return Ok(Connection::plain(tcp, protocol));
    };
    let mut stream = tls.connect(tcp).await.map_err(blame_tls)?;
    let session = channel_binding(&stream)?;
    stream.write_all(key.prove("dialer", &[&greetings, &session]).as_bytes()).await?;
    stream.flush().await?;
    // In TLS 1.3 this read is also where we hear that our certificate was refused.
    let proof = read_array(&mut stream).await.map_err(blame_tls)?;
    check(proof, key.prove("listener", &[&greetings, &session]))?;
    Ok(Connection::encrypted(stream, protocol))
}

/// A dialer whose client hello was right, and who has yet to show that it was not a recording.
pub(crate) struct Caller {
    tcp: TcpStream,
    credentials: Arc<Credentials>,
    key: Key,
    protocol: u16,
    greetings: Vec<u8>,
}

impl Caller {
    /// The listener's first step.
    pub async fn answer(mut tcp: TcpStream, security: &Security) -> Result<Self, WireError> {
        let heard = Greeting::receive(&mut tcp).await;
        if let Err(error @ (WireError::Io(_) | WireError::NotAnAgent)) = heard {
            return Err(error);
        }
        let credentials = security.current();
        let ours = Greeting::new(&credentials)?;
        let verdict = heard.and_then(|(theirs, client_hello)| {
            let protocol = ours.agree_with(&theirs)?;
            // Whole numbers compare in constant time.
            let halves = client_hello.as_chunks().0.iter().map(|&half| u128::from_le_bytes(half));
            let key = credentials
                .keys()
                .into_iter()
                .find(|key| halves.clone().any(|half| half == theirs.client_hello(key)));
            Ok((key.ok_or(WireError::WrongSecret)?, protocol, [theirs.bytes(), ours.bytes()].concat()))
        });
        // A refused agent still gets our greeting, from which it can tell its operator what is wrong.
        let answer = verdict.as_ref().map_or(NO_PROOF, |(key, _, both)| key.prove("answer", &[both]).into());
        ours.send(&mut tcp, &answer).await?;
        let (key, protocol, greetings) = verdict?;
        Ok(Self { tcp, credentials, key, protocol, greetings })
    }

    /// No dialer sends the same one twice.
    pub fn greeting(&self) -> &[u8] {
        &self.greetings[..self.greetings.len() / 2]
    }

    /// The listener's second step.
    pub async fn admit(self) -> Result<Connection, WireError> {
        let Self { mut tcp, credentials, key, protocol, greetings } = self;
        let Some(tls) = &credentials.tls else {
            check(read_array(&mut tcp).await?, key.prove("dialer", &[&greetings]))?;
            return Ok(Connection::plain(tcp, protocol));
        };
        let mut stream = tls.accept(tcp).await.map_err(blame_tls)?;
        let session = channel_binding(&stream)?;
        check(read_array(&mut stream).await?, key.prove("dialer", &[&greetings, &session]))?;
        stream.write_all(key.prove("listener", &[&greetings, &session]).as_bytes()).await?;
        stream.flush().await?;
        Ok(Connection::encrypted(stream, protocol))
    }
}

/// On the wire it follows the magic.
struct Greeting {
    version: u16,
    tls: bool,
    nonce: [u8; 16],
}

impl Greeting {
    fn new(credentials: &Credentials) -> io::Result<Self> {
        let mut nonce = [0; 16];
        // The kernel never cuts short a request of up to 256 bytes.
        getrandom(&mut nonce, GetRandomFlags::empty())?;
        Ok(Self { version: PROTOCOL_VERSION, tls: credentials.tls.is_some(), nonce })
    }

    fn bytes(&self) -> Vec<u8> {
        [&MAGIC[..], &self.version.to_be_bytes(), &[self.tls.into()], &self.nonce].concat()
    }

    fn client_hello(&self, key: &Key) -> u128 {
        u128::from_le_bytes(key.prove("knock", &[&self.bytes()]).as_bytes().as_chunks().0[0])
    }

    async fn send(&self, tcp: &mut TcpStream, proof: &[u8]) -> io::Result<()> {
        tcp.write_all(&[&self.bytes()[..], proof].concat()).await
    }

    async fn receive(tcp: &mut TcpStream) -> Result<(Self, [u8; 32]), WireError> {
        let [magic @ .., high, low] = read_array::<8>(tcp).await?;
        if magic != MAGIC {
            return Err(WireError::NotAnAgent);
        }
        let version = u16::from_be_bytes([high, low]);
        version::agree(PROTOCOL_VERSION, version)?;
        let [tls, nonce @ ..] = read_array::<17>(tcp).await?;
        Ok((Self { version, tls: tls != 0, nonce }, read_array(tcp).await?))
    }

    /// The protocol that both will speak.
    fn agree_with(&self, theirs: &Self) -> Result<u16, WireError> {
        if self.tls != theirs.tls {
            return Err(WireError::TlsOnOneSide { ours: self.tls });
        }
        version::agree(self.version, theirs.version)
    }
}

fn check(shown: [u8; 32], expected: blake3::Hash) -> Result<(), WireError> {
    // `Hash` compares in constant time.
    if expected == shown { Ok(()) } else { Err(WireError::WrongSecret) }
}

async fn read_array<const N: usize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

/// Tells a refused certificate from a connection that merely broke.
fn blame_tls(error: io::Error) -> WireError {
    match error.get_ref() {
        Some(cause) if cause.is::<rustls::Error>() => WireError::Tls(error),
        _ => WireError::Io(error),
    }
}
