//! Finds the daemons that a reader has left, which may have neither its descriptors nor its environment.
//!
//! `run` puts a random number in the soft limit on file locks. Linux ignores that limit, hands it down through fork
//! and exec, and shows it to all. `run`'s keeper holds the lease while there are [processes](super::family) with it.
//!
//! The command has the number in the limit on resident memory too, which is as idle. There, `run` and its keeper keep what they
//! inherited, and so count as an outer `run`'s. It also tells a child that gives up its lease from `su`, which resets both.
//!
//! A `run` of 0.2.0 has no keeper, and may still be running or in an engine's image. Its tie has its mark, and the
//! agent does the searching. What it knows of that is only in memory, and the next agent searches again.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    io::{self, Read},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use super::process::start_time;

/// A mark is this bit, 40 random ones, and the pid of its maker.
const SIGN: u64 = 1 << 62;
const PIDS: u64 = 1 << 22;
/// In the limit on resident memory, of a process that is no reader's. The Python client's keeper sets it too.
const NOBODYS: u64 = SIGN;
/// People set the limit on resident memory in whole KiB. So where a hard limit leaves no room for a number, these odd
/// bytes still tell a command from a process that is no reader's, and both from one whose limits have been reset.
const KIB: u64 = 1024;
const ODD_BYTES_OF_A_COMMAND: u64 = 677;
const ODD_BYTES_OF_NOBODYS: u64 = 678;
/// Of `/proc`, in one search. A daemon forks twice, and each fork may slip past one.
const LISTINGS: usize = 8;
/// More than a process's `stat` or `limits` takes.
pub const PAGE_BYTES: usize = 4096;
/// After the last look at a mark. To forget one whose tie is still there only causes another search.
const REMEMBERED: Duration = Duration::from_secs(60);

/// The marks of tied processes that have ended, each with the last look at it.
static BEARERS: Mutex<BTreeMap<Mark, (Bearer, Instant)>> = Mutex::new(BTreeMap::new());
/// Those who need a search while one is under way share the next.
static SEARCHING: Mutex<()> = Mutex::new(());

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub number: u64,
    /// A hash of the user and the groups. The user alone would not do: anybody can stop a `sudo` while it is root.
    pub owner: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Bearer {
    Unknown,
    Process(u32),
    Nobody,
}

/// A process's two soft limits. `None` is no limit.
#[derive(Clone, Copy)]
pub struct Limits {
    locks: Option<u64>,
    memory: Option<u64>,
}

/// Gives this process a mark of its own, unless a hard limit prevents that.
pub fn make() -> u64 {
    if has_given_up() {
        drop_marks();
    } else if Limits::ours().odd_bytes() == Some(ODD_BYTES_OF_A_COMMAND) {
        // Or our keeper, which lifts its limit on locks, would seem to give up the outer lease.
        set(Resource::Rss, None);
    }
    let number = SIGN + fastrand::u64(..SIGN / PIDS) * PIDS + u64::from(std::process::id());
    set(Resource::Locks, Some(number));
    number
}

/// For a command, which has its `run`'s limit on locks already.
pub fn bear(number: u64) {
    set_memory(number, ODD_BYTES_OF_A_COMMAND);
}

pub fn has_given_up() -> bool {
    Limits::ours().show_giving_up(true)
}

/// For a process that must not pass for a reader.
pub fn drop_marks() {
    set_memory(NOBODYS, ODD_BYTES_OF_NOBODYS);
    set(Resource::Locks, None);
}

/// For a keeper, which an outer `run` takes for one of its own daemons.
pub fn drop_own_mark() {
    set(Resource::Locks, Limits::ours().descent().filter(|&it| it != NOBODYS));
}

fn set_memory(number: u64, odd_bytes: u64) {
    let too_low = getrlimit(Resource::Rss).maximum.filter(|&most| most < number);
    set(Resource::Rss, Some(too_low.map_or(number, |most| (most / KIB).saturating_sub(1) * KIB + odd_bytes)));
}

fn set(limit: Resource, number: Option<u64>) {
    let maximum = getrlimit(limit).maximum;
    _ = setrlimit(limit, Rlimit { current: number.or(maximum), maximum });
}

impl Limits {
    pub fn of(pid: u32) -> io::Result<Self> {
        let mut page = [0; PAGE_BYTES];
        let limits = str::from_utf8(read_at_once(pid, "limits", &mut page)?).unwrap_or_default();
        let soft = |name| field(limits, name).next().and_then(|soft| soft.parse().ok());
        Ok(Self { locks: soft("Max file locks"), memory: soft("Max resident set") })
    }

    fn ours() -> Self {
        Self { locks: getrlimit(Resource::Locks).current, memory: getrlimit(Resource::Rss).current }
    }

    pub fn have(self, number: u64) -> bool {
        [self.locks, self.memory].contains(&Some(number))
    }

    /// The mark of the nearest `run` that it descends from.
    pub fn descent(self) -> Option<u64> {
        let is_only_in_locks = self.odd_bytes() == Some(ODD_BYTES_OF_A_COMMAND);
        if is_only_in_locks { self.locks } else { self.memory }.filter(is_a_mark)
    }

    fn odd_bytes(self) -> Option<u64> {
        self.memory.filter(|it| !is_a_mark(it)).map(|it| it % KIB)
    }

