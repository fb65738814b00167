//! The embedded registry: a local directory that the agents of one machine share and poll.
//!
//! ```text
//! members/DOMAIN/NUMBER    a peer, alive while its file is locked; lower numbers are senior
//! seats/NUMBER             likewise
//! recent/DOMAIN/NODE/ADDR  a peer that was alive when the file was last written
//! rollouts/KEY
//! turn                     locked while rollouts are changed
//! ```
//!
//! The kernel drops a lock however its process dies, so there are no leases to renew. A disk may
//! hang, so one thread of its own does the reading, and each change that must be synced gets another.

mod recent;
mod uses;

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    thread,
    time::Duration,
};

use chainload_watchdog::Errand;
use serde_json::Value;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

use crate::{
    LEAVE_TIMEOUT, Peer, RegistryError, Rollouts, View, escape,
    publisher::{Reporter, Term},
    rollouts::{Choice, NewRollout, has_expired, with_uptime},
    unescape,
};

const POLL: Duration = Duration::from_millis(100);
/// A large fleet polls less often: reading an entry takes about a thousandth of this.
const POLL_PER_ENTRY: Duration = Duration::from_millis(10);
/// One machine needs no council. This many of a domain's most senior members read every seat: its
/// planner, and two to succeed it.
const SEAT_WATCHERS: usize = 3;
/// The others read only this many of the most senior seats: enough to find the fleet's planner.
const SEATS_FOR_JUNIORS: usize = 8;
/// A poll that takes this long is logged, and the view counts as stale. A request gives up.
const HANG: Duration = Duration::from_secs(5);
const LONGEST_TURN: Duration = Duration::from_secs(15);

pub struct Directory {
    root: PathBuf,
    reader: mpsc::UnboundedSender<Job>,
}

type Job = Box<dyn FnOnce(&Path) + Send>;

/// Our place in a folder of peers, held until this is dropped.
struct Entry {
    path: PathBuf,
    _lock: File,
}

#[derive(Default)]
struct Places {
    member: Option<Entry>,
    seat: Option<Entry>,
    term: Term,
    marks: recent::Remembered,
}

