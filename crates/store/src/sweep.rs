//! How `gc` and a publisher keep out of each other's way, in a store that has no locks.
//!
//! `gc` first writes a *sweep*, which names all that it may delete. Only then does it look at what must be kept. A publisher
//! first writes its record, and only then looks at the sweeps. So one of the two sees the other, and gives way.
//!
//! `sweeps/SECONDS-RANDOM` has eight bytes of each path's hash, and `sweeps/SECONDS-RANDOM.done` ends it.

use std::{
    collections::{BTreeSet, HashSet},
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

use crate::{
    Store, StoreError,
    backend::{Backend, OWN_FOLDER, replace},
    blocking,
    retry::retrying,
};

/// Publishers take an older sweep for that of a `gc` that died. `gc` stops at half of this, so their clocks may differ.
const LIFE_SECONDS: u64 = 3600;
const BETWEEN_RENEWALS: Duration = Duration::from_secs(600);
/// Longer than any `publish` takes.
const KEPT_SECONDS: u64 = 7 * 24 * 3600;
const MAX_BYTES: usize = 1 << 30;

/// `gc`'s side.
pub struct Sweep<'a> {
    store: &'a Store,
    marks: Vec<u8>,
    name: Mutex<String>,
}

/// A publisher's side.
pub struct Lookout<'a> {
    store: &'a Store,
    /// The sweeps that had ended before it began.
    past: BTreeSet<String>,
}

impl<'a> Sweep<'a> {
    /// `work` may change these paths, each after [`Self::check`].
    pub async fn around<T>(
        store: &'a Store,
        paths: &BTreeSet<String>,
        work: impl AsyncFnOnce(&Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let sweep = Self { store, marks: paths.iter().flat_map(mark).collect(), name: Mutex::default() };
        sweep.renew().await?;
        let renewals = async {
            loop {
                tokio::time::sleep(BETWEEN_RENEWALS).await;
                sweep.check()?;
                sweep.end(sweep.renew().await?).await?;
            }
        };
        let outcome = tokio::select! { outcome = work(&sweep) => outcome, failure = renewals => failure };
        let name = sweep.name.lock().clone();
        sweep.end(name).await?;
        for old in names(store).await?.iter().filter(|it| age(it) > KEPT_SECONDS) {
            _ = store.delete(&path(old)).await;
        }
        outcome
    }

    pub fn check(&self) -> Result<(), StoreError> {
        let name = self.name.lock();
        if age(&name) < LIFE_SECONDS / 2 {
            return Ok(());
        }
        Err(StoreError::Unavailable {
            path: path(&name),
            cause: "gc was held up too long; run it again".into(),
        })
    }

    /// Gives the name that it had.
    async fn renew(&self) -> Result<String, StoreError> {
        let name = format!("{}-{:016x}", unix_seconds(), fastrand::u64(..));
        self.post(&name, self.marks.clone()).await?;
        Ok(std::mem::replace(&mut self.name.lock(), name))
    }

    async fn end(&self, name: String) -> Result<(), StoreError> {
        self.post(&(name + ".done"), "\n".into()).await
    }

    /// Every publisher must be able to read it, whatever our umask.
    async fn post(&self, name: &str, bytes: Vec<u8>) -> Result<(), StoreError> {
        let path = path(name);
        let Backend::Directory(directory) = &*self.store.backend else {
            return self.store.write(&path, bytes).await;
        };
        let place = directory.root().join(&path);
        let written = blocking(move || replace::announce(&place, &bytes.into())).await;
        written.map_err(|it| StoreError::from_io(&path, it))?;
        self.store.sync(&path).await
    }
}

impl<'a> Lookout<'a> {
    /// Due before anything that will be relied on is looked at.
    pub async fn post(store: &'a Store) -> Result<Self, StoreError> {
        let names = names(store).await?;
        let has_ended = |name: &&String| age(name) >= LIFE_SECONDS || names.contains(&format!("{name}.done"));
        Ok(Self { store, past: names.iter().filter(has_ended).cloned().collect() })
    }

    /// Runs `write`, and fails if `gc` may have changed any of `paths` since the lookout was posted, or still may.
    pub async fn around<T>(
        &self,
        paths: &[String],
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        self.check(paths).await?;
        let written = write.await?;
        self.check(paths).await.map(|()| written)
    }

    pub async fn check(&self, paths: &[String]) -> Result<(), StoreError> {
        for name in names(self.store).await? {
            if self.past.contains(&name) || name.contains(['.', '#']) {
                continue;
            }
            let sweep = path(&name);
            let marks = retrying(|| self.store.read_whole(&sweep, MAX_BYTES)).await?;
            let marks: HashSet<_> = marks.as_chunks().0.iter().collect();
            if let Some(path) = paths.iter().find(|it| marks.contains(&mark(it))) {
                let cause = "`chainload gc` is deleting it; try again once that has ended, \
                             or an hour after it was killed";
                return Err(StoreError::Unavailable { path: path.clone(), cause: cause.into() });
            }
        }
        Ok(())
    }
}

pub fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

async fn names(store: &Store) -> Result<BTreeSet<String>, StoreError> {
    let folder = path("");
    Ok(retrying(|| store.names_in(&folder)).await?.into_iter().filter(|it| began(it).is_some()).collect())
}

fn began(name: &str) -> Option<u64> {
    name.split_once('-')?.0.parse().ok()
}

fn age(name: &str) -> u64 {
    unix_seconds().saturating_sub(began(name).unwrap_or(0))
}

fn mark(path: impl AsRef<[u8]>) -> [u8; 8] {
    *blake3::hash(path.as_ref()).as_bytes().first_chunk().expect("a hash is longer")
}

fn path(name: &str) -> String {
    format!("{OWN_FOLDER}/sweeps/{name}")
}
