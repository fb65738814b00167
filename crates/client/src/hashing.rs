//! A reader's own proof of its files, for when no agent can give one.

use std::{
    fs::{self, File},
    io::{self, BufRead, ErrorKind, Write},
    num::NonZero,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    thread,
};

use chainload_model::{ChunkId, Digest, Manifest, Part, VerifiedChunk};
use chainload_paths::{
    FOLDER_TIME, file_time,
    gate::GATES,
    record::{MAGIC, RECORD, RECORD_OF_PARTS},
    without_name,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    ModelRef, Selection, Tier,
    early::gate::{has_arrived, look_at, target_in_a_gate},
    folder::names_in,
};

/// Each thread holds one chunk, and this is the largest that there is.
const MOST_BUFFERED_BYTES: usize = Manifest::MAX_CHUNK_BYTES as usize;
/// Python has no BLAKE3, so its client starts our binary with this variable set.
const AS_A_HASHER: &str = "_CHAINLOAD_HASHER";

/// The files that a lease gives.
#[derive(Debug, Deserialize)]
pub(crate) struct Leased {
    pub model: ModelRef,
    pub part: Option<Selection>,
    pub path: PathBuf,
    /// The file that is locked, which lies in the version's own tier.
    pub lease: PathBuf,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "verdict", rename_all = "snake_case")]
pub(crate) enum Verdict {
    Sound,
    /// As for a reader that has dropped its privileges.
    Unknown,
    Wrong {
        file: String,
    },
}

/// If this process was started to hash, does that and returns true.
#[doc(hidden)]
pub fn serve_if_started_as_a_hasher() -> bool {
    std::env::var_os(AS_A_HASHER).inspect(|_| _ = serve(io::stdin().lock(), io::stdout())).is_some()
}

/// Reads a line with a [`Leased`], and prints one with its [`Verdict`].
fn serve(mut input: impl BufRead, mut output: impl Write) -> io::Result<()> {
    let mut line = String::new();
    input.read_line(&mut line)?;
    let verdict = serde_json::from_str::<Leased>(&line)?.hash();
    writeln!(output, "{}", json!(verdict))
}

impl Leased {
    /// All the files that have arrived, on every core.
    pub fn hash(&self) -> Verdict {
        let Some((manifest, part)) = self.contents() else { return Verdict::Unknown };
        // A gate may have been stopped.
        match look_at(&self.path, false, |it| names_in(it).is_ok()) {
            true => self.hash_files(&manifest, part.files().into(), &|| true),
            false => Verdict::Unknown,
        }
    }

    /// See [`Lease::proves_sound`](crate::Lease::proves_sound).
    pub fn proves_sound(&self, is_wanted: &(dyn Fn() -> bool + Sync)) -> bool {
        let Some((manifest, part)) = self.contents() else { return false };
        let files = part.files().to_vec();
        let mut names = names_in(&self.path).unwrap_or_default();
        names.sort();
        // One may have been written while the others were hashed. A gate's times never change.
        let is_gated = target_in_a_gate(&self.path).is_some();
        let is_untouched = |file: PathBuf| is_gated || file.is_file() && !seems_changed(&file, &self.model);
        names.iter().eq(files.iter().map(|&file| &manifest.files()[file].path))
            && self.hash_files(&manifest, files, is_wanted) == Verdict::Sound
            && names.iter().map(|name| self.path.join(name)).all(is_untouched)
    }

