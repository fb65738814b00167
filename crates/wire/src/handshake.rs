//! How two agents recognise each other, in one round trip and without sending the secret.
//!
//! ```text
//! dialer                                       listener
//!   greeting, route, prove("knock", these)
//!   TLS: its first flight                   ->
//!                                               greeting, prove("answer", all of that)
//!                                               prove("key", that and its throwaway key)
//!                                           <-  TLS: its flight, signed with that key
//!   TLS: finished
//!   prove("dialer", that and the session)   ->
//! ```
//!
//! Each greeting has a fresh nonce, so the later proofs cannot be replayed, and each proof names its
//! purpose, so none can be reflected. The first message, the *client hello*, can be replayed and admits nobody.
//! It is there so that a stranger gets no proof to guess the secret against, and so that the listener can tell
//! members from a flood by their first packet. With certificates and no secret, a [pass](crate::pass) does that.
//!
//! A client hello's proof is two halves, one for each of the dialer's secrets. The listener goes on with any
//! that it has too, so a secret is changed with no extra round trip. The proofs cover each greeting's version
//! and mode, so nobody in between can talk two agents out of encrypting.
//!
//! The listener vouches for its TLS key, and the dialer for the session (RFC 9266). So each knows that the other end
//! of this very session has the secret. With certificates, the listener vouches for the session too, a round trip later.
//!
//! Those proofs are all that TLS itself carries. The rest goes in [records](crate::records), under keys that it exports.
//!
//! TLS is left out only if both agents trust the network, and the route, which is the connection's two addresses,
//! shows that [the call was not passed on](crate::route). A dialer that trusts it begins TLS only when told to.
//!
//! If both greetings say so, [each tells of its cards](crate::cards) once it knows the other.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use rustix::rand::{GetRandomFlags, getrandom};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::route::{Advertised, Machine, Path, Route};
use crate::security::{Credentials, Key};
use crate::tls::{Ends, Heard, channel_binding, shown_key};
use crate::{Connection, Security, WireError, throwaway, version};

const MAGIC: [u8; 6] = *b"CHAINL";
/// In a greeting, beside its mode.
const HAS_CARDS: u8 = 0x80;
const NO_PROOF: [u8; 32] = [0; 32];

/// The dialer's whole part.
pub(crate) async fn introduce(
    mut tcp: TcpStream,
    security: &Security,
    machine: Machine,
    has_cards: bool,
) -> Result<Connection, WireError> {
    let credentials = security.current();
    let (ours, keys) = (Greeting::new(Mode::of(&credentials), has_cards)?, credentials.keys());
    let opening = [ours.bytes(), Route::new(tcp.local_addr()?, tcp.peer_addr()?, machine).bytes()].concat();
    let halves = keys.map(|key| client_hello(&opening, &key).to_le_bytes());
    let hello = [&opening, halves.as_flattened()].concat();
    let hear = async |tcp: &mut TcpStream, first_flight: &[u8]| {
        tcp.write_all(&[&hello, first_flight].concat()).await?;
        Answer::receive(tcp, &ours, &opening, keys).await
    };

    let (answer, stream) = if let Some(tls) = ours.mode.tls(&credentials)? {
        let certified = credentials.tls.as_ref().filter(|_| credentials.secret.is_none());
        let pass = certified.and_then(|it| it.passes.make(&opening));
        let (mut begun, first_flight) = tls.begin(tcp, pass.unwrap_or_default())?;
        (hear(begun.tcp(), &first_flight).await?, begun.finish().await)
    } else {
        let answer = hear(&mut tcp, &[]).await?;
        let Some(tls) = answer.mode.tls(&credentials)? else {
            tcp.write_all(answer.key.prove("dialer", &[&answer.greetings]).as_bytes()).await?;
            return Ok(Connection::plain(tcp).with_offers(answer.has_offers));
        };
        (answer, tls.connect(tcp).await)
    };
    let (Answer { key, greetings, key_proof, has_offers, .. }, mut stream) =
        (answer, stream.map_err(blame_tls)?);
    if ours.mode != Mode::Certificates {
        check(key_proof, key.prove("key", &[&greetings, shown_key(&stream)]))?;
    }
    let session = channel_binding(&stream)?;
    stream.write_all(key.prove("dialer", &[&greetings, &session]).as_bytes()).await?;
    stream.flush().await?;
    if ours.mode == Mode::Certificates {
        // In TLS 1.3 this read is also where we hear that our certificate was refused.
        let proof = read_array(&mut stream).await.map_err(blame_tls)?;
        check(proof, key.prove("listener", &[&greetings, &session]))?;
    }
    Ok(Connection::encrypted(stream)?.with_offers(has_offers))
}

/// What a dialer has heard from a listener that knows the secret.
struct Answer {
    key: Key,
    mode: Mode,
    greetings: Vec<u8>,
    /// For the throwaway key that the listener is about to show, if it is.
    key_proof: [u8; 32],
    has_offers: bool,
}

