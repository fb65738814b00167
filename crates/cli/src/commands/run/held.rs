//! The leases that `run` holds for its command, and whether their files are still the versions'.

use std::{
    io,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd, RawFd},
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use chainload_client::{Error, Lease};
use chainload_paths::unguessable;
use chainload_process::keeper_locks;
use parking_lot::Mutex;
use rustix::{fs::statfs, io::Errno};

use super::{hub_links::Links, supervisor::keeper::changes};
use crate::own_agent::minder::Minder;

/// So that a flood holds up no signal.
const MESSAGES_PER_LOOK: usize = 1024;
/// A dead gate fails a call at once. One that gives no answer lives, and so has failed none of the command's.
const FOR_A_GATE: Duration = Duration::from_secs(5);

pub struct Held {
    pub leases: Leases,
    /// While there is one, the command has the first lease only on a shelf, and may end it.
    pub release: Option<Release>,
    /// For an agent of our own.
    pub minder: Option<Minder>,
    pub links: Option<Links>,
}

impl Held {
    pub fn release(&mut self) {
        if self.release.take().is_some() {
            self.leases.0.all.lock().remove(0);
        }
    }

    /// For the lease with this descriptor.
    pub fn lost_gate(&self, lease: RawFd) -> Error {
        let lease = self.leases.all().into_iter().find(|it| it.as_fd().as_raw_fd() == lease);
        Error::GateLost { path: lease.map(|it| it.path().into()).unwrap_or_default() }
    }

    /// Never blocks.
    pub fn check(&self) -> Result<(), Error> {
        self.leases.0.failure.lock().take().map_or(Ok(()), Err)?;
        self.judge(Lease::check)
    }

    fn judge(&self, each: impl Fn(&Lease) -> Result<(), Error>) -> Result<(), Error> {
        let verdict = judge_those_that_stay(|| self.leases.all(), each);
        self.minder.iter().for_each(|it| it.follow(verdict.is_ok()));
        verdict
    }

    /// Due before a success is reported.
    pub fn look_last(&self) -> Result<(), Error> {
        let leases = self.leases.all();
        // A dying gate fails its calls a moment before its FIFO shows anything.
        if let Some(path) = leases.iter().map(|it| it.path()).find(|it| is_in_a_dead_gate(it)) {
            return Err(Error::GateLost { path: path.into() });
        }
        // First too, since the agent mends the path when it is asked.
        self.check()?;
        self.judge(Lease::look_last).and_then(|()| self.check())
    }
}

/// A thread may change them while the command runs. The keeper then does the same.
#[derive(Clone)]
pub struct Leases(Arc<Shared>);

struct Shared {
    all: Mutex<Vec<Arc<Lease>>>,
    /// Nobody checks the files of these, which may be evicted.
    weak: Mutex<Vec<OwnedFd>>,
    failure: Mutex<Option<Error>>,
    /// Our end and the keeper's, of the socket for [`changes`]. A lease that lies unread in the second lasts until it is closed.
    ends: (UnixDatagram, Mutex<Option<UnixDatagram>>),
    /// Both ends of the socket that is their [shelf](Leases::shelf), and the leases that stay off it.
    shelf: Mutex<Option<(UnixDatagram, UnixDatagram, Vec<RawFd>)>>,
}

impl Leases {
    pub fn new(leases: Vec<Lease>) -> io::Result<Self> {
        let all = Mutex::new(leases.into_iter().map(Arc::new).collect());
        let (weak, failure, shelf) = Default::default();
        let ends = UnixDatagram::pair().map(|(ours, keepers)| (ours, Mutex::new(Some(keepers))))?;
        Ok(Self(Arc::new(Shared { all, weak, failure, ends, shelf })))
    }

    /// A socket in which copies of the current leases lie unread. Whoever inherits it keeps them if we and the keeper are
    /// killed, and yet we can take them back. The kernel limits how many a user has lying so, which is why it gets only the
    /// first `ending`, and later ones.
    pub fn shelf(&self, ending: usize) -> io::Result<UnixDatagram> {
        let ((ours, theirs), all) = (UnixDatagram::pair()?, self.all());
        changes::shelve(&ours, &all[..ending])?;
        let lasting = all[ending..].iter().map(|it| it.as_fd().as_raw_fd()).collect();
        *self.0.shelf.lock() = Some((ours, theirs.try_clone()?, lasting));
        Ok(theirs)
    }

    /// The keeper has them too, so a failure does not hold up the change.
    fn restock(&self) {
        if let Some((ours, theirs, lasting)) = &*self.0.shelf.lock() {
            let (all, weak) = (self.all(), self.0.weak.lock());
            let locks = all.iter().map(|it| it.as_fd()).chain(weak.iter().map(AsFd::as_fd));
            _ = changes::shelve(ours, &Vec::from_iter(locks.filter(|it| !lasting.contains(&it.as_raw_fd()))));
            changes::unshelve(theirs);
        }
    }

    pub fn all(&self) -> Vec<Arc<Lease>> {
        self.0.all.lock().clone()
    }

    pub fn add(&self, lease: Lease) -> io::Result<()> {
        changes::add(&self.0.ends.0, &lease)?;
        self.0.all.lock().push(lease.into());
        self.restock();
        Ok(())
    }

