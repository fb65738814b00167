//! Looks at where the versions that stay would be read from now, for [`Needs`].

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use chainload_model::{Digest, ModelRef};

use super::need::{Content, Need, Needs};
use crate::{
    Location, Store, StoreError, VersionRecord, backend::Backend, inventory::Entries, is_source,
    retry::retrying,
};

/// As for the kernel.
const MAX_LINKS: usize = 40;

/// A version's files, in the order of its manifest.
pub type Files = Arc<[(String, Content)]>;

/// What one survey can pass on to the next.
#[derive(Default)]
pub struct Memory {
    files: BTreeMap<Digest, Files>,
    /// Whether a version had its file of that number unchanged. A later save is as one after the run.
    is_sound: BTreeMap<(ModelRef, usize), bool>,
    /// The same for the files of uploads that are going, by their paths.
    is_saved_over: BTreeMap<(Digest, String), bool>,
}

pub struct Kept<'a> {
    store: &'a Store,
    memory: &'a mut Memory,
    /// Of a directory, with its links resolved.
    root: Option<PathBuf>,
    /// What each path in it is a link to, if anything.
    links: BTreeMap<PathBuf, Option<PathBuf>>,
    needs: Needs,
    records: BTreeMap<ModelRef, VersionRecord>,
    /// The files that have those bytes, by their numbers.
    holders: BTreeMap<Content, Vec<(ModelRef, usize)>>,
}

impl<'a> Kept<'a> {
    pub fn new(store: &'a Store, memory: &'a mut Memory) -> Result<Self, StoreError> {
        let root = match &*store.backend {
            Backend::Directory(it) => {
                Some(it.root().canonicalize().map_err(|it| StoreError::from_io(store, it))?)
            }
            Backend::Remote(_) => None,
        };
        let (links, needs, records, holders) = Default::default();
        Ok(Self { store, memory, root, links, needs, records, holders })
    }

    /// With any place that a publisher has noted so far.
    pub async fn add(&mut self, model: &ModelRef, entries: &Entries) -> Result<(), StoreError> {
        let record = entries.record.as_ref().or(entries.contested());
        let mut places = Vec::from_iter(record.into_iter().flat_map(VersionRecord::places).cloned());
        let freed = entries.unfinished().into_iter().flat_map(VersionRecord::places);
        let named = BTreeSet::from_iter(places.iter().chain(freed).map(|it| it.note(model).0));
        let mut is_whole = entries.denial.is_none();
        for note in entries.notes.difference(&named) {
            match retrying(|| self.store.read_note(note)).await? {
                None if entries.record.as_ref().is_some_and(|it| it.retired_unix_seconds.is_none()) => {
                    return Err(StoreError::Invalid(format!(
                        "cannot tell which files {model} needs, since {note} cannot be read; publish that version again"
                    )));
                }
                None => {
                    is_whole &= !matches!(
                        retrying(|| self.store.read(note, 0, 1)).await,
                        Err(StoreError::Denied { .. })
                    )
                }
                place => places.extend(place),
            }
        }
        let files = match if places.is_empty() { Ok(None) } else { self.files(model).await } {
            Err(StoreError::Denied { .. }) => {
                is_whole = false;
                None
            }
            files => files?,
        };
        is_whole &= files.is_some() || record.is_none();
        for (at, (name, content)) in files.iter().flat_map(|it| it.iter().enumerate()) {
            for place in places.iter().filter(|it| !is_source(&it.folder)) {
                let (own, read) = (Path::new(&place.folder).join(name), PathBuf::from(place.path_of(name)));
                for path in BTreeSet::from([&own, &read]) {
                    let passed = self.follow(path).inspect_err(|_| is_whole = false).unwrap_or_default();
                    self.needs.reached.extend(passed.into_iter().map(|it| (it, model.clone())));
                }
                self.needs.own.insert(own);
            }
            if entries.record.is_some() {
                self.needs.unseen.entry(*content).or_insert_with(|| model.clone());
                self.holders.entry(*content).or_default().push((model.clone(), at));
            }
        }
        self.records.extend(record.map(|it| (model.clone(), it.clone())));
        if !is_whole {
            self.needs.unread = Some(model.clone());
        }
        Ok(())
    }

