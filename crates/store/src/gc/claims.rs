//! Which files of the going versions nobody else needs.
//!
//! One file may have many paths, by links, mounts or letter case. So a file whose bytes a staying version may have too,
//! its *twin*, goes only once that one has been seen to be another file.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
    sync::Arc,
};

use chainload_model::{Chunk, Digest, Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};

use super::sight::Identity;
use crate::{
    Location, PublishedVersion, Store, StoreError,
    backend::{Backend, ListedFile, OWN_FOLDER},
    inventory::Entries,
    is_source,
    retry::retrying,
};

const LOOKS_AT_ONCE: usize = 32;

pub struct Claims<'a> {
    store: &'a Store,
    /// What each manifest says, which never changes.
    contents: HashMap<Digest, Arc<[File]>>,
    /// Whether a twin's copy ends as it should, by its path, its content and its last chunk's hash.
    soundness: HashMap<(String, String, Digest), bool>,
    /// The same for all of its bytes, and the hash of all its chunks.
    wholeness: HashMap<(String, String, Digest), bool>,
    /// Why each of these versions' source does not say whether it still has their files. It is asked once in a run.
    unheard: HashMap<ModelRef, String>,
}

/// Why each of these going versions cannot be shown to have its files to itself.
pub type Doubts = BTreeMap<ModelRef, String>;

#[derive(Clone)]
struct File {
    name: String,
    size: u64,
    chunk_bytes: u32,
    /// Of its chunks' hashes.
    hash: Digest,
    last_chunk: Option<Chunk>,
}

/// A staying version's file, which may have the bytes of some going ones.
struct Twin<'a> {
    model: &'a ModelRef,
    is_retired: bool,
    paths: BTreeSet<String>,
    file: File,
    last_chunk: Chunk,
    going: Vec<&'a String>,
}