    /// By its descriptor.
    pub fn end(&self, lease: RawFd) -> io::Result<()> {
        changes::end(&self.0.ends.0, lease)?;
        self.0.all.lock().retain(|it| it.as_fd().as_raw_fd() != lease);
        self.restock();
        Ok(())
    }

    /// From now on it keeps its version from `gc`, and from eviction only the files that are open.
    pub fn weaken(&self, lease: &Lease) -> io::Result<()> {
        let copy = lease.as_fd().try_clone_to_owned()?;
        if let Some((.., lasting)) = &mut *self.0.shelf.lock() {
            lasting
                .iter_mut()
                .filter(|it| **it == lease.as_fd().as_raw_fd())
                .for_each(|it| *it = copy.as_raw_fd());
        }
        self.0.weak.lock().push(copy);
        // First, so that nobody checks files that have been evicted.
        self.end(lease.as_fd().as_raw_fd())?;
        keeper_locks::weaken(lease)
    }

    /// Has the command stopped.
    pub fn fail(&self, error: Error) {
        *self.0.failure.lock() = Some(error);
    }

    /// Whether a thread has them.
    pub fn may_change(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn keepers_end(&self) -> RawFd {
        self.0.ends.1.lock().as_ref().expect("it is open until `run` ends").as_raw_fd()
    }
}

/// A thread that has them may never end.
impl Drop for Held {
    fn drop(&mut self) {
        let files: Vec<_> = self.leases.all().iter().map(|it| it.file().into()).collect();
        self.leases.0.all.lock().clear();
        self.leases.0.weak.lock().clear();
        self.leases.0.shelf.lock().take();
        self.leases.0.ends.1.lock().take();
        self.release = None;
        // After the leases, which would keep its agent.
        if let Some(minder) = self.minder.take() {
            minder.end(files.clone());
        }
        self.links.take().into_iter().for_each(|it| it.finish(&files));
    }
}

/// The files of a lease that a thread has ended meanwhile may rightly be gone.
fn judge_those_that_stay<T, E>(
    all: impl Fn() -> Vec<Arc<T>>,
    each: impl Fn(&T) -> Result<(), E>,
) -> Result<(), E> {
    let stays = |lease| all().iter().any(|it| Arc::ptr_eq(it, lease));
    all().iter().try_for_each(|it| each(it).or_else(|error| if stays(it) { Err(error) } else { Ok(()) }))
}

fn is_in_a_dead_gate(path: &Path) -> bool {
    let fails = |path: &Path| matches!(statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED));
    let ((tell, answer), owned) = (mpsc::channel(), path.to_owned());
    match thread::Builder::new().spawn(move || tell.send(fails(&owned))) {
        Ok(_) => answer.recv_timeout(FOR_A_GATE) == Ok(true),
        Err(_) => fails(path),
    }
}

/// Where a server that follows a tag says that it has swapped. Its workers inherit no descriptors, so this is an
/// abstract socket. Anybody can find that, but only the command knows the word to send.
#[derive(serde::Serialize)]
pub struct Release {
    address: String,
    word: String,
    #[serde(skip)]
    socket: UnixDatagram,
    /// A [shelf](Leases::shelf) with just the first lease, for the command to inherit.
    #[serde(skip)]
    pub shelf: UnixDatagram,
}

impl Release {
    pub fn listen(first: &Lease) -> io::Result<Self> {
        let address = format!("chainload-run-{}", unguessable()?);
        let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&address)?)?;
        socket.set_nonblocking(true)?;
        let (ours, shelf) = UnixDatagram::pair()?;
        changes::shelve(&ours, &[first])?;
        Ok(Self { address, word: unguessable()?, socket, shelf })
    }

    /// Its socket, its shelf and its word, for the keeper, which does the listening.
    pub fn order(&self) -> ([RawFd; 2], String) {
        ([self.socket.as_raw_fd(), self.shelf.as_raw_fd()], self.word.clone())
    }

    pub fn adopt(socket: OwnedFd, shelf: OwnedFd, word: String) -> Self {
        Self { address: String::new(), word, socket: socket.into(), shelf: shelf.into() }
    }

    /// Takes the lease back from all who have inherited it.
    pub fn finish(self) {
        changes::unshelve(&self.shelf);
    }

    pub fn has_come(&self) -> bool {
        let mut said = [0; 64];
        let is_the_word =
            |_| self.socket.recv(&mut said).ok().map(|len| said[..len] == *self.word.as_bytes());
        (0..MESSAGES_PER_LOOK).map_while(is_the_word).any(|it| it)
    }
}

#[test]
fn a_lease_that_ends_while_it_is_looked_at_fails_nothing_and_hides_no_other() {
    for (leases, verdict) in [(vec!["ends"], Ok(())), (vec!["ends", "stays"], Err("stays"))] {
        let all = Mutex::new(Vec::from_iter(leases.into_iter().map(Arc::new)));
        let fail = |lease: &&'static str| {
            all.lock().retain(|it| **it != "ends");
            Err(*lease)
        };
        assert_eq!(judge_those_that_stay(|| all.lock().clone(), fail), verdict);
    }
}