impl Answer {
    async fn receive(
        tcp: &mut TcpStream,
        ours: &Greeting,
        opening: &[u8],
        keys: [Key; 2],
    ) -> Result<Self, WireError> {
        let (theirs, proof) = (Greeting::receive(tcp).await?, read_array::<32>(tcp).await?);
        if theirs.mode == Mode::Misdirected {
            return Err(WireError::Misdirected);
        }
        ours.agree_with(&theirs)?;
        let greetings = [opening, &theirs.bytes()].concat();
        let key = keys.into_iter().find(|key| key.prove("answer", &[&greetings]) == proof);
        let key = key.ok_or(WireError::WrongSecret)?;
        let key_proof = if theirs.mode == Mode::Throwaway { read_array(tcp).await? } else { NO_PROOF };
        Ok(Self {
            key,
            mode: theirs.mode,
            greetings,
            key_proof,
            has_offers: ours.has_cards && theirs.has_cards,
        })
    }
}

/// A dialer whose client hello was right, and who has yet to show that it was not a recording.
pub(crate) struct Caller {
    socket: Socket,
    /// Its first packet is one that only a member can have made.
    pub is_vouched_for: bool,
    credentials: Arc<Credentials>,
    key: Key,
    mode: Mode,
    is_indirect: bool,
    has_offers: bool,
    greetings: Vec<u8>,
    picked_up: Instant,
}

enum Socket {
    Bare(TcpStream),
    InTls(Heard),
}

impl Caller {
    /// The listener's first step.
    pub async fn answer(
        mut tcp: TcpStream,
        security: &Security,
        machine: Machine,
        advertised: Option<Advertised>,
        has_cards: bool,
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
        let mut ours = Greeting::new(Mode::of(&credentials), false)?;
        let mut is_indirect = false;
        let verdict = heard.and_then(|(theirs, route, proof)| {
            ours.agree_with(&theirs)?;
            ours.has_cards = has_cards && theirs.has_cards;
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
                _ if theirs.mode == Mode::Throwaway => ours.mode = Mode::Throwaway,
                // With no secret there is nothing to protect.
                Path::Indirect if ours.mode == Mode::Plain && credentials.secret.is_some() => {
                    (ours.mode, is_indirect) = (Mode::Throwaway, true);
                }
                Path::Indirect | Path::Direct => {}
            }
            Ok((key, [opening, ours.bytes()].concat()))
        });
        let picked_up = Instant::now();
        // A refused agent still gets our greeting, from which it can tell its operator what is wrong.
        let mut answer = ours.bytes();
        match &verdict {
            Ok((key, greetings)) => {
                answer.extend(key.prove("answer", &[greetings]).as_bytes());
                if ours.mode == Mode::Throwaway {
                    answer.extend(key.prove("key", &[greetings, &throwaway::get()?.public_key]).as_bytes());
                }
            }
            Err(_) => answer.extend(NO_PROOF),
        }
        tcp.write_all(&answer).await?;
        let (key, greetings) = verdict?;
        let (is_vouched_for, socket) = match (&credentials.secret, &credentials.tls) {
            (None, Some(tls)) => {
                let heard = Box::pin(tls.ends.hear(tcp)).await.map_err(blame_tls)?;
                let opening = &greetings[..Greeting::BYTES + Route::BYTES];
                (tls.passes.check(&heard.pass(), opening).is_some(), Socket::InTls(heard))
            }
            (secret, _) => (secret.is_some(), Socket::Bare(tcp)),
        };
        Ok(Self {
            socket,
            is_vouched_for,
            credentials,
            key,
            mode: ours.mode,
            is_indirect,
            has_offers: ours.has_cards,
            greetings,
            picked_up,
        })
    }

    /// No dialer sends the same one twice.
    pub fn greeting(&self) -> &[u8] {
        &self.greetings[..Greeting::BYTES]
    }

    /// Whether the connection is to be encrypted only because it was passed on.
    pub fn is_indirect(&self) -> bool {
        self.is_indirect
    }

    /// The listener's second step.
    pub async fn admit(self) -> Result<Connection, WireError> {
        let Self { socket, credentials, key, mode, greetings, picked_up, has_offers, .. } = self;
        let stream = match (socket, mode.tls(&credentials)?) {
            (Socket::InTls(heard), _) => heard.finish().await,
            (Socket::Bare(tcp), Some(tls)) => tls.accept(tcp).await,
            (Socket::Bare(mut tcp), None) => {
                check(read_array(&mut tcp).await?, key.prove("dialer", &[&greetings]))?;
                return Ok(Connection::plain(tcp).picked_up_at(picked_up).with_offers(has_offers));
            }
        };
        let mut stream = stream.map_err(blame_tls)?;
        let session = channel_binding(&stream)?;
        check(read_array(&mut stream).await?, key.prove("dialer", &[&greetings, &session]))?;
        if mode == Mode::Certificates {
            stream.write_all(key.prove("listener", &[&greetings, &session]).as_bytes()).await?;
            stream.flush().await?;
        }
        Ok(Connection::encrypted(stream)?.picked_up_at(picked_up).with_offers(has_offers))
    }
}

