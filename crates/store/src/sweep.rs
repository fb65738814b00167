//! How `gc` and a publisher keep out of each other's way, in a store that has no locks.
//!
//! `gc` first writes a *sweep*, which names all that it may delete. Only then does it look at what must be kept. A publisher
//! first writes its record, and only then looks at the sweeps. So one of the two sees the other, and gives way.
//!
//! `sweeps/SECONDS-RANDOM` has eight bytes of each path's hash, and `sweeps/SECONDS-RANDOM.done` ends it. An empty sweep, which is all
//! that a full store has room for, names every path. One that is out of inodes has room for none, so two empty files are kept ready.

use std::{
    collections::{BTreeSet, HashSet},
    io::{self, ErrorKind},
    time::{Duration, SystemTime},
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::{
    Store, StoreError,
    backend::{Backend, replace},
    blocking,
    gc::Clock,
    layout::{OWN_FOLDER, upload_began},
    retry::retrying,
};

/// Publishers take an older sweep for that of a `gc` that died. `gc` stops at half of this, so their clocks may differ.
/// A request may be later still, so a sweep that nobody has ended bars the uploads that it names for good.
pub const LIFE_SECONDS: u64 = 3600;
const BETWEEN_RENEWALS: Duration = Duration::from_secs(600);
/// Longer than any `publish` takes.
const KEPT_SECONDS: u64 = 7 * 24 * 3600;
const MAX_BYTES: usize = 1 << 30;
const DELETIONS_AT_ONCE: usize = 32;
/// For a sweep's end, and for its beginning. No release takes these names for those of sweeps.
const SPARES: [&str; 2] = [".spare-end", ".spare"];

/// `gc`'s side.
pub struct Sweep<'a> {
    store: &'a Store,
    /// A sweep that is dated too late only holds up publishers for longer.
    clock: Clock,
    paths: BTreeSet<String>,
    name: Mutex<String>,
    /// The announced path of each request that has had no clear answer, and so may yet land.
    unsettled: Mutex<Vec<String>>,
}

/// A publisher's side.
pub struct Lookout<'a> {
    store: &'a Store,
    /// The sweeps that had ended before it began.
    past: BTreeSet<String>,
    /// Those that were too old to count by then.
    lapsed: BTreeSet<String>,
}