    /// The manifest, and what the lease has of it. Other users cannot list a tier, so the record is found by its name:
    /// in the copy that has the lease, or in the one that the path has moved to since.
    fn contents(&self) -> Option<(Manifest, Part)> {
        let link = without_name(&self.path);
        let moved = fs::read_link(&link).ok().map(|target| {
            link.with_file_name(PathBuf::from_iter(target.iter().filter(|&name| name != GATES)))
        });
        let manifest = [Some(&self.lease), moved.as_ref()].into_iter().flatten().find_map(|inside| {
            // A part's folder is `DIGEST-KEY.ID`, beside its copy's.
            let folder = inside.parent()?;
            let copy =
                folder.with_file_name(self.model.digest.to_string()).with_extension(folder.extension()?);
            let record = [RECORD, RECORD_OF_PARTS].iter().find_map(|name| fs::read(copy.join(name)).ok())?;
            let (_name, _boot, _tiers, _digest, manifest): (&str, &str, Vec<Tier>, Digest, &[u8]) =
                postcard::from_bytes(record.strip_prefix(MAGIC)?).ok()?;
            Manifest::decode(manifest, self.model.digest).ok()
        })?;
        let part = match &self.part {
            Some(part) => part.resolve(&manifest).ok()?,
            None => Part::whole(&manifest),
        };
        Some((manifest, part))
    }

    fn hash_files(
        &self,
        manifest: &Manifest,
        mut files: Vec<usize>,
        is_wanted: &(dyn Fn() -> bool + Sync),
    ) -> Verdict {
        let entries = manifest.files();
        let place = |file: usize| self.path.join(&entries[file].path);
        let judge = |file: usize, is_right: io::Result<bool>| match is_right {
            Ok(true) => Verdict::Sound,
            Err(error) if error.kind() != ErrorKind::NotFound => Verdict::Unknown,
            _ => Verdict::Wrong { file: entries[file].path.clone() },
        };
        let is_gated = target_in_a_gate(&self.path).is_some();
        // With no gate, a late file is a link to itself.
        let is_a_loop =
            |file: &Path| file.metadata().is_err_and(|it| it.raw_os_error() == Some(nix::libc::ELOOP));
        files.retain(|&file| if is_gated { has_arrived(&place(file)) } else { !is_a_loop(&place(file)) });
        let sizes = || {
            let fits =
                |file: usize| place(file).metadata().map(|it| it.is_file() && it.len() == entries[file].size);
            files.iter().map(|&file| judge(file, fits(file))).max().unwrap_or(Verdict::Sound)
        };
        // First too, since root may have left a named pipe here.
        if let wrong @ Verdict::Wrong { .. } = sizes() {
            return wrong;
        }

        let hash = &|share: &[ChunkId]| {
            let mut bytes = Vec::new();
            let mut verdicts = share.iter().map(|&id| manifest.chunk(id)).map(|chunk| {
                if !is_wanted() {
                    return Verdict::Unknown;
                }
                bytes.resize(chunk.len as usize, 0);
                let read =
                    File::open(place(chunk.file)).and_then(|it| it.read_exact_at(&mut bytes, chunk.offset));
                judge(chunk.file, read.map(|()| VerifiedChunk::check(&bytes, chunk.hash).is_ok()))
            });
            verdicts.find(|it| *it != Verdict::Sound).unwrap_or(Verdict::Sound)
        };
        let chunks = Vec::from_iter(files.iter().flat_map(|&file| manifest.chunks_of_file(file)));
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.min(MOST_BUFFERED_BYTES / manifest.chunk_bytes() as usize);
        let worst = thread::scope(|scope| {
            let begin = |share| {
                thread::Builder::new().spawn_scoped(scope, move || hash(share)).map_err(|_| hash(share))
            };
            let shares = Vec::from_iter(chunks.chunks(chunks.len() / threads + 1).map(begin));
            shares
                .into_iter()
                .map(|it| it.map_or_else(|here| here, |it| it.join().unwrap_or(Verdict::Unknown)))
                .max()
        });
        worst.unwrap_or(Verdict::Sound).max(sizes())
    }
}

/// A reader that has dropped its privileges may no longer be able to tell.
pub(crate) fn seems_changed(file: &Path, model: &ModelRef) -> bool {
    // A copy from 0.3.0 keeps its time for as long as it is leased.
    let times = [file_time(&model.digest.to_string()), FOLDER_TIME];
    fs::metadata(file).map_or_else(|it| it.kind() == ErrorKind::NotFound, |it| !times.contains(&it.mtime()))
}