impl Directory {
    /// If the folder hangs, this returns without it. It is then used only once it has proved safe.
    pub fn open(root: PathBuf) -> Result<Self, RegistryError> {
        let (reader, mut jobs) = mpsc::unbounded_channel::<Job>();
        let directory = Self { root: root.clone(), reader };
        let (tell, made) = std::sync::mpsc::channel();
        let read = move || {
            let mut has_warned = false;
            while let Err(error) = make(&root) {
                if let Err(late) = tell.send(error)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::warn!(error = %late.0, "cannot use {} (--registry-dir)", root.display());
                }
                thread::sleep(POLL * 10);
                if jobs.is_closed() {
                    return;
                }
            }
            drop(tell);
            std::iter::from_fn(|| jobs.blocking_recv()).for_each(|job| job(&root));
        };
        thread::Builder::new()
            .name("registry".into())
            .spawn(read)
            .and_then(|_| made.recv_timeout(HANG).map_or(Ok(()), Err))
            .map_err(|cause| directory.error(cause))?;
        Ok(directory)
    }

    /// Polls by the clock, and whenever one of `requests` comes.
    pub async fn stay_registered(
        self: Arc<Self>,
        me: Peer,
        reporter: Reporter,
        mut requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
    ) {
        let (mut places, mut warned, mut waiting) = (Places::default(), false, Vec::new());
        loop {
            let mut fail = |error: io::Error| {
                if !std::mem::replace(&mut warned, true) {
                    let error = self.error(error);
                    tracing::warn!(%error, "the registry directory failed; keeping the last view");
                }
                reporter.failed();
                0
            };
            let (me, teller) = (me.clone(), reporter.clone());
            let mut polling =
                pin!(self.on_reader(move |root| (poll(root, &me, &mut places, &teller), places)));
            let outcome;
            (outcome, places) = loop {
                match timeout(HANG, &mut polling).await {
                    Ok(polled) => break polled,
                    Err(_) => _ = fail(io::ErrorKind::TimedOut.into()),
                }
            };
            let entries = outcome.unwrap_or_else(fail);
            warned &= !reporter.is_current();
            waiting.drain(..).for_each(|done| reporter.flush(done));
            let gap = POLL + POLL_PER_ENTRY * entries as u32;
            if timeout(gap, requests.recv_many(&mut waiting, usize::MAX)).await == Ok(0) {
                return;
            }
        }
    }

    async fn on_reader<T: Send + 'static>(&self, job: impl FnOnce(&Path) -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        _ = self.reader.send(Box::new(move |root| {
            if !answer.is_closed() {
                _ = answer.send(job(root));
            }
        }));
        answered.await.expect("the reader outlives its directory")
    }

    pub async fn finish_poll(&self) {
        _ = timeout(LEAVE_TIMEOUT, self.on_reader(|_| ())).await;
    }

    async fn read<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, RegistryError> {
        let outcome = timeout(HANG, self.on_reader(job)).await.unwrap_or_else(|late| Err(late.into()));
        outcome.map_err(|cause| self.error(cause))
    }

    /// Those who are members, or have been.
    pub async fn recent(&self) -> Result<crate::Roster, RegistryError> {
        self.read(recent::list).await
    }

    pub async fn forget(&self, gone: Vec<Peer>) -> Result<(), RegistryError> {
        self.read(move |root| gone.iter().try_for_each(|peer| recent::forget(root, peer))).await
    }

    pub async fn all_members(&self) -> Result<Vec<Peer>, RegistryError> {
        let list = |root: &Path| -> io::Result<Vec<_>> {
            paths_in(&root.join("members"))?.iter().map(|domain| living(domain, usize::MAX)).collect()
        };
        Ok(self.read(list).await?.concat())
    }

    pub async fn rollouts(&self) -> Result<Rollouts, RegistryError> {
        self.read(live_rollouts).await
    }

    pub async fn start_rollout(&self, new: &NewRollout<'_>) -> Result<Option<Value>, RegistryError> {
        let turn = self.take_turn().await?;
        let Some((value, replaced)) = new.beside(&self.rollouts().await?)? else { return Ok(None) };
        let (name, value) = (escape(new.key), with_uptime(value, new.lifetime));
        self.change_rollouts(turn, move |folder| {
            let (draft, mut file) = new_draft(folder)?;
            file.write_all(value.to_string().as_bytes())?;
            file.sync_all()?;
            fs::rename(draft, folder.join(name))?;
            // The new one must be there before the old ones are not.
            File::open(folder)?.sync_all()?;
            remove_rollouts(folder, &replaced).map(|()| Some(value))
        })
        .await
    }

    /// Among those who change rollouts. Nobody goes out of turn, since one that is frozen in its own may yet write.
    async fn take_turn(&self) -> Result<File, RegistryError> {
        let (turn, began) = (self.read(open_turn).await?, Instant::now());
        loop {
            match turn.try_lock() {
                Ok(()) => return Ok(turn),
                Err(TryLockError::WouldBlock) if began.elapsed() < LONGEST_TURN => sleep(POLL).await,
                Err(TryLockError::WouldBlock) => {
                    let cause = "another rollout is still being started; see if an agent or the disk hangs";
                    return Err(self.error(io::Error::other(cause)));
                }
                Err(TryLockError::Error(cause)) => return Err(self.error(cause)),
            }
        }
    }

    pub async fn cancel_rollouts(&self, chosen: Choice<'_>) -> Result<usize, RegistryError> {
        let turn = self.take_turn().await?;
        let keys: Vec<_> =
            self.rollouts().await?.into_iter().filter(|it| chosen(&it.1)).map(|it| it.0).collect();
        self.change_rollouts(turn, move |folder| remove_rollouts(folder, &keys).map(|()| keys.len())).await
    }

    /// Returns once the change would outlast a power cut, as would the folders that lead to it.
    async fn change_rollouts<T: Clone + Send + 'static>(
        &self,
        turn: File,
        change: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, RegistryError> {
        let folder = self.root.join("rollouts");
        let durably = move || -> io::Result<T> {
            // The writing goes on even if the caller gives up.
            let _turn = turn;
            fs::create_dir_all(&folder)?;
            let outcome = change(&folder)?;
            let (folder, device) = (folder.canonicalize()?, folder.metadata()?.dev());
            // We cannot have made one that we cannot open.
            for dir in folder.ancestors().enumerate().map(|(level, dir)| (level, File::open(dir))) {
                match dir {
                    (_, Ok(dir)) if dir.metadata()?.dev() == device => dir.sync_all()?,
                    (0, Err(error)) => return Err(error),
                    _ => break,
                }
            }
            Ok(outcome)
        };
        let outcome = Errand::default().run(move || durably().map_err(|error| error.to_string())).await;
        outcome
            .unwrap_or(Err("no thread is free".into()))
            .map_err(|cause| self.error(io::Error::other(cause)))
    }

    fn error(&self, cause: io::Error) -> RegistryError {
        RegistryError::File { path: self.root.clone(), cause }
    }
}

fn make(root: &Path) -> io::Result<()> {
    let real = chainload_paths::make_dirs(root)?;
    if chainload_paths::is_shared(&real.metadata()?) {
        return Err(io::Error::other("other users can write there"));
    }
    fs::create_dir_all(root.join("members"))
}

