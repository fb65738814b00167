//! Notes of the pins that were undone while a tier that may have them was off, and no note in memory would do.
//!
//! Each is an empty file `DIGEST`, in a folder that no tier's flag moves. That may hang, so nothing waits long for it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use chainload_model::Digest;

use super::root::sync_with_those_above;

const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct LastingUnpins(pub Option<PathBuf>);

impl LastingUnpins {
    /// Makes the note durable, or with `None` its removal. It overrules the pins from before its time.
    pub fn record(&self, digest: Digest, unpinned_at: Option<SystemTime>) -> io::Result<()> {
        self.in_time(move |dir| {
            let note = dir.join(digest.to_string());
            if let Some(at) = unpinned_at {
                chainload_paths::make_dirs(dir).and_then(|_| require_own(dir))?;
                let note = File::create(note)?;
                note.set_modified(at).and_then(|()| note.sync_all())?;
            } else if !dir.exists() {
                return Ok(());
            } else if note.exists() {
                require_own(dir).and_then(|()| fs::remove_file(note))?;
            }
            sync_with_those_above(&File::open(dir)?, &dir.canonicalize()?)
        })
    }

    /// When each of these was unpinned, if it was. In doubt, none was.
    pub fn times(&self, digests: Vec<Digest>) -> Vec<(Digest, SystemTime)> {
        let read = |dir: &Path| {
            require_own(dir)?;
            let time = |digest: Digest| dir.join(digest.to_string()).metadata().ok()?.modified().ok();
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

/// Or another user could undo pins.
fn require_own(dir: &Path) -> io::Result<()> {
    let found = chainload_paths::resolve(dir)?.metadata()?;
    let is_own = found.uid() == rustix::process::geteuid().as_raw() && !chainload_paths::is_shared(&found);
    if is_own { Ok(()) } else { Err(io::Error::other("other users can write there")) }
}