impl<'a> Claims<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self {
            store,
            contents: HashMap::new(),
            soundness: HashMap::new(),
            wholeness: HashMap::new(),
            unheard: HashMap::new(),
        }
    }

    /// The versions that are not `going` stay, and those that are not `kept` either stay retired.
    pub async fn unclaimed(
        &mut self,
        versions: &[PublishedVersion],
        entries: &BTreeMap<ModelRef, Entries>,
        going: &BTreeSet<ModelRef>,
        kept: &BTreeSet<&ModelRef>,
    ) -> Result<(BTreeSet<String>, Doubts), StoreError> {
        let mut owners = BTreeMap::<String, Vec<&ModelRef>>::new();
        let mut by_content = HashMap::<u64, HashMap<u32, HashMap<Digest, Vec<String>>>>::new();
        for PublishedVersion { model, record, .. } in versions.iter().filter(|it| going.contains(&it.model)) {
            for file in self.files_of(model).await?.iter().flat_map(|it| it.iter()) {
                for path in record.places().filter_map(|place| own_path(place, &file.name)) {
                    owners.entry(path.clone()).or_default().push(model);
                    let alike = by_content.entry(file.size).or_default().entry(file.chunk_bytes).or_default();
                    alike.entry(file.hash).or_default().push(path);
                }
            }
        }
        let (mut paths, mut twins) = (BTreeSet::from_iter(owners.keys().cloned()), Vec::new());
        for (model, entries) in entries.iter().filter(|it| !going.contains(it.0) && !owners.is_empty()) {
            let is_retired = !kept.contains(model);
            let places = self.places_of(model, entries, is_retired).await?;
            let files = match self.files_of(model).await {
                Ok(Some(files)) => files,
                Err(error) if entries.record.is_some() || !error.is_permanent() => return Err(error),
                Ok(None) if !is_retired => return Err(unknowable(model, "its manifest")),
                Ok(None) if entries.record.is_some() => {
                    paths.retain(|path| !places.iter().any(|it| may_lie_at(it, path)));
                    continue;
                }
                // It was never published.
                _ => continue,
            };
            for file in files.iter() {
                let own = BTreeSet::from_iter(places.iter().map(|place| place.path_of(&file.name)));
                own.iter().for_each(|it| _ = paths.remove(it));
                let mut going = Vec::new();
                // Loads never read an empty file.
                for (chunk_bytes, alike) in
                    by_content.get(&file.size).filter(|_| file.size > 0).into_iter().flatten()
                {
                    match *chunk_bytes == file.chunk_bytes {
                        true => going.extend(alike.get(&file.hash).into_iter().flatten()),
                        false => going.extend(alike.values().flatten()),
                    }
                }
                let last_chunk = file.last_chunk.filter(|_| !going.is_empty());
                twins.extend(last_chunk.map(|last_chunk| Twin {
                    model,
                    is_retired,
                    paths: own,
                    file: file.clone(),
                    last_chunk,
                    going,
                }));
            }
        }
        let mut doubts = self.tell_apart(twins, &mut paths).await?;
        doubts.extend(self.in_other_stores(&paths).await?);
        let doubts = doubts.iter().filter(|it| paths.contains(it.0));
        let doubts =
            doubts.flat_map(|(path, cause)| owners[path].iter().map(|&it| (it.clone(), cause.clone())));
        let doubts = doubts.collect();
        Ok((paths, doubts))
    }

    /// Takes those out of `paths` that a twin needs. Gives those of which that cannot be told, and why.
    async fn tell_apart(
        &mut self,
        mut twins: Vec<Twin<'_>>,
        paths: &mut BTreeSet<String>,
    ) -> Result<BTreeMap<String, String>, StoreError> {
        twins.retain(|twin| twin.going.iter().any(|&it| paths.contains(it)));
        let all =
            BTreeSet::from_iter(twins.iter().flat_map(|it| it.paths.iter().chain(it.going.iter().copied())));
        let looks = stream::iter(all).map(async |path| self.store.identify(path).await.map(|it| (path, it)));
        let seen: HashMap<_, _> = looks.buffer_unordered(LOOKS_AT_ONCE).try_collect().await?;
        let mut doubts = BTreeMap::new();
        // A save may leave a file's end as it was. So of the kept copies of the same bytes, one must be whole.
        let mut safe = BTreeSet::new();
        for Twin { model, paths: theirs, file, last_chunk, .. } in twins.iter().filter(|it| !it.is_retired) {
            for path in theirs {
                if !safe.contains(&file.hash)
                    && self.is_sound(model, path, &seen[path], *last_chunk).await?
                    && (last_chunk.offset == 0 || self.is_whole(path, &seen[path], file).await?)
                {
                    safe.insert(file.hash);
                }
            }
        }
        for Twin { model, is_retired, paths: theirs, file, last_chunk, going } in &twins {
            let unknown = theirs.iter().find(|it| matches!(seen[it], Identity::Unknown));
            let is_found = theirs.iter().any(|it| seen[it].is_found());
            // If theirs is gone or has been saved over, ours is the last copy of those bytes.
            let mut is_last = !is_retired;
            for path in theirs.iter().filter(|_| safe.contains(&file.hash)) {
                is_last = is_last && !self.is_sound(model, path, &seen[path], *last_chunk).await?;
            }
            // A source need not be heard about bytes of which a kept version has a whole copy.
            is_last &= !(self.unheard.contains_key(model) && safe.contains(&file.hash));
            for &ours in going.iter().filter(|it| !matches!(seen[*it], Identity::Absent)) {
                let may_be_ours =
                    |it: &String| it.to_lowercase() == ours.to_lowercase() || seen[it].may_be(&seen[ours]);
                match unknown {
                    Some(path) if !is_found => {
                        let cause = format!(
                            "{} has {path}, which cannot be followed from here, and may be {ours}",
                            model.short()
                        );
                        doubts.insert(ours.clone(), cause);
                    }
                    None if !is_last && !theirs.iter().any(may_be_ours) => {}
                    None if self.unheard.contains_key(model) && !theirs.iter().any(may_be_ours) => {
                        let cause = format!(
                            "{ours} may be the last copy of a file of {}, whose source cannot be read: {}",
                            model.short(),
                            self.unheard[model]
                        );
                        doubts.insert(ours.clone(), cause);
                    }
                    _ => _ = paths.remove(ours),
                }
            }
        }
        Ok(doubts)
    }

    /// Goes by the last chunk, as `tag` does. A source's files cannot change, but they can go.
    async fn is_sound(
        &mut self,
        model: &ModelRef,
        path: &str,
        seen: &Identity,
        last: Chunk,
    ) -> Result<bool, StoreError> {
        use StoreError::{Missing, NotAtSource, Shrunk};
        let Some(content) = seen.content() else { return Ok(false) };
        let key = (path.to_owned(), content, last.hash);
        let is_unheard = is_source(path) && self.unheard.contains_key(model);
        if let Some(known) = self.soundness.get(&key).copied().or(is_unheard.then_some(false)) {
            return Ok(known);
        }
        let is_sound = match retrying(|| self.store.read(path, last.offset, last.len)).await {
            Err(error) if is_source(path) && !matches!(error, Missing(_) | Shrunk(_) | NotAtSource(_)) => {
                self.unheard.insert(model.clone(), error.to_string());
                return Ok(false);
            }
            Err(error) if !error.is_permanent() => return Err(error),
            bytes => bytes.is_ok_and(|it| Digest::of(&it) == last.hash),
        };
        self.soundness.insert(key, is_sound);
        Ok(is_sound)
    }

    async fn is_whole(&mut self, path: &str, seen: &Identity, file: &File) -> Result<bool, StoreError> {
        let key = (path.to_owned(), seen.content().unwrap_or_default(), file.hash);
        if let Some(known) = is_source(path).then_some(true).or(self.wholeness.get(&key).copied()) {
            return Ok(known);
        }
        let listed =
            ListedFile { path: path.into(), target: None, size: file.size, stamp: String::new(), inode: 0 };
        let is_whole = match self.store.hash_files(&[listed], file.chunk_bytes, |_, _| {}).await {
            Err(error) if !error.is_permanent() => return Err(error),
            hashes => hashes.is_ok_and(|it| hash_of_all(it.into_iter()) == file.hash),
        };
        self.wholeness.insert(key, is_whole);
        Ok(is_whole)
    }

    /// Another store's records and fleet are beyond a survey, and its publishers read no sweep of ours.
    async fn in_other_stores(
        &self,
        paths: &BTreeSet<String>,
    ) -> Result<BTreeMap<String, String>, StoreError> {
        let above =
            |path: &'_ String| Vec::from_iter(path.match_indices('/').map(|it| path[..it.0].to_owned()));
        let look = async |folder: String| {
            let manifests = format!("{folder}/{OWN_FOLDER}/manifests");
            match retrying(|| self.store.names_in(&manifests)).await {
                Err(StoreError::Missing(_)) => Ok(None),
                names => names.map(|it| (!it.is_empty()).then_some(folder)),
            }
        };
        let looks = stream::iter(BTreeSet::from_iter(paths.iter().flat_map(above))).map(look);
        let inner: BTreeSet<_> = looks.buffer_unordered(LOOKS_AT_ONCE).try_collect().await?;
        let outer = match &*self.store.backend {
            _ if paths.is_empty() => None,
            Backend::Directory(directory) => outer_store(directory.root()),
            Backend::Remote(remote) => retrying(|| remote.outer_store()).await?,
        };
        let doubt = |path: &String| {
            let other = outer
                .clone()
                .or_else(|| above(path).into_iter().find(|it| inner.contains(&Some(it.clone()))))?;
            let cause = format!(
                "its files lie in the store {other} too, which may need them; use only one store, or leave out --delete-files"
            );
            Some((path.clone(), cause))
        };
        Ok(paths.iter().filter_map(doubt).collect())
    }

    /// With those that only a note names.
    async fn places_of(
        &self,
        model: &ModelRef,
        entries: &Entries,
        is_retired: bool,
    ) -> Result<Vec<Location>, StoreError> {
        let mut places = Vec::from_iter(entries.record.iter().flat_map(|it| it.places()).cloned());
        let named = BTreeSet::from_iter(places.iter().map(|it| it.note(model).0));
        for note in entries.notes.difference(&named) {
            match retrying(|| self.store.read_note(note)).await? {
                None if !is_retired => return Err(unknowable(model, note)),
                place => places.extend(place),
            }
        }
        Ok(places)
    }

    /// `None` if its manifest is lost.
    async fn files_of(&mut self, model: &ModelRef) -> Result<Option<Arc<[File]>>, StoreError> {
        if !self.contents.contains_key(&model.digest)
            && let Some(manifest) = self.store.manifest_unless_lost(model).await?
        {
            let files = manifest.files().iter().enumerate().map(|(at, file)| {
                let hash = hash_of_all(manifest.chunks_of_file(at).map(|id| manifest.chunk(id).hash));
                let (name, chunk_bytes) = (file.path.clone(), manifest.chunk_bytes());
                let last_chunk = manifest.chunks_of_file(at).next_back().map(|id| manifest.chunk(id));
                File { name, size: file.size, chunk_bytes, hash, last_chunk }
            });
            self.contents.insert(model.digest, files.collect());
        }
        Ok(self.contents.get(&model.digest).cloned())
    }
}

