//! Carries out a [`Rise`]. Each file is in one copy or the other at every moment, so a crash part-way loses none.

use std::{io, sync::atomic::AtomicBool, thread};

use crate::{
    ledger::rise::Rise,
    load::restore::{Copier, Pace},
    tiers::replica::Replica,
};

impl Copier {
    /// It goes on if its load is cancelled, so that the version ends up whole.
    pub fn start_rise(&self, rise: Rise<Replica>) {
        let (copier, source, files) = (self.clone(), rise.source.clone(), rise.files.clone());
        let work = move || {
            let model = rise.source.0.model().short();
            match copier.rise(rise) {
                Ok(_) => tracing::info!(%model, "moved to the accelerator"),
                Err(error) => tracing::warn!(%model, %error, "cannot move to the accelerator"),
            }
            copier.ledger.lock().refresh();
        };
        if let Err(error) = thread::Builder::new().name("cache-rise".into()).spawn(work) {
            tracing::warn!(%error, "cannot start a move to the accelerator");
            self.ledger.lock().undo_rise(&source.0, &files);
        }
    }

    fn rise(&self, Rise { source, target, files }: Rise<Replica>) -> io::Result<u64> {
        let (turn, mut moved) = (source.0.checking.lock(), 0);
        let outcome = target.0.create().and_then(|()| {
            files.iter().try_for_each(|&file| target.0.take_file(&source.0, file).map(|()| moved += 1))
        });
        self.ledger.lock().undo_rise(&source.0, &files[moved..]);
        drop(turn);
        outcome.and_then(|()| self.restore(&target, Pace::Urgent, &AtomicBool::new(false)))
    }
}
