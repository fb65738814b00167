//! Members in a directory. On its own machine an entry lives while it is locked, which the kernel ends however its
//! process dies. To other machines it lives while it is being renewed, by the file system's clock.
//!
//! Each opening of a file may be a request to a server. So an agent reads an entry when it first sees it, and then keeps
//! an eye on only a few. It deletes those that have died, and the others learn of that from the listing.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    os::unix::fs::{DirEntryExt, FileExt},
    path::{Path, PathBuf},
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use chainload_model::Digest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{entries_in, if_there, new_draft, number_of, overlap::overlap, paths_in};
use crate::{
    Labels, Peer, Roster, View,
    driver::LATELY,
    escape,
    publisher::{Reporter, Term},
};

const RENEW_EVERY: Duration = Duration::from_secs(3);
/// A renewal waits for a poll, and a poll may take seconds.
const LIFE: Duration = Duration::from_secs(15);
const MARK_EVERY: Duration = Duration::from_secs(60);
/// A directory has no council. This many of a domain's most senior members read every seat: its planner, and two
/// to succeed it.
const SEAT_WATCHERS: usize = 3;
/// The others read only this many of the most senior seats: enough to find the fleet's planner.
const SEATS_FOR_JUNIORS: usize = 8;
/// In each poll an agent checks this many of the most senior, of those just before it, and of the rest in turn.
/// The last is for a dead agent whose neighbours are of an earlier release, and delete nothing.
const WATCHED: usize = 8;

static MACHINE: LazyLock<String> =
    LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// What an entry or a mark says.
#[derive(Clone, Serialize, Deserialize)]
struct Card {
    #[serde(flatten)]
    peer: Peer,
    #[serde(default)]
    labels: Labels,
    /// Earlier releases name none, and have only one.
    machine: Option<String>,
}

/// Ours, held until this is dropped.
#[derive(Default)]
pub struct Places {
    member: Option<Entry>,
    seat: Option<Entry>,
    marked: Option<Instant>,
    pub term: Term,
    members: Known,
    seats: Known,
}

/// One folder as of the last poll.
#[derive(Default)]
struct Known {
    /// By path and inode.
    living: HashMap<(PathBuf, u64), Peer>,
    polls: usize,
}

struct Entry {
    path: PathBuf,
    lock: File,
    renewed: Instant,
}

/// One look at the directory.
pub struct Look<'a> {
    root: &'a Path,
    now: Mutex<Option<SystemTime>>,
}

impl Places {
    pub fn renew(&mut self, look: &Look, me: &Peer, reporter: &Reporter) -> io::Result<View> {
        let (domain, seats) = (look.root.join("members").join(escape(&me.domain)), look.root.join("seats"));
        let card = Card { peer: me.clone(), labels: reporter.labels.clone(), machine: Some(MACHINE.clone()) };
        let is_member = look.renew(&mut self.member, me)?;
        if !is_member || self.marked.is_none_or(|it| it.elapsed() > MARK_EVERY) {
            mark(look.root, &card)?;
            self.marked = Some(Instant::now());
        }
        if !is_member {
            if self.member.is_some() {
                reporter.forgotten();
            }
            self.term.entry += 1;
            self.member = Some(look.add(&domain, &card)?);
        }
        reporter.answered();
        let members = look.follow(&domain, self.member.as_ref(), &mut self.members)?;
        let rank = members.iter().position(|peer| peer == me).unwrap_or(usize::MAX);
        if rank > 0 {
            self.seat = None;
        } else if !look.renew(&mut self.seat, me)? {
            self.seat = Some(look.add(&seats, &card)?);
        }
        let seats = match rank < SEAT_WATCHERS {
            true => look.follow(&seats, self.seat.as_ref(), &mut self.seats)?,
            false => look.most_senior(&seats, SEATS_FOR_JUNIORS)?,
        };
        Ok(View::new(members, seats))
    }
}

