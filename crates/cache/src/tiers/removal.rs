//! Gives a replica's space back, only ever by unlinking: a reader that still maps a file keeps its bytes.
//!
//! The space counts as used until it is really free. A crash part-way leaves a folder without its
//! record or its lease file, which the next agent removes.

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use chainload_gate::{Gate, MODEL};
use chainload_model::Digest;
use parking_lot::Mutex;

use crate::{
    Tier, crash,
    leases::Leases,
    ledger::backend::PendingRemoval,
    space::Space,
    tiers::{
        extent::{LINGER_TIMEOUT, OpenFiles},
        files::{measure_whole, remove_counting},
        folders::MARKS,
        immutable,
        record::RECORD,
        root::{TierPath, parse_replica_name},
        stable_path::remove_link_to,
        still_open::StillOpen,
    },
};

const BETWEEN_TRIES: Duration = Duration::from_secs(1);

pub struct Removal {
    dirs: Vec<(Tier, TierPath)>,
    /// Where a stable path may lead here from.
    links: Option<TierPath>,
    space: Space,
    open_files: Arc<OpenFiles>,
    /// For what may be immutable.
    gate: Option<Gate>,
    still_open: Arc<StillOpen>,
    /// A gate may never go, so no load begins on credit until it has.
    awaits_a_gate: Arc<AtomicBool>,
    stage: Stage,
    has_warned: bool,
    /// As of the last try.
    is_immutable: bool,
}

struct Failure {
    error: io::Error,
    left: Space,
    is_immutable: bool,
}

enum Stage {
    /// Nobody is given this replica any more, but it may have readers.
    Waiting,
    Unlinking {
        thread: JoinHandle<Result<(), Failure>>,
        /// Of its space, what still has a name.
        linked: Arc<Mutex<Space>>,
    },
    Lingering {
        since: Instant,
    },
    Failed {
        since: Instant,
    },
}

impl Removal {
    pub(crate) fn new(
        dirs: Vec<(Tier, TierPath)>,
        links: Option<TierPath>,
        space: Space,
        open_files: Arc<OpenFiles>,
    ) -> Self {
        open_files.announce_eviction();
        Self {
            dirs,
            links,
            space,
            open_files,
            gate: None,
            still_open: Arc::default(),
            awaits_a_gate: Arc::default(),
            stage: Stage::Waiting,
            has_warned: false,
            is_immutable: false,
        }
    }

    /// Lets it clear the immutable flag, and note the files that others have open. Both are only for memory.
    pub(crate) fn through(self, gate: &Gate, still_open: &Arc<StillOpen>) -> Self {
        let gate = self.in_memory().next().map(|_| gate.clone());
        Self { gate, still_open: still_open.clone(), ..self }
    }

    /// Its files were in a folder that the disk's root no longer is, so it removes nothing.
    pub(crate) fn is_stale(&self) -> bool {
        self.dirs.iter().any(|(_, dir)| dir.is_stale())
    }

    /// Whether a copy of that version may still have a name in its tier.
    pub(crate) fn has_files_of(&self, version: Digest) -> bool {
        let version_of = |dir: &TierPath| Some(parse_replica_name(dir.shown().file_name()?.to_str()?)?.1);
        !matches!(self.stage, Stage::Lingering { .. })
            && self.dirs.iter().any(|(_, dir)| !dir.is_stale() && version_of(dir) == Some(version))
    }

    /// Whether a wait for it would be in vain, by what was seen after `then`.
    pub(crate) fn has_failed_since(&self, then: Instant) -> bool {
        match self.stage {
            Stage::Waiting => true,
            Stage::Failed { since } => since > then + BETWEEN_TRIES,
            Stage::Unlinking { .. } | Stage::Lingering { .. } => false,
        }
    }

    fn in_memory(&self) -> impl Iterator<Item = Leases<'_>> {
        self.dirs.iter().filter(|(tier, _)| *tier != Tier::Disk).map(|(_, it)| Leases(it))
    }

    fn end_leases(&self) -> bool {
        // With both parts in hand, the one that has the leases answers for itself, even if it has been deleted.
        let has_home = self.in_memory().count() > 1;
        self.in_memory().all(|leases| (has_home || !leases.are_held_elsewhere()) && leases.end())
    }

    /// On a thread, since freeing hundreds of gigabytes takes seconds.
    fn start_unlinking(&self) -> Stage {
        if let Some(links) = &self.links {
            for (_, dir) in &self.dirs {
                remove_link_to(dir, links);
                // An agent that had no accelerator tier made its links there.
                if dir.shown_root() != links.shown_root() {
                    remove_link_to(dir, &dir.root());
                }
            }
        }
        let linked = Arc::new(Mutex::new(self.space));
        let (dirs, left, open_files) = (self.dirs.clone(), linked.clone(), self.open_files.clone());
        let (gate, awaits_a_gate) = (self.gate.clone(), self.awaits_a_gate.clone());
        let still_open = self.still_open.clone();
        awaits_a_gate.store(
            dirs.iter().any(|(tier, dir)| *tier != Tier::Disk && super::gate::may_have_a_gate(dir)),
            SeqCst,
        );
        let thread = thread::Builder::new().name("cache-unlink".into()).spawn(move || {
            open_files.await_visitors();
            if let Some(gate) = &gate {
                let folders = || dirs.iter().filter(|it| it.0 != Tier::Disk).map(|it| &it.1);
                super::gate::see_off(gate, folders(), folders().map(|it| it.join(MODEL)))
                    .map_err(|error| Failure { error, left: *left.lock(), is_immutable: false })?;
            }
            for (tier, dir) in dirs.iter().filter(|it| it.0 != Tier::Disk) {
                still_open.look_through(*tier, &dir.join(MODEL));
            }
            awaits_a_gate.store(false, SeqCst);
            unlink(&dirs, gate.as_ref(), &left)
        });
        thread.map_or(Stage::Waiting, |thread| Stage::Unlinking { thread, linked })
    }
}

