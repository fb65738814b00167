//! What an agent asks of a gate, and the files through which the two stay in touch afterwards.
//!
//! An order is one line of JSON on a Unix stream, and so is its answer. To `chainload gate`, a byte goes first that
//! says what follows.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    os::unix::{fs::MetadataExt, net::UnixStream},
    path::PathBuf,
    time::Duration,
};

pub use chainload_paths::gate::ALIVE;
use chainload_paths::gate::{BYPASSED, GATES};
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// In a copy's folder, and in its mount, the directory with the version's files.
pub const MODEL: &str = "model";
/// A FIFO on which the agent names each file that has come or gone. It keeps it locked while any may be late.
pub(crate) const BELL: &str = "gate-bell";
/// The agent locks this while the copy is in use, and deletes it once that is over. A length says that it is pinned.
pub(crate) const KEPT: &str = "gate-kept";
/// On the bell, in place of a file's number.
pub(crate) const ANY_FILE: u32 = u32::MAX;

pub(crate) const ORDER_FOLLOWS: u8 = b'o';
/// Any answer will do, unless it says that the service mounts no more gates.
pub(crate) const ARE_YOU_THERE: u8 = 0;
/// Whether its gates can give readers their device.
pub(crate) const HAVE_YOU_RINGS: u8 = b'r';
/// These two come with a descriptor.
pub(crate) const MAKE_IMMUTABLE: u8 = b'i';
pub(crate) const MAKE_MUTABLE: u8 = b'm';

/// A gate answers in milliseconds, unless the machine is starved.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);
/// More than the paths of the largest manifest take.
const MOST_LINE_BYTES: u64 = 1 << 30;

#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    Show {
        plan: Plan,
        only_binds: bool,
    },
    /// Unmount the gate of a copy that has gone.
    Clear(Place),
    /// Kill the readers that are inside a dead gate.
    EndStranded {
        place: Place,
        unmounts: bool,
    },
}

/// A copy of a version, or a part of one, whose folder is `root/name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    pub root: PathBuf,
    pub name: String,
}

/// What a gate shows. That need not be all the files of a version.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub place: Place,
    /// The copy's folder, which has the files. If that is not the place's own, this has links to them.
    pub copy: String,
    /// The root of the other tier, if the copy has a folder of the same name there.
    pub other_root: Option<PathBuf>,
    pub files: Vec<PlannedFile>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PlannedFile {
    /// Beneath [`MODEL`]. It has arrived once a plain file of its size is there.
    pub path: String,
    pub size: u64,
    pub is_in_other_root: bool,
}

impl Place {
    /// Whether any file is bound in its gate.
    pub fn has_binds(&self) -> bool {
        let inside = format!("/{GATES}/{}/{MODEL}/", self.name);
        std::fs::read("/proc/self/mountinfo").is_ok_and(|it| String::from_utf8_lossy(&it).contains(&inside))
    }

    pub fn mount_point(&self) -> PathBuf {
        self.root.join(GATES).join(&self.name)
    }

    /// The FIFO that readers watch.
    pub fn sign_of_life(&self) -> PathBuf {
        self.file(ALIVE)
    }

    /// Whether the copy's own directory covers the gate's, be that dead or alive.
    pub fn is_bypassed(&self) -> bool {
        self.sign_of_life().metadata().is_ok_and(|it| it.mode() & BYPASSED != 0)
    }

    pub(crate) fn file(&self, name: &str) -> PathBuf {
        self.root.join(&self.name).join(name)
    }
}

pub(crate) fn send(mut line: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    line.set_write_timeout(Some(PATIENCE))?;
    line.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

pub(crate) fn receive<T: DeserializeOwned>(line: &UnixStream) -> io::Result<T> {
    let mut text = String::new();
    line.set_read_timeout(Some(PATIENCE))?;
    match BufReader::new(line.take(MOST_LINE_BYTES)).read_line(&mut text) {
        Ok(1..) => Ok(serde_json::from_str(&text)?),
        Ok(0) | Err(_) => Err(away("the gate gave no answer".into())),
    }
}

/// No gate has said no, so it is worth asking again.
pub(crate) fn away(cause: String) -> io::Error {
    io::Error::new(io::ErrorKind::NotConnected, cause)
}

pub(crate) fn answer<T>(line: &UnixStream, outcome: &io::Result<T>) {
    // An agent that has gone needs none.
    _ = send(line, &outcome.as_ref().map(drop).map_err(ToString::to_string));
}

pub(crate) fn await_answer(line: &UnixStream) -> io::Result<()> {
    receive::<Result<(), String>>(line)?.map_err(io::Error::other)
}

/// The user and the group at the other end.
pub(crate) fn peer_of(line: &UnixStream) -> io::Result<(u32, u32)> {
    Ok(getsockopt(line, PeerCredentials).map(|peer| (peer.uid(), peer.gid()))?)
}