impl Drop for Entry {
    /// So that other machines need not wait. The file stays, since the highest number must.
    fn drop(&mut self) {
        _ = self.lock.set_modified(SystemTime::UNIX_EPOCH);
    }
}

impl<'a> Look<'a> {
    pub fn at(root: &'a Path) -> Self {
        Self { root, now: Mutex::default() }
    }

    pub fn has_met_other_machines(&self) -> bool {
        self.now.lock().is_some()
    }

    pub fn roster(&self) -> io::Result<Roster> {
        let alarm = self.check_room().err();
        let alarm = alarm.map(|it| format!("agents cannot register in {}: {it}", self.root.display()));
        let mut roster = Roster { alarm, ..Roster::default() };
        let entries = overlap(&paths_in(&self.root.join("members"))?, |it| paths_in(it))?.concat();
        roster.registered.extend(overlap(&entries, |it| self.read_living(it))?.into_iter().flatten());
        let registered = HashSet::<_>::from_iter(roster.registered.clone());
        let marks = overlap(&paths_in(&self.root.join("marks"))?, |path| {
            let Some((file, card)) = open(path)? else { return Ok(None) };
            if !registered.contains(&card.peer) && self.age(&file)? > LATELY {
                _ = fs::remove_file(path);
                return Ok(None);
            }
            Ok(Some(card))
        })?;
        for Card { peer, labels, .. } in marks.into_iter().flatten() {
            roster.labels.insert(peer.clone(), labels);
            roster.absent.push(peer);
        }
        Ok(roster)
    }

    /// Whether a new agent could write its entry, its mark, its seat and its domain's folder.
    fn check_room(&self) -> io::Result<()> {
        let (draft, mut probe) = new_draft(&self.root.join("members"))?;
        let written = probe.write_all(&[b' '; 16 << 10]);
        drop(probe);
        written.and(fs::remove_file(draft))
    }

