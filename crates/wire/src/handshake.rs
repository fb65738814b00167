//! How two agents recognise each other, in one round trip and without sending the secret.
//!
//! ```text
//! dialer                                       listener
//!   greeting, route, prove("knock", these)  ->
//!                                           <-  greeting, prove("answer", all of that)
//!   prove("dialer", all of that)            ->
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
//! version from 6 on.
//!
//! The route is the connection's two addresses. From it the listener learns [whether the call was passed
//! on](crate::route), and its greeting says what follows from that: plain TCP, TLS, or a refusal.
//!
//! TLS starts after the answer. The dialer's proof then also covers the TLS session, and the listener returns
//! one like it, so nobody without the secret can sit between two agents, even with a certificate.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use rustix::rand::{GetRandomFlags, getrandom};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::route::{Advertised, Machine, Path, Route};
use crate::security::{Credentials, Key};
use crate::tls::{Ends, channel_binding};
use crate::{Connection, PROTOCOL_VERSION, Security, WireError, throwaway, version};

const MAGIC: [u8; 6] = *b"CHAINL";
const NO_PROOF: [u8; 32] = [0; 32];

/// The dialer's whole part.
pub(crate) async fn introduce(
    mut tcp: TcpStream,
    security: &Security,
    machine: Machine,
) -> Result<Connection, WireError> {
    let credentials = security.current();
    let (ours, keys) = (Greeting::new(Mode::of(&credentials))?, credentials.keys());
    let opening = [ours.bytes(), Route::new(tcp.local_addr()?, tcp.peer_addr()?, machine).bytes()].concat();
    let halves = keys.map(|key| client_hello(&opening, &key).to_le_bytes());
    tcp.write_all(&[&opening, halves.as_flattened()].concat()).await?;
    let (theirs, answer) = (Greeting::receive(&mut tcp).await?, read_array::<32>(&mut tcp).await?);
    if theirs.mode == Mode::Misdirected {
        return Err(WireError::Misdirected);
    }
    let protocol = ours.agree_with(&theirs)?;
    let greetings = [opening, theirs.bytes()].concat();
    let key = keys.into_iter().find(|key| key.prove("answer", &[&greetings]) == answer);
    let key = key.ok_or(WireError::WrongSecret)?;

    let Some(tls) = theirs.mode.tls(&credentials)? else {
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
    mode: Mode,
    greetings: Vec<u8>,
    picked_up: Instant,
}

impl Caller {
    /// The listener's first step.
    pub async fn answer(
        mut tcp: TcpStream,
        security: &Security,
        machine: Machine,
        advertised: Option<Advertised>,
    ) -> Result<Self, WireError> {
        let heard = async {
            let theirs = Greeting::receive(&mut tcp).await?;
            Ok((theirs, Route::from_bytes(read_array(&mut tcp).await?), read_array::<32>(&mut tcp).await?))
        };
        let heard = heard.await;
        if let Err(error @ (WireError::Io(_) | WireError::NotAnAgent)) = heard {
            return Err(error);
        }
        let credentials = security.current();
        let mut ours = Greeting::new(Mode::of(&credentials))?;
        let verdict = heard.and_then(|(theirs, route, proof)| {
            let protocol = ours.agree_with(&theirs)?;
            let opening = [theirs.bytes(), route.bytes()].concat();
            // Whole numbers compare in constant time.
            let halves = proof.as_chunks().0.iter().map(|&half| u128::from_le_bytes(half));
            let is_shared = |key: &Key| halves.clone().any(|half| half == client_hello(&opening, key));
            let key = credentials.keys().into_iter().find(is_shared).ok_or(WireError::WrongSecret)?;
            match route.judge(tcp.peer_addr()?, tcp.local_addr()?, machine, advertised) {
                Path::Misdirected => {
                    ours.mode = Mode::Misdirected;
                    return Err(WireError::Misdirected);
                }
                // With no secret there is nothing to protect.
                Path::Indirect if ours.mode == Mode::Plain && credentials.secret.is_some() => {
                    ours.mode = Mode::Throwaway;
                }
                Path::Indirect | Path::Direct => {}
            }
            Ok((key, protocol, [opening, ours.bytes()].concat()))
        });
        let picked_up = Instant::now();
        // A refused agent still gets our greeting, from which it can tell its operator what is wrong.
        let answer = verdict.as_ref().map_or(NO_PROOF, |(key, _, all)| key.prove("answer", &[all]).into());
        tcp.write_all(&[&ours.bytes()[..], &answer].concat()).await?;
        let (key, protocol, greetings) = verdict?;
        Ok(Self { tcp, credentials, key, protocol, mode: ours.mode, greetings, picked_up })
    }

    /// No dialer sends the same one twice.
    pub fn greeting(&self) -> &[u8] {
        &self.greetings[..Greeting::BYTES]
    }

    /// Whether the connection is to be encrypted only because it was passed on.
    pub fn is_indirect(&self) -> bool {
        self.mode == Mode::Throwaway
    }

    /// The listener's second step.
    pub async fn admit(self) -> Result<Connection, WireError> {
        let Self { mut tcp, credentials, key, protocol, mode, greetings, picked_up } = self;
        let Some(tls) = mode.tls(&credentials)? else {
            check(read_array(&mut tcp).await?, key.prove("dialer", &[&greetings]))?;
            return Ok(Connection::plain(tcp, protocol).picked_up_at(picked_up));
        };
        let mut stream = tls.accept(tcp).await.map_err(blame_tls)?;
        let session = channel_binding(&stream)?;
        check(read_array(&mut stream).await?, key.prove("dialer", &[&greetings, &session]))?;
        stream.write_all(key.prove("listener", &[&greetings, &session]).as_bytes()).await?;
        stream.flush().await?;
        Ok(Connection::encrypted(stream, protocol).picked_up_at(picked_up))
    }
}

/// What follows the answer. A dialer says one of the first two, and the listener decides.
#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Plain,
    Certificates,
    Throwaway,
    Misdirected,
}