impl<'a> Sweep<'a> {
    /// `work` may [delete](Self::delete) these paths.
    pub async fn around<T>(
        store: &'a Store,
        clock: Clock,
        paths: BTreeSet<String>,
        work: impl AsyncFnOnce(&Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let (name, unsettled) = Default::default();
        let sweep = Self { store, clock, paths, name, unsettled };
        sweep.renew(&sweep.paths).await?;
        let renewals = async {
            loop {
                tokio::time::sleep(BETWEEN_RENEWALS).await;
                sweep.check()?;
                sweep.end(sweep.renew(&sweep.paths).await?).await?;
            }
        };
        let outcome = tokio::select! { outcome = work(&sweep) => outcome, failure = renewals => failure };
        let name = sweep.name.lock().clone();
        let unsettled = BTreeSet::from_iter(sweep.unsettled.lock().drain(..));
        if !unsettled.is_empty() {
            tracing::warn!("a deletion may yet land, so what it names cannot be published for an hour");
            sweep.renew(&unsettled).await?;
        }
        sweep.end(name).await?;
        let names = names(store).await?;
        let has_ended = |name: &str| name.contains(['.', '#']) || names.contains(&format!("{name}.done"));
        for old in names.iter().filter(|it| age(it, clock.earliest()) > KEPT_SECONDS && has_ended(it)) {
            _ = store.delete_once(&path(old)).await;
        }
        outcome
    }

    /// For a later run. Without it, that only fails if it finds no inode.
    pub async fn keep_spare(store: &Store) {
        let Backend::Directory(directory) = &*store.backend else { return };
        for spare in SPARES.map(|it| directory.root().join(path(it))) {
            blocking(move || spare.exists() || replace::announce(&spare, &Vec::new().into()).is_ok()).await;
        }
    }

    pub fn has(&self, path: &str) -> bool {
        self.paths.contains(path)
    }

    /// One attempt. `announced` is the path that stands for the one that goes.
    pub async fn delete<T>(
        &self,
        announced: &str,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        assert!(self.has(announced), "publishers have not been told of {announced}");
        self.check()?;
        self.unsettled.lock().push(announced.into());
        let outcome = request.await;
        if outcome.as_ref().err().is_none_or(StoreError::is_permanent) {
            let mut unsettled = self.unsettled.lock();
            let at = unsettled.iter().position(|it| it == announced).expect("it was added");
            unsettled.swap_remove(at);
        }
        outcome
    }

    pub async fn delete_all(
        &self,
        paths: impl Iterator<Item = &String>,
        announced: &str,
    ) -> Result<(), StoreError> {
        let deletions =
            stream::iter(paths).map(|path| retrying(|| self.delete(announced, self.store.delete_once(path))));
        deletions.buffer_unordered(DELETIONS_AT_ONCE).try_collect().await
    }

    pub fn check(&self) -> Result<(), StoreError> {
        let name = self.name.lock();
        if age(&name, self.clock.latest()) < LIFE_SECONDS / 2 {
            return Ok(());
        }
        Err(StoreError::Unavailable {
            path: path(&name),
            cause: "gc was held up too long; run it again".into(),
        })
    }

    /// Gives the name that it had.
    async fn renew(&self, paths: &BTreeSet<String>) -> Result<String, StoreError> {
        let name = format!("{}-{:016x}", self.clock.latest(), fastrand::u64(..));
        self.post(
            &name,
            BTreeSet::from_iter(paths.iter().flat_map(|it| marks_of(it))).into_iter().flatten().collect(),
        )
        .await?;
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
        let (place, is_end) = (directory.root().join(&path), name.ends_with(".done"));
        let [for_end, for_start] = SPARES.map(|it| directory.root().join(self::path(it)));
        let written = blocking(move || {
            let whole = replace::announce(&place, &bytes.into());
            let empty = if_full(whole, |_| replace::announce(&place, &Vec::new().into()));
            if_full(empty, |full| {
                // A sweep that cannot be ended would hold up every publisher for an hour.
                let spare = if is_end { &for_end } else { &for_start };
                for_end.metadata().and_then(|_| std::fs::rename(spare, &place)).or(Err(full))
            })
        });
        written.await.map_err(|it| StoreError::from_io(&path, it))?;
        self.store.sync(&path).await
    }
}

impl<'a> Lookout<'a> {
    /// Due before anything that will be relied on is looked at.
    pub async fn post(store: &'a Store) -> Result<Self, StoreError> {
        let names = names(store).await?;
        let past = names.iter().filter(|it| names.contains(&format!("{it}.done"))).cloned().collect();
        Ok(Self {
            store,
            past,
            lapsed: names.into_iter().filter(|it| age(it, unix_seconds()) >= LIFE_SECONDS).collect(),
        })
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
        self.objection(paths).await?.map_or(Ok(()), Err)
    }

    pub async fn objection(&self, paths: &[String]) -> Result<Option<StoreError>, StoreError> {
        for name in names(self.store).await? {
            let has_lapsed = self.lapsed.contains(&name);
            let is_at_risk =
                |it: &&String| !has_lapsed || upload_began(it).is_some_and(|it| Some(it) <= began(&name));
            let mut paths = paths.iter().filter(is_at_risk).peekable();
            if self.past.contains(&name) || name.contains(['.', '#']) || paths.peek().is_none() {
                continue;
            }
            let sweep = path(&name);
            let marks = retrying(|| self.store.read_whole(&sweep, MAX_BYTES)).await?;
            let marks: HashSet<_> = marks.as_chunks().0.iter().collect();
            if let Some(path) =
                paths.find(|it| marks.is_empty() || marks_of(it).iter().any(|it| marks.contains(it)))
            {
                if has_lapsed {
                    return Ok(Some(doomed_upload(path)));
                }
                let cause = "`chainload gc` is deleting it; try again once that has ended, \
                             or an hour after it was killed";
                return Ok(Some(StoreError::Unavailable { path: path.clone(), cause: cause.into() }));
            }
        }
        Ok(None)
    }
}

fn if_full(outcome: io::Result<()>, then: impl FnOnce(io::Error) -> io::Result<()>) -> io::Result<()> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            then(error)
        }
        outcome => outcome,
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

fn age(name: &str, now: u64) -> u64 {
    now.saturating_sub(began(name).unwrap_or(0))
}

/// The second is for a store that ignores letter case.
fn marks_of(path: &str) -> [[u8; 8]; 2] {
    [path, &path.to_lowercase()]
        .map(|it| *blake3::hash(it.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}

fn path(name: &str) -> String {
    format!("{OWN_FOLDER}/sweeps/{name}")
}

pub fn doomed_upload(path: &str) -> StoreError {
    StoreError::Invalid(format!("{path} is an upload that gc has begun to free; publish a copy of it"))
}