    /// Takes the number after the last. No lock is held across the steps, so a process that is
    /// frozen between them holds up nobody.
    fn add(&self, folder: &Path, card: &Card) -> io::Result<Entry> {
        let (draft, mut lock) = new_draft(folder)?;
        // Where nothing can be locked, as on Lustre by default, the entry is to everybody as another machine's is.
        let machine = lock.lock().map_or(Some("none".into()), |()| card.machine.clone());
        lock.write_all(&serde_json::to_vec(&Card { machine, ..card.clone() })?)?;
        // That sends it to a file server. Whoever found it empty would delete it.
        drop(lock.try_clone()?);
        let mut number = 0;
        let path = loop {
            // Another machine's entry may be missing from a cached listing.
            number = paths_in(folder)?.iter().filter_map(|it| number_of(it)).fold(number, u64::max) + 1;
            let path = folder.join(format!("{number:010}"));
            match fs::hard_link(&draft, &path) {
                Ok(()) => break path,
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error),
            }
        };
        fs::remove_file(draft)?;
        Ok(Entry { path, lock, renewed: Instant::now() })
    }

    /// Returns whether it still shows us. It is read as the others do, since it may have been deleted or written over.
    fn renew(&self, entry: &mut Option<Entry>, me: &Peer) -> io::Result<bool> {
        let Some(entry) = entry else { return Ok(false) };
        if self.read_living(&entry.path)?.as_ref() != Some(me) {
            return Ok(false);
        }
        if entry.renewed.elapsed() > RENEW_EVERY {
            // A write takes the file system's time, and closing any descriptor sends it to a file server.
            entry.lock.try_clone()?.write_all_at(b"{", 0)?;
            entry.renewed = Instant::now();
        }
        Ok(true)
    }

    /// So many live peers in a folder.
    fn most_senior(&self, folder: &Path, count: usize) -> io::Result<Vec<Peer>> {
        paths_in(folder)?.iter().filter_map(|path| self.read_living(path).transpose()).take(count).collect()
    }

    /// All that are alive in a folder, as far as we and their neighbours have seen.
    fn follow(&self, folder: &Path, own: Option<&Entry>, known: &mut Known) -> io::Result<Vec<Peer>> {
        let Known { living: known, polls } = known;
        *polls += 1;
        let mut keys = Vec::from_iter(entries_in(folder)?.iter().map(|it| (it.path(), it.ino())));
        keys.sort();
        let last = keys.iter().filter_map(|it| number_of(&it.0)).max();
        let own = keys.iter().position(|it| own.is_some_and(|own| own.path == it.0)).unwrap_or(0);
        let neighbours = keys[..own].iter().rev().chain(keys[own..].iter().rev());
        // Nobody may delete the highest number, so that numbers keep rising. So everybody checks it.
        let mut due =
            Vec::from_iter(keys.iter().filter(|it| !known.contains_key(it) || number_of(&it.0) == last));
        due.extend(keys.iter().cycle().skip((own + *polls * WATCHED) % keys.len().max(1)).take(WATCHED));
        let (mut checked, mut reach) = (HashSet::new(), WATCHED);
        // Beyond one that has died there may be any number, which nobody is left to check.
        loop {
            due.extend(keys.iter().take(reach).chain(neighbours.clone().take(reach)));
            due.retain(|&it| checked.insert(it));
            let found = overlap(&due, |(path, _)| {
                let peer = self.read_living(path)?;
                if peer.is_none() && number_of(path).is_some_and(|it| Some(it) != last) {
                    _ = fs::remove_file(path);
                }
                Ok(peer)
            })?;
            for (key, peer) in due.drain(..).zip(found) {
                match peer {
                    Some(peer) => known.insert(key.clone(), peer),
                    None => known.remove(key),
                };
            }
            let mut ends = [keys.get(reach - 1), neighbours.clone().nth(reach - 1)].into_iter().flatten();
            if ends.all(|it| known.contains_key(it)) {
                break;
            }
            reach *= 2;
        }
        let living = Vec::from_iter(keys.iter().filter_map(|it| known.remove_entry(it)));
        *known = living.iter().cloned().collect();
        Ok(living.into_iter().map(|(_, peer)| peer).collect())
    }

    fn read_living(&self, path: &Path) -> io::Result<Option<Peer>> {
        let Some((file, Card { peer, machine, .. })) = open(path)? else { return Ok(None) };
        let is_alive = match machine.is_none_or(|it| it == *MACHINE).then(|| file.try_lock_shared()) {
            None => self.age(&file)? < LIFE,
            Some(Ok(())) => false,
            Some(Err(TryLockError::WouldBlock)) => true,
            Some(Err(TryLockError::Error(error))) => return Err(error),
        };
        Ok(is_alive.then_some(peer))
    }

    /// Against a file that is made for the purpose, so that no machine's clock need be right.
    fn age(&self, file: &File) -> io::Result<Duration> {
        let (modified, mut now) = (file.metadata()?.modified()?, self.now.lock());
        if now.is_none() {
            let (draft, probe) = new_draft(self.root)?;
            *now = Some(probe.metadata()?.modified()?);
            drop(probe);
            fs::remove_file(draft)?;
        }
        Ok(now.and_then(|now| now.duration_since(modified).ok()).unwrap_or_default())
    }
}

/// `None` if it has gone, or does not parse.
fn open(path: &Path) -> io::Result<Option<(File, Card)>> {
    let (Some(mut file), mut bytes) = (if_there(File::open(path))?, Vec::new()) else { return Ok(None) };
    file.read_to_end(&mut bytes)?;
    Ok(serde_json::from_slice(&bytes).ok().map(|card| (file, card)))
}

/// It outlasts us.
fn mark(root: &Path, card: &Card) -> io::Result<()> {
    let (draft, mut file) = new_draft(&root.join("marks"))?;
    let path = draft.with_file_name(Digest::of(&serde_json::to_vec(&card.peer)?).to_string());
    let written = file.write_all(&serde_json::to_vec(card)?).and_then(|()| fs::rename(&draft, path));
    written.inspect_err(|_| _ = fs::remove_file(draft))
}