impl PendingRemoval for Removal {
    fn space(&self) -> Space {
        self.space
    }

    fn is_imminent(&self) -> bool {
        match self.stage {
            Stage::Unlinking { .. } => true,
            Stage::Lingering { since } => since.elapsed() < LINGER_TIMEOUT,
            Stage::Waiting | Stage::Failed { .. } => false,
        }
    }

    fn is_stuck(&self) -> bool {
        match self.stage {
            Stage::Failed { .. } => true,
            Stage::Waiting => !self.in_memory().any(|it| it.are_held() || it.are_held_elsewhere()),
            Stage::Unlinking { .. } | Stage::Lingering { .. } => false,
        }
    }

    fn is_immutable_for_good(&self) -> bool {
        self.is_immutable() && self.gate.as_ref().is_some_and(|it| !it.may_change_flags())
    }

    fn is_immutable(&self) -> bool {
        self.is_immutable && !matches!(self.stage, Stage::Lingering { .. })
    }

    fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Unlinking { .. }) && !self.has_warned && !self.awaits_a_gate.load(SeqCst)
    }

    fn poll(&mut self) -> bool {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Waiting) {
            Stage::Waiting if self.end_leases() => self.start_unlinking(),
            Stage::Failed { since } if since.elapsed() >= BETWEEN_TRIES => self.start_unlinking(),
            Stage::Unlinking { thread, .. } if thread.is_finished() => {
                match thread.join().expect("unlinking does not panic") {
                    Ok(()) => Stage::Lingering { since: Instant::now() },
                    Err(Failure { error, left, is_immutable }) => {
                        self.is_immutable = is_immutable;
                        if !std::mem::replace(&mut self.has_warned, true) {
                            tracing::warn!(dirs = ?self.dirs, %error, "cannot remove all of an evicted version yet");
                        }
                        self.space = self.open_files.space().map_or(self.space, |open| open + left);
                        Stage::Failed { since: Instant::now() }
                    }
                }
            }
            stage => stage,
        };
        if let Stage::Unlinking { linked, .. } = &self.stage {
            // In this order, so that a file that is opened and then unlinked is counted at least once.
            let linked = *linked.lock();
            let most = self.open_files.space().map_or(self.space, |open| linked + open);
            self.space = self.space.least(most);
        }
        if let Stage::Lingering { .. } = self.stage {
            self.space = self.open_files.space().unwrap_or(self.space);
            return self.space != Space::default();
        }
        true
    }
}

#[cfg(test)]
impl Removal {
    /// One that has freed what the test takes out of `linked`, and ends when `until` hangs up.
    pub(crate) fn by_hand(linked: Arc<Mutex<Space>>, until: std::sync::mpsc::Receiver<()>) -> Self {
        let (space, thread) = (*linked.lock(), thread::spawn(move || until.recv().or(Ok(()))));
        Self {
            stage: Stage::Unlinking { thread, linked },
            ..Self::new(Vec::new(), None, space, Arc::default())
        }
    }
}

fn unlink(dirs: &[(Tier, TierPath)], gate: Option<&Gate>, linked: &Mutex<Space>) -> Result<(), Failure> {
    let mut is_immutable = false;
    let remove = |(tier, dir): &(Tier, TierPath)| {
        [RECORD, MARKS].into_iter().for_each(|name| _ = fs::remove_file(dir.join(name)));
        crash::point("record unlinked");
        let on_freed = |bytes| {
            let mut linked = linked.lock();
            *linked = *linked - Space::only(*tier, bytes);
        };
        let clear = || gate.map_or(Ok(()), |gate| immutable::clear_all(gate, &dir.join(MODEL)));
        let remove = || remove_counting(dir, &on_freed);
        let failure = remove().or_else(|_| clear().and(remove())).err();
        is_immutable |= failure.is_some() && gate.is_some() && immutable::is_set_on_any(&dir.join(MODEL));
        super::gate::remove_mount_point(dir);
        failure
    };
    let Some(error) =
        dirs.iter().filter(|(_, dir)| !dir.is_stale()).filter_map(remove).reduce(|first, _| first)
    else {
        return Ok(());
    };
    // What stopped the removal may stop the measuring too. Then all that was not seen to go still counts.
    let left = |(tier, dir): &(Tier, TierPath)| {
        Space::only(*tier, measure_whole(dir).unwrap_or_else(|| linked.lock()[*tier]))
    };
    Err(Failure { error, left: dirs.iter().map(left).sum(), is_immutable })
}
