//! Whether a file may go. Every deletion of a version's file, and every path that is listed as unneeded, is decided here.
//! No I/O: [`super::kept`] does the looking.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use chainload_model::{Digest, Manifest, ModelRef};

/// What is known of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Content {
    size: u64,
    /// The length of its first chunk, and the hash of its chunks' hashes. Only those of one length can be compared.
    hashed: Option<(u64, Digest)>,
}

/// All that the kept versions have been seen to need. Paths are relative to the store, and have no link before their end.
#[derive(Default)]
pub struct Needs {
    /// Where their files were published.
    pub own: BTreeSet<PathBuf>,
    /// The other files and links that a load of one would come to, each with that version.
    pub reached: BTreeMap<PathBuf, ModelRef>,
    /// Their files' bytes, each with a version that has them. An entry goes once an unchanged copy is seen at such a path.
    pub unseen: BTreeMap<Content, ModelRef>,
    /// One that could not be read, and so may need anything.
    pub unread: Option<ModelRef>,
}

#[derive(Debug, PartialEq)]
pub enum Need<'a> {
    None,
    /// It is a kept version's own file too, and goes with that one.
    Shared,
    /// That version needs it, or may, and would leave it behind.
    Borrowed(&'a ModelRef),
}

impl Needs {
    pub fn of(&self, path: &Path, content: Content) -> Need<'_> {
        if self.own.contains(path) {
            return Need::Shared;
        }
        let last_copy = || self.like(content).next().map(|it| it.1);
        self.unread.as_ref().or(self.reached.get(path)).or_else(last_copy).map_or(Need::None, Need::Borrowed)
    }

    /// The unseen bytes of which this may be a copy. Loads never read an empty file.
    pub fn like(&self, content: Content) -> impl Iterator<Item = (&Content, &ModelRef)> {
        let same_size = self.unseen.range(Content::of_size(content.size)..);
        same_size.take_while(move |it| it.0.size == content.size && content.size > 0).filter(move |it| {
            it.0.hashed.zip(content.hashed).is_none_or(|(one, other)| one.0 != other.0 || one == other)
        })
    }
}

impl Content {
    pub fn of_file(manifest: &Manifest, at: usize) -> Self {
        let hashes = Vec::from_iter(manifest.chunks_of_file(at).flat_map(|id| manifest.chunk(id).hash.0));
        let size = manifest.files()[at].size;
        Self { size, hashed: Some((size.min(manifest.chunk_bytes().into()), Digest::of(&hashes))) }
    }

    pub fn of_size(size: u64) -> Self {
        Self { size, hashed: None }
    }

    pub fn size(self) -> u64 {
        self.size
    }
}

#[cfg(test)]
mod tests {
    use chainload_model::FileEntry;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn content(bytes: &[u8], chunk_bytes: u32) -> Content {
        let (file, hashes) = (
            FileEntry { path: "f".into(), size: bytes.len() as u64 },
            bytes.chunks(chunk_bytes as usize).map(Digest::of),
        );
        Content::of_file(&Manifest::new(chunk_bytes, vec![file], hashes.collect()).unwrap(), 0)
    }

    proptest! {
        #[test]
        fn a_last_copy_stays_however_it_was_cut_and_other_bytes_cut_alike_go(
            [kept, going] in [vec(0..2_u8, 1..4), vec(0..2_u8, 1..4)],
            cuts in [1..5_u32, 1..5_u32],
        ) {
            let model = ModelRef { name: "m".into(), digest: Digest::of(b"") };
            let needs = Needs { unseen: [(content(&kept, cuts[0]), model)].into(), ..Needs::default() };
            let goes = |content| needs.of("f".as_ref(), content) == Need::None;
            if kept == going || cuts[0] == cuts[1] {
                prop_assert_eq!(goes(content(&going, cuts[1])), kept != going);
            }
            prop_assert_eq!(goes(Content::of_size(going.len() as u64)), kept.len() != going.len());
        }
    }
}
