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
//! purpose, so none can be reflected. A knock can be replayed and admits nobody. It is there so that a
//! stranger gets no proof to guess the secret against, and so that the listener can tell members from a flood
//! by their first packet.
//!
//! TLS starts after the answer. The dialer's proof then also covers the TLS session, and the listener returns
//! one like it, so a certificate without the secret is not enough to sit between two agents.

use std::io;

use rustix::rand::{GetRandomFlags, getrandom};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::tls::channel_binding;
use crate::{Connection, Security, WireError};

/// Raise this when any message between agents changes its meaning or its encoding.
pub const PROTOCOL_VERSION: u16 = 4;

const MAGIC: [u8; 6] = *b"CHAINL";
const NO_PROOF: [u8; 32] = [0; 32];

/// The dialer's whole part.
pub(crate) async fn introduce(mut tcp: TcpStream, security: &Security) -> Result<Connection, WireError> {
    let ours = Greeting::new(security)?;
    ours.send(&mut tcp, security.prove("knock", &[&ours.bytes()]).as_bytes()).await?;
    let (theirs, answer) = Greeting::receive(&mut tcp).await?;
    ours.agrees_with(&theirs)?;
    let greetings = [ours.bytes(), theirs.bytes()].concat();
    check(answer, security.prove("answer", &[&greetings]))?;

    let Some(tls) = &security.tls else {
        tcp.write_all(security.prove("dialer", &[&greetings]).as_bytes()).await?;
        return Ok(Connection::plain(tcp));
    };
    let mut stream = tls.connect(tcp).await.map_err(blame_tls)?;
    let session = channel_binding(&stream)?;
    stream.write_all(security.prove("dialer", &[&greetings, &session]).as_bytes()).await?;
    stream.flush().await?;
    // In TLS 1.3 this read is also where we hear that our certificate was refused.
    let proof = read_array(&mut stream).await.map_err(blame_tls)?;
    check(proof, security.prove("listener", &[&greetings, &session]))?;
    Ok(Connection::encrypted(stream))
}

/// A dialer whose knock was right, and who has yet to show that it was not a recording.
pub(crate) struct Caller {
    tcp: TcpStream,
    greetings: Vec<u8>,
}

impl Caller {
    /// The listener's first step.
    pub async fn answer(mut tcp: TcpStream, security: &Security) -> Result<Self, WireError> {
        let heard = Greeting::receive(&mut tcp).await;
        if let Err(error @ (WireError::Io(_) | WireError::NotAnAgent)) = heard {
            return Err(error);
        }
        let ours = Greeting::new(security)?;
        let verdict = heard.and_then(|(theirs, knock)| {
            ours.agrees_with(&theirs)?;
            check(knock, security.prove("knock", &[&theirs.bytes()]))?;
            Ok([theirs.bytes(), ours.bytes()].concat())
        });
        // A refused agent still gets our greeting, from which it can tell its operator what is wrong.
        let answer = verdict.as_ref().map_or(NO_PROOF, |both| security.prove("answer", &[both]).into());
        ours.send(&mut tcp, &answer).await?;
        Ok(Self { tcp, greetings: verdict? })
    }

    /// The listener's second step.
    pub async fn admit(self, security: &Security) -> Result<Connection, WireError> {
        let Self { mut tcp, greetings } = self;
        let Some(tls) = &security.tls else {
            check(read_array(&mut tcp).await?, security.prove("dialer", &[&greetings]))?;
            return Ok(Connection::plain(tcp));
        };
        let mut stream = tls.accept(tcp).await.map_err(blame_tls)?;
        let session = channel_binding(&stream)?;
        check(read_array(&mut stream).await?, security.prove("dialer", &[&greetings, &session]))?;
        stream.write_all(security.prove("listener", &[&greetings, &session]).as_bytes()).await?;
        stream.flush().await?;
        Ok(Connection::encrypted(stream))
    }
}

/// On the wire it follows the magic and the version, whose places no later protocol may change.
struct Greeting {
    tls: bool,
    nonce: [u8; 16],
}

impl Greeting {
    fn new(security: &Security) -> io::Result<Self> {
        let mut nonce = [0; 16];
        // The kernel never cuts short a request of up to 256 bytes.
        getrandom(&mut nonce, GetRandomFlags::empty())?;
        Ok(Self { tls: security.tls.is_some(), nonce })
    }

    fn bytes(&self) -> Vec<u8> {
        [&MAGIC[..], &PROTOCOL_VERSION.to_be_bytes(), &[self.tls.into()], &self.nonce].concat()
    }

    async fn send(&self, tcp: &mut TcpStream, proof: &[u8; 32]) -> io::Result<()> {
        tcp.write_all(&[&self.bytes()[..], proof].concat()).await
    }

    async fn receive(tcp: &mut TcpStream) -> Result<(Self, [u8; 32]), WireError> {
        let [magic @ .., high, low] = read_array::<8>(tcp).await?;
        if magic != MAGIC {
            return Err(WireError::NotAnAgent);
        }
        let theirs = u16::from_be_bytes([high, low]);
        if theirs != PROTOCOL_VERSION {
            return Err(WireError::Version { ours: PROTOCOL_VERSION, theirs });
        }
        let [tls, nonce @ ..] = read_array::<17>(tcp).await?;
        Ok((Self { tls: tls != 0, nonce }, read_array(tcp).await?))
    }

    fn agrees_with(&self, theirs: &Self) -> Result<(), WireError> {
        if self.tls == theirs.tls { Ok(()) } else { Err(WireError::TlsOnOneSide { ours: self.tls }) }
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
