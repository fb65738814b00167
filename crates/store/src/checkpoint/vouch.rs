//! The reads behind the rule, for `publish` and for `tag`.

use std::collections::BTreeSet;

use chainload_model::{Digest, FileEntry, Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use super::{
    claim::{Claim, Ends, Need},
    rule::{Files, Verdict, judge},
    stamps::Stamps,
    walk::Walk,
};
use crate::{
    Location, Selection, Store, StoreError, VersionRecord,
    backend::{Backend, listed::ListedFile},
    is_source,
    retry::retrying,
};

/// A walk makes one request for each tensor that is larger.
const WINDOW_BYTES: u64 = 256 << 10;
const FILES_AT_ONCE: usize = 16;
/// Of faults, and of warnings.
const MAX_SHOWN: usize = 10;
const MAX_BYTES_IN_FLIGHT: u32 = 512 << 20;
/// Where `hf download --local-dir` keeps a file until it is whole.
const HUB_DOWNLOADS: &str = ".cache/huggingface/download";

impl Store {
    /// Fails if the files that `selection` took at `location` are plainly unfinished.
    pub(crate) async fn vouch_for_files(
        &self,
        files: &[FileEntry],
        location: &Location,
        selection: &Selection,
    ) -> Result<(), StoreError> {
        let mut downloads = Vec::new();
        if !is_source(&location.folder) && selection.left_out().any(|(name, _)| name == ".cache") {
            let folder = location.path_of(HUB_DOWNLOADS);
            // It is no part of the version, so it need not be readable.
            let names = match retrying(|| self.names_in(&folder)).await {
                Err(error) if error.is_permanent() => Vec::new(),
                names => names?,
            };
            let names = names.iter().filter(|name| name.ends_with(".incomplete"));
            downloads.extend(names.map(|name| format!("{HUB_DOWNLOADS}/{name}")));
        }
        let claims = self.claims(files.iter().map(|file| (file, location.path_of(&file.path)))).await?;
        self.pronounce(judge(&claims, &downloads, |path| selection.takes(path)))
    }

    /// Fails if a published version's files are gone, or are plainly unfinished.
    pub(crate) async fn vouch_for_version(
        &self,
        model: &ModelRef,
        record: &VersionRecord,
    ) -> Result<(), StoreError> {
        self.undo_deletions(model, record).await;
        if self.allows_incomplete {
            return Ok(());
        }
        let manifest = retrying(|| self.manifest(model)).await.map_err(advise)?;
        let found = self.find_files(&manifest, record).await.map_err(advise)?;
        // A version does not say what its publisher left out.
        let faults = judge(&self.claims(found.into_iter()).await?, &[], |_| false).faults;
        self.pronounce(Verdict { faults, warnings: Vec::new() })
    }

    fn pronounce(&self, Verdict { faults, warnings }: Verdict) -> Result<(), StoreError> {
        let shown = |mut all: Vec<String>| {
            let more = all.split_off(MAX_SHOWN.min(all.len())).len();
            all.extend((more > 0).then(|| format!("and {more} more")));
            all
        };
        let (faults, warnings) = (shown(faults), shown(warnings));
        let allowed = faults.iter().filter(|_| self.allows_incomplete);
        allowed.chain(&warnings).for_each(|sentence| tracing::warn!("{sentence}"));
        if faults.is_empty() || self.allows_incomplete { Ok(()) } else { Err(StoreError::Incomplete(faults)) }
    }

    /// Each file comes with the path at which to read it.
    async fn claims<'a>(
        &self,
        files: impl Iterator<Item = (&'a FileEntry, String)>,
    ) -> Result<Files<'a>, StoreError> {
        let claims = stream::iter(files).map(|(file, path)| async move {
            Ok((file.path.as_str(), (file.size, self.claim(file, &path).await?)))
        });
        claims.buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    async fn claim(&self, file: &FileEntry, path: &str) -> Result<Claim, StoreError> {
        let read = |start: u64, end: u64| retrying(move || self.read(path, start, (end - start) as u32));
        let mut ends = Ends::new(&file.path, file.size);
        loop {
            match ends.claim() {
                Ok(Claim::Silent) => break,
                Ok(claim) => return Ok(claim),
                Err(Need::Head(bytes)) => ends.head.extend(read(ends.head.len() as u64, bytes).await?),
                Err(Need::Tail(bytes)) => ends.tail = read(file.size - bytes, file.size).await?,
            }
        }
        let Some(mut walk) = Walk::of(&file.path, file.size, &ends.head) else { return Ok(Claim::Silent) };
        loop {
            if let Some(claim) = walk.advance(&read(walk.at, file.size.min(walk.at + WINDOW_BYTES)).await?) {
                return Ok(claim);
            }
        }
    }

    /// Where each file still is.
    async fn find_files<'a>(
        &self,
        manifest: &'a Manifest,
        record: &VersionRecord,
    ) -> Result<Vec<(&'a FileEntry, String)>, StoreError> {
        let stamps = &self.stamps(manifest.digest()).await;
        // Hashing one whole file takes all the bytes that may be in flight.
        let turn = &Mutex::new(());
        let looks = stream::iter(manifest.files().iter().enumerate()).map(|(at, file)| async move {
            Ok((file, self.find_file(record, manifest, at, stamps, turn).await?))
        });
        let (mut looks, mut found, mut denial) =
            (looks.buffer_unordered(files_at_once(manifest)), Vec::new(), None);
        while let Some(look) = looks.next().await {
            match look {
                // Its advice is to skip the check, so it must not hide a loss.
                Err(error @ StoreError::Denied { .. }) => _ = denial.get_or_insert(error),
                look => found.push(look?),
            }
        }
        denial.map_or(Ok(found), Err)
    }

    /// Whether some place is seen to have the version's file number `at`, as it was published.
    pub(crate) async fn has_unchanged(&self, model: &ModelRef, record: &VersionRecord, at: usize) -> bool {
        let Ok(manifest) = retrying(|| self.manifest(model)).await else { return false };
        self.find_file(record, &manifest, at, &self.stamps(model.digest).await, &Mutex::new(())).await.is_ok()
    }

    /// Those of the files, by their `numbers`, that are in that place with other bytes. Only one that has lost its stamp is read.
    pub(crate) async fn changed_among(
        &self,
        model: &ModelRef,
        place: &Location,
        numbers: &[usize],
    ) -> Result<BTreeSet<usize>, StoreError> {
        let (manifest, stamps) =
            (&retrying(|| self.manifest(model)).await?, &self.stamps(model.digest).await);
        let (record, turn) =
            (&VersionRecord { location: place.clone(), ..Default::default() }, &Mutex::new(()));
        let there = &self.files_at(&format!("{}/", place.folder)).await?;
        let looks = stream::iter(numbers).map(|&at| async move {
            let FileEntry { path, size } = &manifest.files()[at];
            let path = place.path_of(path);
            let is_changed = match there.get(&path) {
                None => false,
                Some(found) if found.size != *size => true,
                _ if self.stamp_of(&path).await.is_some_and(|it| stamps.contains(&it)) => false,
                _ => match self.find_file(record, manifest, at, stamps, turn).await {
                    // Another run may have deleted it meanwhile.
                    Err(StoreError::Incomplete(_)) => !self.files_at(&path).await?.is_empty(),
                    found => found.map(|_| false)?,
                },
            };
            Ok(is_changed.then_some(at))
        });
        looks.buffer_unordered(files_at_once(manifest)).try_filter_map(async |it| Ok(it)).try_collect().await
    }

    /// The first place that has file number `at`. Its last chunk is always read, and all of it unless it has its stamp.
    async fn find_file(
        &self,
        record: &VersionRecord,
        manifest: &Manifest,
        at: usize,
        stamps: &Stamps,
        turn: &Mutex<()>,
    ) -> Result<String, StoreError> {
        use StoreError::{Incomplete, Invalid, Missing, NotAtSource, Shrunk};
        let (file, chunks) =
            (&manifest.files()[at], || manifest.chunks_of_file(at).map(|id| manifest.chunk(id)));
        // Loads never read an empty file.
        let Some(last) = chunks().next_back() else { return Ok(String::new()) };
        let (mut loss, mut doubt) = (None, None::<StoreError>);
        for path in record.places().map(|place| place.path_of(&file.path)) {
            let is_local = matches!(&*self.backend, Backend::Directory(_)) && !is_source(&path);
            let is_same = async {
                if Digest::of(&retrying(|| self.read(&path, last.offset, last.len)).await?) != last.hash {
                    return Ok(false);
                }
                // A source's path names its content.
                if last.offset == 0
                    || is_source(&path)
                    || self.stamp_of(&path).await.is_some_and(|it| stamps.contains(&it))
                {
                    return Ok(true);
                }
                let _turn = turn.lock().await;
                tracing::info!("hashing {path}, which may have been written since it was published");
                let whole = [ListedFile {
                    path: path.clone(),
                    target: None,
                    size: file.size,
                    stamp: String::new(),
                    inode: 0,
                }];
                let hashes = Box::pin(self.hash_files(&whole, manifest.chunk_bytes(), |_, _| {})).await?;
                Ok(chunks().map(|it| it.hash).eq(hashes))
            };
            let lost = match is_same.await {
                Ok(true) => return Ok(path),
                Ok(false) => format!("{path} has changed since it was published"),
                Err(error @ (Missing(_) | Shrunk(_) | NotAtSource(_))) => error.to_string(),
                // A broken link.
                Err(Invalid(cause)) if is_local => cause,
                Err(error) => {
                    doubt = doubt.filter(|it| !it.is_permanent()).or(Some(error));
                    continue;
                }
            };
            loss.get_or_insert(Incomplete(vec![lost]));
        }
        // A place that we could not read may have it.
        Err(doubt.or(loss).expect("a record names a place"))
    }
}

fn files_at_once(manifest: &Manifest) -> usize {
    FILES_AT_ONCE.min((MAX_BYTES_IN_FLIGHT / manifest.chunk_bytes()) as usize)
}

/// A bucket may deny what it lacks, so a denied file may as well be gone.
fn advise(mut error: StoreError) -> StoreError {
    if let StoreError::Denied { cause, .. } = &mut error {
        *cause += "; it may be gone, and `tag --allow-incomplete` skips this check";
    }
    error
}