impl Mode {
    const ALL: [Self; 4] = [Self::Plain, Self::Certificates, Self::Throwaway, Self::Misdirected];

    fn of(credentials: &Credentials) -> Self {
        if credentials.tls.is_some() { Self::Certificates } else { Self::Plain }
    }

    fn tls(self, credentials: &Credentials) -> io::Result<Option<&Ends>> {
        match &credentials.tls {
            Some(tls) => Ok(Some(&tls.ends)),
            None => (self == Self::Throwaway).then(throwaway::ends).transpose(),
        }
    }
}

/// On the wire it follows the magic.
struct Greeting {
    version: u16,
    mode: Mode,
    nonce: [u8; 16],
}

impl Greeting {
    const BYTES: usize = MAGIC.len() + 2 + 1 + 16;

    fn new(mode: Mode) -> io::Result<Self> {
        let mut nonce = [0; 16];
        // The kernel never cuts short a request of up to 256 bytes.
        getrandom(&mut nonce, GetRandomFlags::empty())?;
        Ok(Self { version: PROTOCOL_VERSION, mode, nonce })
    }

    fn bytes(&self) -> Vec<u8> {
        [&MAGIC[..], &self.version.to_be_bytes(), &[self.mode as u8], &self.nonce].concat()
    }

    async fn receive(tcp: &mut TcpStream) -> Result<Self, WireError> {
        let [magic @ .., high, low] = read_array::<8>(tcp).await?;
        if magic != MAGIC {
            return Err(WireError::NotAnAgent);
        }
        let version = u16::from_be_bytes([high, low]);
        version::agree(PROTOCOL_VERSION, version)?;
        let [mode, nonce @ ..] = read_array::<17>(tcp).await?;
        Ok(Self { version, mode: *Mode::ALL.get(usize::from(mode)).ok_or(WireError::NotAnAgent)?, nonce })
    }

    /// The protocol that both will speak.
    fn agree_with(&self, theirs: &Self) -> Result<u16, WireError> {
        let ours = self.mode == Mode::Certificates;
        if ours != (theirs.mode == Mode::Certificates) {
            return Err(WireError::TlsOnOneSide { ours });
        }
        version::agree(self.version, theirs.version)
    }
}

fn client_hello(opening: &[u8], key: &Key) -> u128 {
    u128::from_le_bytes(key.prove("knock", &[opening]).as_bytes().as_chunks().0[0])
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

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::Secret;

    /// Anyone can be an end of a session with a throwaway key. This proxy has one with each agent.
    #[tokio::test]
    async fn a_proof_from_one_session_is_refused_in_another() -> io::Result<()> {
        let security = Security::new(Some(Secret::new(b"s")), None).unwrap();
        let (proxy, door) =
            (TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?);
        let advertised = Advertised { addr: proxy.local_addr()?, trusts_proxy: false };
        let dial =
            async { introduce(TcpStream::connect(advertised.addr).await?, &security, Machine::here()).await };
        let admit = async {
            Caller::answer(door.accept().await?.0, &security, Machine::here(), Some(advertised))
                .await?
                .admit()
                .await
        };
        let attack = async {
            let (mut near, mut far) =
                (proxy.accept().await?.0, TcpStream::connect(door.local_addr()?).await?);
            far.write_all(&read_array::<{ Greeting::BYTES + Route::BYTES + 32 }>(&mut near).await?).await?;
            near.write_all(&read_array::<{ Greeting::BYTES + 32 }>(&mut far).await?).await?;
            let (mut near, mut far) =
                (throwaway::ends()?.accept(near).await?, throwaway::ends()?.connect(far).await?);
            tokio::io::copy_bidirectional(&mut near, &mut far).await
        };
        let (dialed, admitted, _) = tokio::join!(dial, admit, attack);
        assert!(matches!(admitted, Err(WireError::WrongSecret)) && dialed.is_err());
        Ok(())
    }
}