impl Entry {
    /// Takes the number after the last. No lock is held across the steps, so a process that is
    /// frozen between them holds up nobody.
    fn add(folder: &Path, me: &Peer) -> io::Result<Self> {
        let (draft, mut file) = new_draft(folder)?;
        file.lock()?;
        file.write_all(&serde_json::to_vec(me)?)?;
        let (path, earlier) = loop {
            let earlier = paths_in(folder)?;
            let last =
                earlier.iter().filter_map(|path| path.file_name()?.to_str()?.parse::<u64>().ok()).max();
            let path = folder.join(format!("{:010}", last.unwrap_or(0) + 1));
            match fs::hard_link(&draft, &path) {
                Ok(()) => break (path, earlier),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error),
            }
        };
        fs::remove_file(draft)?;
        // The highest number is never swept, so numbers keep rising.
        for dead in earlier.iter().filter(|path| matches!(read_living(path), Ok(None))) {
            _ = fs::remove_file(dead);
        }
        Ok(Self { path, _lock: file })
    }

    /// Reads it as the others do, since it may have been deleted, moved or written over.
    fn shows(entry: &Option<Self>, me: &Peer) -> io::Result<bool> {
        entry.as_ref().map_or(Ok(false), |entry| Ok(read_living(&entry.path)?.as_ref() == Some(me)))
    }
}

/// Returns how many entries it read.
fn poll(root: &Path, me: &Peer, places: &mut Places, reporter: &Reporter) -> io::Result<usize> {
    let view = look(root, me, places, reporter)?;
    let entries = view.members.len() + view.seats.len();
    places.marks.look_after(root, &view);
    reporter.listed(view, places.term);
    reporter.set_rollouts(live_rollouts(root)?);
    Ok(entries)
}

fn look(root: &Path, me: &Peer, places: &mut Places, reporter: &Reporter) -> io::Result<View> {
    let (domain, seats) = (root.join("members").join(escape(&me.domain)), root.join("seats"));
    recent::mark(root, me, reporter, places.member.is_none())?;
    reporter.allegiance.tell(recent::fleet_id(root)?);
    if !Entry::shows(&places.member, me)? {
        if places.member.is_some() {
            reporter.forgotten();
        }
        places.term.entry += 1;
        places.member = Some(Entry::add(&domain, me)?);
    }
    let members = living(&domain, usize::MAX)?;
    let rank = members.iter().position(|peer| peer == me).unwrap_or(usize::MAX);
    if rank > 0 {
        places.seat = None;
    } else if !Entry::shows(&places.seat, me)? {
        places.seat = Some(Entry::add(&seats, me)?);
    }
    let seats = living(&seats, if rank < SEAT_WATCHERS { usize::MAX } else { SEATS_FOR_JUNIORS })?;
    Ok(View { members, seats })
}

/// It is private, since whoever can open it can lock it.
fn open_turn(root: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(root.join("turn"))
}

fn live_rollouts(root: &Path) -> io::Result<Rollouts> {
    let mut rollouts = read_rollouts(&root.join("rollouts"))?;
    if rollouts.extract_if(.., |_, it| has_expired(it)).count() > 0 {
        // If it is another's turn, the next poll does it.
        _ = remove_expired(root);
    }
    Ok(rollouts)
}

/// Or a reboot would start their time afresh.
fn remove_expired(root: &Path) -> io::Result<()> {
    let (turn, folder) = (open_turn(root)?, root.join("rollouts"));
    turn.try_lock()?;
    let expired = read_rollouts(&folder)?.into_iter().filter(|it| has_expired(&it.1));
    remove_rollouts(&folder, &Vec::from_iter(expired.map(|it| it.0)))
}

/// Expired ones too. What does not parse is passed over.
fn read_rollouts(folder: &Path) -> io::Result<Rollouts> {
    let mut rollouts = Rollouts::new();
    for path in paths_in(folder)? {
        let json = match fs::read(&path) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::IsADirectory) => {
                continue;
            }
            other => other?,
        };
        let id = path.file_name().and_then(|name| name.to_str()).map(unescape);
        rollouts.extend(id.zip(serde_json::from_slice(&json).ok()));
    }
    Ok(rollouts)
}

fn remove_rollouts(folder: &Path, ids: &[String]) -> io::Result<()> {
    ids.iter().try_for_each(|id| match fs::remove_file(folder.join(escape(id))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    })
}

/// The `limit` most senior live peers in a folder.
fn living(folder: &Path, limit: usize) -> io::Result<Vec<Peer>> {
    paths_in(folder)?.iter().filter_map(|path| read_living(path).transpose()).take(limit).collect()
}

fn read_living(path: &Path) -> io::Result<Option<Peer>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    match file.try_lock_shared() {
        Ok(()) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok(serde_json::from_slice(&bytes).ok())
        }
    }
}

/// It is private, since whoever can open an entry can lock it, and so keep a dead peer alive.
fn new_draft(folder: &Path) -> io::Result<(PathBuf, File)> {
    fs::create_dir_all(folder)?;
    let path = folder.join(format!(".{}-{:x}", std::process::id(), fastrand::u64(..)));
    File::options().write(true).create_new(true).mode(0o600).open(&path).map(|file| (path, file))
}

/// Sorted, and without drafts.
fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        other => other?.collect::<io::Result<Vec<_>>>()?,
    };
    let finished = entries.iter().filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    let mut paths: Vec<_> = finished.map(fs::DirEntry::path).collect();
    paths.sort();
    Ok(paths)
}