/// What follows the answer. A dialer says one of the first three, and the listener decides.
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
        match credentials.tls {
            Some(_) => Self::Certificates,
            None if credentials.trusts_network => Self::Plain,
            None => Self::Throwaway,
        }
    }

    fn tls(self, credentials: &Credentials) -> io::Result<Option<&Ends>> {
        match &credentials.tls {
            Some(tls) => Ok(Some(&tls.ends)),
            None => (self == Self::Throwaway).then(|| Ok(&throwaway::get()?.ends)).transpose(),
        }
    }
}

/// On the wire it follows the magic.
struct Greeting {
    mode: Mode,
    has_cards: bool,
    nonce: [u8; 16],
}

impl Greeting {
    const BYTES: usize = MAGIC.len() + 2 + 1 + 16;

    fn new(mode: Mode, has_cards: bool) -> io::Result<Self> {
        let mut nonce = [0; 16];
        // The kernel never cuts short a request of up to 256 bytes.
        getrandom(&mut nonce, GetRandomFlags::empty())?;
        Ok(Self { mode, has_cards, nonce })
    }

    fn bytes(&self) -> Vec<u8> {
        [
            &MAGIC[..],
            &version::ENCODED,
            &[self.mode as u8 | (HAS_CARDS * u8::from(self.has_cards))],
            &self.nonce,
        ]
        .concat()
    }

    async fn receive(tcp: &mut TcpStream) -> Result<Self, WireError> {
        let [magic @ .., high, low] = read_array::<8>(tcp).await?;
        if magic != MAGIC {
            return Err(WireError::NotAnAgent);
        }
        version::check([high, low])?;
        let [mode, nonce @ ..] = read_array::<17>(tcp).await?;
        let (mode, has_cards) = (Mode::ALL.get(usize::from(mode & !HAS_CARDS)), mode & HAS_CARDS != 0);
        Ok(Self { mode: *mode.ok_or(WireError::NotAnAgent)?, has_cards, nonce })
    }

    fn agree_with(&self, theirs: &Self) -> Result<(), WireError> {
        let ours = self.mode == Mode::Certificates;
        if ours != (theirs.mode == Mode::Certificates) {
            return Err(WireError::TlsOnOneSide { ours });
        }
        Ok(())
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

    const HELLO_BYTES: usize = Greeting::BYTES + Route::BYTES + 32;
    const ANSWER_BYTES: usize = Greeting::BYTES + 2 * 32;

    fn secret() -> Security {
        Security::new(Some(Secret::new(b"s")), None).unwrap()
    }

    /// What a dialer and a listener make of a call that `proxy` has carried, given its connection to each.
    async fn call_through<T>(
        dialer: Security,
        proxy: impl AsyncFnOnce(TcpStream, TcpStream) -> io::Result<T>,
    ) -> io::Result<[Result<Connection, WireError>; 2]> {
        let (front, door) =
            (TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?);
        let advertised = Advertised { addr: front.local_addr()?, trusts_proxy: false };
        let dial = async {
            introduce(TcpStream::connect(advertised.addr).await?, &dialer, Machine::here(), false).await
        };
        let admit = async {
            let tcp = door.accept().await?.0;
            Caller::answer(tcp, &secret(), Machine::here(), Some(advertised), false).await?.admit().await
        };
        let carry = async {
            let (mut near, mut far) =
                (front.accept().await?.0, TcpStream::connect(door.local_addr()?).await?);
            far.write_all(&read_array::<HELLO_BYTES>(&mut near).await?).await?;
            near.write_all(&read_array::<ANSWER_BYTES>(&mut far).await?).await?;
            proxy(near, far).await
        };
        let (dialed, admitted, _) = tokio::join!(dial, admit, carry);
        Ok([dialed, admitted])
    }

    /// Anyone can be an end of a session with a throwaway key. This proxy has one with each agent.
    async fn call_through_two_sessions(dialer: Security, ends: &Ends) -> [Result<Connection, WireError>; 2] {
        let proxy = async |near, far| {
            let (mut near, mut far) = (ends.accept(near).await?, ends.connect(far).await?);
            tokio::io::copy_bidirectional(&mut near, &mut far).await
        };
        call_through(dialer, proxy).await.unwrap()
    }

    #[tokio::test]
    async fn a_key_that_the_listener_did_not_vouch_for_is_refused() {
        for dialer in [secret(), secret().trusting_the_network()] {
            let [dialed, admitted] =
                call_through_two_sessions(dialer, &throwaway::make().unwrap().ends).await;
            assert!(matches!(dialed, Err(WireError::WrongSecret)) && admitted.is_err());
        }
    }

    /// This proxy even has the listener's key.
    #[tokio::test]
    async fn a_proof_from_one_session_is_refused_in_another() {
        let [_, admitted] = call_through_two_sessions(secret(), &throwaway::get().unwrap().ends).await;
        assert!(matches!(admitted, Err(WireError::WrongSecret)));
    }
}
