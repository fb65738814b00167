//! Carries out a [`Rise`]. Each file is in one copy or the other at every moment, and after a crash part-way the next
//! agent moves them back.

use std::{
    io,
    sync::{atomic::AtomicBool, mpsc},
    thread,
};

use crate::{
    Tier::{Accel, Ram},
    ledger::{backend::StoredReplica, rise::Rise},
    load::restore::{Copier, Pace},
    tiers::{
        files::remove_in_tier,
        replica::{RISING, Replica},
    },
};

impl Copier {
    /// It goes on if its load is cancelled, so that the part ends up in one copy.
    pub fn start_rise(&self, rise: Rise<Replica>) {
        let (copier, (hand_over, handed)) = (self.clone(), mpsc::channel::<Rise<Replica>>());
        let work = move || {
            let Ok(rise) = handed.recv() else { return };
            let model = rise.source.0.model().short();
            match copier.rise(&rise) {
                Ok(_) if rise.target.0.layout.home == Ram => tracing::info!(%model, "joined two copies"),
                Ok(_) => tracing::info!(%model, "moved to the accelerator"),
                Err(error) => tracing::warn!(%model, %error, "cannot move to the accelerator"),
            }
            copier.ledger.lock().end_rise(rise);
        };
        match thread::Builder::new().name("cache-rise".into()).spawn(work) {
            Ok(_) => _ = hand_over.send(rise),
            Err(error) => {
                tracing::warn!(%error, "cannot start a move to the accelerator");
                let mut ledger = self.ledger.lock();
                ledger.undo_rise(&rise.source.0, &rise.files);
                ledger.end_rise(rise);
            }
        }
    }

    fn rise(&self, Rise { source, target, files }: &Rise<Replica>) -> io::Result<u64> {
        let (turn, mut moved) = (source.0.checking.lock(), 0);
        let outcome = target.0.create().and_then(|()| {
            files.iter().try_for_each(|&file| target.0.take_file(&source.0, file).map(|()| moved += 1))
        });
        self.ledger.lock().undo_rise(&source.0, &files[moved..]);
        drop(turn);
        let copied = outcome.and_then(|()| self.restore(target, Pace::Urgent, &AtomicBool::new(false)));
        let copied = copied.inspect_err(|_| self.move_back(&source.0, &target.0, &files[..moved]));
        if source.0.is_complete() || target.is_complete() || !target.part().is_whole() {
            _ = remove_in_tier(&target.0.home().join(RISING));
        }
        copied
    }

    /// Or they would go with a target that has run out of space.
    fn move_back(&self, source: &Replica, target: &Replica, files: &[usize]) {
        let _turn = source.checking.lock();
        let back = Vec::from_iter(
            files.iter().copied().filter(|&it| target.holds_file(it) && source.take_file(target, it).is_ok()),
        );
        back.iter().for_each(|&file| target.set_file_held(file, false));
        self.ledger.lock().undo_rise(source, &back);
    }
}

/// At start. Until one copy has all of their files in the accelerator, neither has room to be finished.
/// They go back if that makes the old one whole, since the new one may yet run out of space.
pub(crate) fn resume_rises(replicas: &[Replica]) {
    let unfinished_in = |home| replicas.iter().filter(move |it| it.layout.home == home && !it.is_complete());
    for source in unfinished_in(Ram).filter(|it| !it.is_leased()) {
        let Some(target) = unfinished_in(Accel)
            .find(|it| it.model().digest == source.model().digest && it.home().join(RISING).exists())
        else {
            continue;
        };
        let files = || source.layout.files();
        let is_in_accel = |file: usize| source.layout.tier_of(file) == Accel;
        let goes_back = !target.is_leased()
            && files().all(|it| source.holds_file(it) || is_in_accel(it) && target.holds_file(it));
        let (from, to) = if goes_back { (target, source) } else { (source, target) };
        let is_left = |&file: &usize| is_in_accel(file) && from.holds_file(file) && !to.holds_file(file);
        for file in files().filter(is_left) {
            match to.take_file(from, file) {
                Ok(()) => from.set_file_held(file, false),
                Err(error) => {
                    tracing::warn!(dir = ?from.home(), %error, "cannot move a file to the other copy")
                }
            }
        }
        _ = remove_in_tier(&target.home().join(RISING));
    }
}
