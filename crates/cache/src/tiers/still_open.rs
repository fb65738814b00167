//! Evicted files that some process still has open or mapped. Their pages stay charged to the agent's cgroup, so
//! whatever they take beyond the slack under its memory limit is withheld from the tiers.
//!
//! Only a descriptor can show whether a file without a name is still in use, so one is kept until nobody else has any.
//! The next agent does not know of these files.

use std::{
    collections::HashMap,
    fs::File,
    sync::{Arc, Weak},
    thread,
    time::Instant,
};

use parking_lot::{Mutex, MutexGuard};

use crate::{
    Tier,
    admission::ticket::POLL_INTERVAL,
    ledger::backend::Withheld,
    space::Space,
    tiers::{
        extent::LINGER_TIMEOUT,
        files::{kind, open_for_reading, stat},
        root::TierPath,
        watcher::has_other_opener,
    },
};

/// Smaller files get only half of the descriptors, so that they cannot crowd out the weights.
const LARGE_BYTES: u64 = 1 << 20;
/// The largest models have a few hundred.
const MOST_FILES: usize = 1024;

#[derive(Default)]
pub(crate) struct StillOpen {
    /// `None` if memory has no limit, and then nothing is tracked.
    pub slack_bytes: Option<u64>,
    /// By device and inode. A thread runs while there are any.
    files: Mutex<HashMap<(u64, u64), Held>>,
}

struct Held {
    /// `None` while it is being closed.
    file: Option<File>,
    path: TierPath,
    space: Space,
    /// Until then, it is charged to its copy.
    unlinked: Option<Instant>,
    has_warned: bool,
}

impl StillOpen {
    pub fn new(slack_bytes: Option<u64>) -> Self {
        Self { slack_bytes, files: Mutex::default() }
    }

    /// Blocks. Due before a file or a folder is unlinked.
    pub fn look_through(self: &Arc<Self>, tier: Tier, path: &TierPath) {
        let Some(found) = self.slack_bytes.and_then(|_| stat(path).ok()) else { return };
        if kind(&found).is_dir() {
            return path.names().iter().flatten().for_each(|it| self.look_through(tier, &path.join(it)));
        }
        let bytes = found.st_blocks as u64 * 512;
        let file = (kind(&found).is_file() && bytes > 0).then(|| open_for_reading(path).ok());
        let Some(file) = file.flatten().filter(has_other_opener) else { return };
        let (mut files, all) = (self.files.lock(), Arc::downgrade(self));
        let start = || thread::Builder::new().name("cache-still-open".into()).spawn(|| close_when_alone(all));
        let most = if bytes < LARGE_BYTES { MOST_FILES / 2 } else { MOST_FILES };
        if files.len() < most && (!files.is_empty() || start().is_ok()) {
            let space = Space::only(tier, bytes);
            let held =
                Held { file: Some(file), path: path.clone(), space, unlinked: None, has_warned: false };
            files.entry((found.st_dev, found.st_ino)).or_insert(held);
        }
    }

    pub fn withheld(&self) -> Withheld {
        let (mut all, mut lasting) = (Space::default(), Space::default());
        for held in self.files.lock().values_mut() {
            let has_no_name = |file| rustix::fs::fstat(file).is_ok_and(|it| it.st_nlink == 0);
            if held.unlinked.is_none() && held.file.as_ref().is_some_and(has_no_name) {
                held.unlinked = Some(Instant::now());
            }
            let Some(unlinked) = held.unlinked else { continue };
            all = all + held.space;
            // Its reader may just be exiting.
            if unlinked.elapsed() >= LINGER_TIMEOUT {
                lasting = lasting + held.space;
                if !std::mem::replace(&mut held.has_warned, true) {
                    let advice =
                        "it counts against the memory limit until its reader closes it; see `lsof +L1`";
                    tracing::warn!(path = ?held.path, "an evicted file is still open, and {advice}");
                }
            }
        }
        let beyond_slack = |space: Space| {
            let slack = self.slack_bytes.unwrap_or_default();
            space - Space([slack, slack.saturating_sub(space[Tier::Accel]), 0])
        };
        Withheld { all: beyond_slack(all), lasting: beyond_slack(lasting) }
    }
}

fn close_when_alone(all: Weak<StillOpen>) {
    loop {
        thread::sleep(5 * POLL_INTERVAL);
        let Some(all) = all.upgrade() else { return };
        let mut files = all.files.lock();
        let take = |(&id, held): (&_, &mut Held)| Some((id, held.file.take_if(|it| !has_other_opener(it))?));
        let (ids, alone): (Vec<_>, Vec<_>) = files.iter_mut().filter_map(take).unzip();
        // The last close frees the pages, which takes too long for the lock. Until then they stay charged.
        MutexGuard::unlocked(&mut files, || drop(alone));
        ids.iter().for_each(|id| _ = files.remove(id));
        if files.is_empty() {
            return;
        }
    }
}