impl Store {
    pub(super) async fn manifest_unless_lost(
        &self,
        model: &ModelRef,
    ) -> Result<Option<Manifest>, StoreError> {
        match retrying(|| self.manifest(model)).await {
            Err(StoreError::UnknownVersion(_) | StoreError::Damaged { .. }) => Ok(None),
            manifest => manifest.map(Some),
        }
    }
}

/// `None` for a file that is only borrowed: from a source, or by a link, perhaps from an unpublished checkpoint.
pub fn own_path(place: &Location, file: &str) -> Option<String> {
    Some(place.path_of(file)).filter(|path| !place.targets.contains_key(file) && !is_source(path))
}

fn hash_of_all(chunks: impl Iterator<Item = Digest>) -> Digest {
    Digest::of(&Vec::from_iter(chunks.flat_map(|it| it.0)))
}

fn outer_store(root: &Path) -> Option<String> {
    let has_versions = |top: &&Path| match top.join(OWN_FOLDER).join("manifests").read_dir() {
        Ok(mut manifests) => manifests.next().is_some(),
        Err(error) => !StoreError::from_io(top.display(), error).is_not_found(),
    };
    root.canonicalize().ok()?.ancestors().skip(1).find(has_versions).map(|it| it.display().to_string())
}

fn may_lie_at(place: &Location, path: &str) -> bool {
    path.starts_with(&place.path_of("")) || place.targets.values().any(|it| it == path)
}

fn unknowable(model: &ModelRef, lost: &str) -> StoreError {
    StoreError::Invalid(format!(
        "cannot tell which files {model} needs, since {lost} cannot be read; \
         publish that version again, or leave out --delete-files"
    ))
}