    /// Kept copies are read only if the answer turns on them.
    pub async fn need(&mut self, path: &str, content: Content) -> Need<'_> {
        let is_open = self.needs.of(path.as_ref(), Content::of_size(0)) == Need::None;
        for like in Vec::from_iter(self.needs.like(content).filter(|_| is_open).map(|it| *it.0)) {
            if self.has_unchanged(like).await {
                self.needs.unseen.remove(&like);
            }
        }
        self.needs.of(path.as_ref(), content)
    }

    /// Of an upload's files, by their numbers and paths, those that have no other bytes than we wrote.
    pub async fn not_saved_over(
        &mut self,
        model: &ModelRef,
        place: &Location,
        files: Vec<(usize, String)>,
    ) -> Result<Vec<String>, StoreError> {
        let (known, key) = (&mut self.memory.is_saved_over, |path: &String| (model.digest, path.clone()));
        let unknown = Vec::from_iter(files.iter().filter(|it| !known.contains_key(&key(&it.1))));
        if !unknown.is_empty() {
            let numbers = Vec::from_iter(unknown.iter().map(|it| it.0));
            let changed = Box::pin(self.store.changed_among(model, place, &numbers)).await?;
            for (at, path) in unknown {
                if changed.contains(at) {
                    tracing::warn!("{path} has changed since it was uploaded, so it is not ours to delete");
                }
                known.insert(key(path), changed.contains(at));
            }
        }
        Ok(files.into_iter().map(|it| it.1).filter(|it| !known[&key(it)]).collect())
    }

    /// `None` if the manifest is lost.
    pub async fn files(&mut self, model: &ModelRef) -> Result<Option<Files>, StoreError> {
        if !self.memory.files.contains_key(&model.digest) {
            let manifest = match retrying(|| self.store.manifest(model)).await {
                Err(StoreError::UnknownVersion(_) | StoreError::Damaged { .. } | StoreError::Invalid(_)) => {
                    return Ok(None);
                }
                manifest => manifest?,
            };
            let files = manifest.files().iter().enumerate();
            let files = files.map(|(at, it)| (it.path.clone(), Content::of_file(&manifest, at)));
            self.memory.files.insert(model.digest, files.collect());
        }
        Ok(self.memory.files.get(&model.digest).cloned())
    }

    /// Whether it has no link in it. One that has may lead to another checkpoint by now.
    pub fn is_direct(&mut self, path: &str) -> bool {
        self.follow(path.as_ref()).is_ok_and(|it| it == [Path::new(path)])
    }

    async fn has_unchanged(&mut self, content: Content) -> bool {
        let mut holders = self.holders[&content].clone();
        // A source is slow to ask, and may be out of reach.
        holders.sort_by_key(|it| {
            (!self.memory.is_sound.contains_key(it), is_source(&self.records[&it.0].location.folder))
        });
        for holder in holders {
            if !self.memory.is_sound.contains_key(&holder) {
                let is_sound =
                    Box::pin(self.store.has_unchanged(&holder.0, &self.records[&holder.0], holder.1)).await;
                self.memory.is_sound.insert(holder.clone(), is_sound);
            }
            if self.memory.is_sound[&holder] {
                return true;
            }
        }
        false
    }

    /// Each link on the way, and where it ends.
    fn follow(&mut self, path: &Path) -> io::Result<Vec<PathBuf>> {
        let Some(root) = &self.root else { return Ok(vec![path.into()]) };
        let (mut at, mut rest, mut passed, mut hops) = (root.clone(), path.to_owned(), Vec::new(), 0);
        while let mut parts = rest.components()
            && let Some(part) = parts.next()
            && hops <= MAX_LINKS
        {
            let mut next = parts.as_path().to_owned();
            if part == Component::ParentDir {
                at.pop();
            } else {
                at.push(part);
                if !self.links.contains_key(&at) {
                    self.links.insert(at.clone(), link_at(&at)?);
                }
                if let Some(target) = &self.links[&at] {
                    passed.push(at.clone());
                    at.pop();
                    (next, hops) = (target.join(next), hops + 1);
                }
            }
            rest = next;
        }
        // Other machines may mount the store elsewhere, so any tail of a path that leads out of it may lie within.
        let tails = (1..at.iter().count())
            .filter(|_| !at.starts_with(root))
            .map(|skip| at.iter().skip(skip).collect());
        let inside =
            passed.iter().chain([&at]).filter_map(|it| it.strip_prefix(root).ok().map(PathBuf::from));
        Ok(inside.chain(tails).collect())
    }
}

fn link_at(place: &Path) -> io::Result<Option<PathBuf>> {
    use io::ErrorKind::{InvalidInput, NotADirectory, NotFound};
    match fs::read_link(place) {
        Err(error) if matches!(error.kind(), InvalidInput | NotFound | NotADirectory) => Ok(None),
        target => target.map(Some),
    }
}