    /// By `ulimit -Sx unlimited`. With a change of user, that may only be the new user's setting.
    pub fn show_giving_up(self, has_same_owner: bool) -> bool {
        let odd_bytes = self.odd_bytes();
        let is_nobodys = self.memory == Some(NOBODYS) || odd_bytes == Some(ODD_BYTES_OF_NOBODYS);
        let is_of_a_command = self.descent().is_some() || odd_bytes == Some(ODD_BYTES_OF_A_COMMAND);
        is_nobodys || has_same_owner && self.locks.is_none() && is_of_a_command
    }
}

impl Mark {
    /// Not one that it has inherited, which its elders and their other children bear too.
    pub fn made_by(pid: u32) -> Option<Self> {
        let (number, status) = (number_of(pid).ok()??, status_of(pid).ok()?);
        let own_pid = field(&status, "NSpid:").last().and_then(|it| it.parse().ok()).unwrap_or(pid);
        (number % PIDS == u64::from(own_pid)).then(|| Self { number, owner: owner_in(&status) })
    }

    /// Looks at one process at most. Until there has been a [`search`], the answer is yes.
    pub fn may_be_borne(self) -> bool {
        let gone = self.bearer().filter(|&pid| !self.is_on(pid).unwrap_or(true));
        let mut all = BEARERS.lock();
        let known = all.get(&self).map(|it| it.0).filter(|&it| Some(it) != gone.map(Bearer::Process));
        all.insert(self, (known.unwrap_or(Bearer::Unknown), Instant::now()));
        known != Some(Bearer::Nobody)
    }

    pub fn is_in_doubt(self) -> bool {
        matches!(BEARERS.lock().get(&self), Some((Bearer::Unknown, _)))
    }

    pub fn bearer(self) -> Option<u32> {
        if let Some(&(Bearer::Process(pid), _)) = BEARERS.lock().get(&self) { Some(pid) } else { None }
    }

    fn is_on(self, pid: u32) -> io::Result<bool> {
        let look = || {
            Ok(number_of(pid)? == Some(self.number)
                && owner_in(&status_of(pid)?) == self.owner
                && start_time(pid)?.is_some())
        };
        unless_gone(look())
    }
}

/// Those that a look has found to need a [`search`].
pub fn in_doubt() -> Vec<Mark> {
    let (mut all, now) = (BEARERS.lock(), Instant::now());
    all.retain(|_, (bearer, looked)| *bearer == Bearer::Unknown || now - *looked < REMEMBERED);
    all.iter().filter(|(_, (bearer, _))| *bearer == Bearer::Unknown).map(|(&mark, _)| mark).collect()
}

/// Looks at every process, so not under the ledger's lock. After an error, the marks stay in doubt.
pub fn search() -> io::Result<()> {
    let (_turn, marks) = (SEARCHING.lock(), in_doubt());
    if marks.is_empty() {
        return Ok(());
    }
    let mut found = BTreeMap::new();
    each_marked(|pid, number| {
        for &mark in marks.iter().filter(|mark| mark.number == number && mark.is_on(pid).unwrap_or(true)) {
            found.entry(mark).or_insert(Bearer::Process(pid));
        }
    })?;
    let outcome = |mark| (mark, (found.remove(&mark).unwrap_or(Bearer::Nobody), Instant::now()));
    BEARERS.lock().extend(marks.into_iter().map(outcome));
    Ok(())
}

/// Gives `visit` the pid and the number of each process that has a mark.
pub fn each_marked(mut visit: impl FnMut(u32, u64)) -> io::Result<()> {
    each_process(|pid| {
        unless_gone(number_of(pid)).map(|number| number.into_iter().for_each(|it| visit(pid, it)))
    })
}

pub fn each_process(mut visit: impl FnMut(u32) -> io::Result<()>) -> io::Result<()> {
    let mut seen = HashSet::new();
    for _ in 0..LISTINGS {
        let seen_before = seen.len();
        for entry in fs::read_dir("/proc")? {
            let pid = entry?.file_name().to_str().and_then(|name| name.parse().ok());
            let Some(pid) = pid.filter(|&pid| seen.insert(pid)) else { continue };
            visit(pid)?;
        }
        if seen.len() == seen_before {
            break;
        }
    }
    Ok(())
}

/// `None` if its limit is no mark.
pub fn number_of(pid: u32) -> io::Result<Option<u64>> {
    Ok(Limits::of(pid)?.locks.filter(is_a_mark))
}

fn is_a_mark(number: &u64) -> bool {
    number / SIGN == 1
}

/// In three system calls, where `fs::read` makes up to a dozen. The agent waits for a search of every process.
pub fn read_at_once<'p>(pid: u32, name: &str, page: &'p mut [u8; PAGE_BYTES]) -> io::Result<&'p [u8]> {
    let len = fs::File::open(format!("/proc/{pid}/{name}"))?.read(page)?;
    Ok(&page[..len])
}

pub fn status_of(pid: u32) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/status"))?).into_owned())
}

pub fn owner_in(status: &str) -> u64 {
    let real = ["Uid:", "Gid:"].into_iter().flat_map(|name| field(status, name).next());
    let hash = blake3::hash(Vec::from_iter(real.chain(field(status, "Groups:"))).join(" ").as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub fn field<'a>(text: &'a str, name: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    text.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().split_whitespace()
}

/// Or hidden from us, as the reader was not.
pub fn unless_gone<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| match error.raw_os_error() {
        Some(libc::ENOENT | libc::ESRCH | libc::EACCES | libc::EPERM) => Ok(T::default()),
        _ => Err(error),
    })
}
