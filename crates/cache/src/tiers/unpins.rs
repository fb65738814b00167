//! Notes of the pins that were undone. A tier that is off may still have them, or the other side of a mount.
//! The versions that were evicted while a tier was off are noted in the same way, in a folder for that tier.
//!
//! Each is a file `DIGEST` that holds its time, in a folder that no tier's flag moves. That may hang, so nothing waits long for it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use chainload_model::{Digest, Tier};

use super::root::sync_with_those_above;

const TIMEOUT: Duration = Duration::from_secs(5);
/// Any digest can be unpinned, and no note can be dropped. So beyond this, only versions that the node knows get one.
pub(crate) const MAX_NOTES: usize = 10_000;

#[derive(Clone)]
pub(crate) struct LastingUnpins(pub Option<PathBuf>);

impl LastingUnpins {
    pub fn of_evictions_from(&self, tier: Tier) -> Self {
        Self(self.0.as_ref().map(|dir| dir.join(format!("evicted-{tier}"))))
    }

    /// All that are noted for these tiers. In doubt, there are none.
    pub fn evictions_from(&self, tiers: Vec<Tier>) -> Vec<(Tier, Digest, SystemTime)> {
        let folders =
            Vec::from_iter(tiers.into_iter().flat_map(|it| Some((it, self.of_evictions_from(it).0?))));
        let read = |(tier, dir): (Tier, PathBuf)| {
            let notes = require_own(&dir).and_then(|()| fs::read_dir(dir)).into_iter().flatten().flatten();
            notes.filter_map(move |it| {
                Some((tier, it.file_name().to_str()?.parse().ok()?, time_of(&it.path())?))
            })
        };
        self.in_time(move |_| Ok(folders.into_iter().flat_map(read).collect())).unwrap_or_default()
    }

    /// Makes the note durable, or with `None` its removal. It overrules the pins from before its time.
    pub fn record(&self, digest: Digest, unpinned_at: Option<SystemTime>) -> io::Result<()> {
        self.in_time(move |dir| {
            let note = dir.join(digest.to_string());
            if let Some(at) = unpinned_at {
                chainload_paths::make_dirs(dir).and_then(|_| require_own(dir))?;
                let mut note = File::create(note)?;
                let nanos = at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
                // A full disk may still have room for an empty file.
                _ = note.write_all(format!("{nanos}\n").as_bytes());
                note.set_modified(at).and_then(|()| note.sync_all())?;
            } else if !dir.exists() {
                return Ok(());
            } else if note.exists() {
                require_own(dir).and_then(|()| fs::remove_file(note))?;
            }
            sync_with_those_above(&File::open(dir)?, &dir.canonicalize()?)
        })
    }

    /// Fails if a note for this version would be one too many.
    pub fn check_room(&self, digest: Digest) -> io::Result<()> {
        self.in_time(move |dir| {
            let is_full = || fs::read_dir(dir).is_ok_and(|mut notes| notes.nth(MAX_NOTES - 1).is_some());
            if !dir.join(digest.to_string()).exists() && is_full() {
                return Err(io::Error::other(
                    "it has 10,000 notes; empty it, unless a tier that was used is off",
                ));
            }
            Ok(())
        })
    }

    /// When each of these was unpinned, if it was. In doubt, none was.
    pub fn times(&self, digests: Vec<Digest>) -> Vec<(Digest, SystemTime)> {
        let read = |dir: &Path| {
            require_own(dir)?;
            let time = |digest: Digest| time_of(&dir.join(digest.to_string()));
            Ok(digests.into_iter().filter_map(|digest| Some((digest, time(digest)?))).collect())
        };
        self.in_time(read).unwrap_or_default()
    }

    fn in_time<T: Default + Send + 'static>(
        &self,
        call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let Some(dir) = self.0.clone() else { return Ok(T::default()) };
        chainload_watchdog::within(TIMEOUT, move || call(&dir)).ok_or(ErrorKind::TimedOut)?
    }
}

/// A restore may have given the file a later time than it holds.
fn time_of(note: &Path) -> Option<SystemTime> {
    let nanos = fs::read_to_string(note).ok().and_then(|it| it.strip_suffix('\n')?.parse().ok());
    nanos
        .map(|it| SystemTime::UNIX_EPOCH + Duration::from_nanos(it))
        .or_else(|| note.metadata().ok()?.modified().ok())
}

/// Or another user could undo pins.
fn require_own(dir: &Path) -> io::Result<()> {
    let found = chainload_paths::resolve(dir)?.metadata()?;
    let is_own = found.uid() == rustix::process::geteuid().as_raw() && !chainload_paths::is_shared(&found);
    if is_own { Ok(()) } else { Err(io::Error::other("other users can write there")) }
}
