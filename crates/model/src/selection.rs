//! How a reader names a [`Part`], before anybody has the manifest.

use std::collections::{BTreeMap, BTreeSet};

use glob::Pattern;
use serde::{Deserialize, Serialize};

use crate::{ChunkSet, Manifest, Part};

/// Patterns times the bytes of all paths. Matching so many takes some seconds.
const MOST_WORK: usize = 1 << 28;
/// A longer pattern counts as several.
const USUAL_PATTERN_BYTES: usize = 64;
/// Linux opens no longer path. A refusal repeats the name, and so does the agent's log.
const MOST_NAME_BYTES: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    /// The files of the reader's folder. Each is a path, or a pattern in which `*` crosses folders. One that matches
    /// a folder covers all that is in it.
    pub only: Vec<String>,
    /// For each path, bytes to be read through a client. Each range leaves out its end.
    pub ranges: BTreeMap<String, Vec<(u64, u64)>>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum BadSelection {
    #[error("its part names no file and no range")]
    Empty,
    #[error("`{0}` is not a pattern: {1}")]
    Pattern(String, &'static str),
    #[error("none of its files matches `{0}`")]
    NoMatch(String),
    #[error("{path} has {size} bytes, and so no range from {start} to {end}")]
    Range { path: String, size: u64, start: u64, end: u64 },
    #[error("it has too many files for so many patterns; name files by their paths, or use fewer patterns")]
    TooManyPatterns,
    #[error("its part has a path or a pattern of over {MOST_NAME_BYTES} bytes")]
    TooLong,
}

impl Selection {
    /// `None` for no patterns, which stands for the whole version.
    pub fn files(only: Vec<String>) -> Option<Self> {
        (!only.is_empty()).then(|| Self { only, ..Self::default() })
    }

    /// Tells whether there are such bytes of a file, and each lies in one of its ranges.
    pub fn has_range(&self) -> impl Fn(&str, std::ops::Range<u64>) -> bool + Send + Sync {
        let joined = BTreeMap::from_iter(self.ranges.iter().map(|(file, ranges)| (&**file, join(ranges))));
        move |file, bytes| {
            let ranges = joined.get(file).map_or(&[][..], Vec::as_slice);
            let last = ranges[..ranges.partition_point(|it| it.0 <= bytes.start)].last();
            !bytes.is_empty() && last.is_some_and(|it| bytes.end <= it.1)
        }
    }

    /// Finds the mistakes that show with no manifest.
    pub fn check(&self) -> Result<(), BadSelection> {
        self.check_lengths()?;
        self.only.iter().try_for_each(|text| parse(text).map(drop))
    }

    fn check_lengths(&self) -> Result<(), BadSelection> {
        let is_too_long = self.only.iter().chain(self.ranges.keys()).any(|it| it.len() > MOST_NAME_BYTES);
        if is_too_long { Err(BadSelection::TooLong) } else { Ok(()) }
    }

    pub fn resolve(&self, manifest: &Manifest) -> Result<Part, BadSelection> {
        if *self == Self::default() {
            return Err(BadSelection::Empty);
        }
        self.check_lengths()?;
        let mut files = BTreeSet::from_iter(self.only.iter().filter_map(|path| manifest.find(path)));
        let patterns = BTreeSet::from_iter(self.only.iter().filter(|text| manifest.find(text).is_none()));
        let weight: usize = patterns.iter().map(|it| it.len().div_ceil(USUAL_PATTERN_BYTES)).sum();
        if weight * manifest.files().iter().map(|file| file.path.len()).sum::<usize>() > MOST_WORK {
            return Err(BadSelection::TooManyPatterns);
        }
        for text in patterns {
            let pattern = parse(text)?;
            let all = 0..manifest.files().len();
            let mut found = all.filter(|&file| covers(&pattern, &manifest.files()[file].path)).peekable();
            found.peek().ok_or_else(|| BadSelection::NoMatch(text.clone()))?;
            files.extend(found);
        }
        Ok(Part::new(manifest, files, self.chunks_of_ranges(manifest)?))
    }

    fn chunks_of_ranges(&self, manifest: &Manifest) -> Result<ChunkSet, BadSelection> {
        let (mut chunks, chunk_bytes) = (ChunkSet::default(), u64::from(manifest.chunk_bytes()));
        for (path, ranges) in &self.ranges {
            let file = manifest.find(path).ok_or_else(|| BadSelection::NoMatch(path.clone()))?;
            let (size, first) = (manifest.files()[file].size, manifest.chunks_of_file(file).start);
            for &(start, end) in ranges {
                if start > end || end > size {
                    return Err(BadSelection::Range { path: path.clone(), size, start, end });
                } else if start < end {
                    let [from, to] =
                        [start / chunk_bytes, end.div_ceil(chunk_bytes)].map(|it| first + it as u32);
                    chunks.insert_range(from..to);
                }
            }
        }
        Ok(chunks)
    }
}

/// In order, and with a gap between each two.
fn join(ranges: &[(u64, u64)]) -> Vec<(u64, u64)> {
    let mut ranges = ranges.to_vec();
    ranges.sort_unstable();
    ranges.dedup_by(|next, last| (next.0 <= last.1).then(|| last.1 = last.1.max(next.1)).is_some());
    ranges
}

fn parse(text: &str) -> Result<Pattern, BadSelection> {
    Pattern::new(text.trim_start_matches("./").trim_end_matches('/'))
        .map_err(|cause| BadSelection::Pattern(text.into(), cause.msg))
}

fn covers(pattern: &Pattern, path: &str) -> bool {
    path.match_indices('/').map(|(at, _)| &path[..at]).chain([path]).any(|place| pattern.matches(place))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::{Digest, FileEntry};

    const FILES: [(&str, u64); 5] =
        [("a.json", 7), ("b[1].bin", 95), ("d/e.json", 0), ("d/f.bin", 30), ("g", 41)];

    fn manifest() -> Manifest {
        let files = FILES.map(|(path, size)| FileEntry { path: path.into(), size });
        Manifest::new(10, files.into(), vec![Digest::of(b""); 19]).unwrap()
    }

    fn only(patterns: &[&str]) -> Result<Part, BadSelection> {
        Selection { only: patterns.iter().map(|&it| it.into()).collect(), ..Selection::default() }
            .resolve(&manifest())
    }

    #[test]
    fn a_name_that_no_file_could_have_is_neither_matched_nor_repeated() {
        let long = format!("*[{}]", "Z".repeat(MOST_NAME_BYTES));
        assert_eq!(only(&[&long]), Err(BadSelection::TooLong));
        let ranges = Selection { ranges: [(long, vec![(0, 1)])].into(), ..Selection::default() };
        assert_eq!(ranges.resolve(&manifest()), Err(BadSelection::TooLong));
    }

    #[test]
    fn patterns_cross_folders_and_a_path_matches_itself() {
        assert_eq!(only(&["*.json"]).unwrap().files(), [0, 2]);
        assert_eq!(only(&["./d/", "b[1].bin"]).unwrap().files(), [1, 2, 3]);
        assert_eq!(only(&["d"]).unwrap().key(), only(&["d/f*", "d/e.json"]).unwrap().key());
        assert_ne!(only(&["d"]).unwrap(), only(&["d/f.bin"]).unwrap());
        assert!(only(&["*"]).unwrap().is_whole());
    }

    #[test]
    fn what_names_nothing_is_an_error() {
        assert_eq!(only(&["*", "*.gguf"]), Err(BadSelection::NoMatch("*.gguf".into())));
        assert_eq!(only(&[""]), Err(BadSelection::NoMatch(String::new())));
        assert_eq!(only(&[]), Err(BadSelection::Empty));
        assert!(matches!(only(&["a["]), Err(BadSelection::Pattern(..))));
    }

    proptest! {
        #[test]
        fn it_has_a_range_if_it_has_each_byte(ranges in vec((0..30u64, 0..30u64), 0..6), start in 0..30u64, end in 0..30u64) {
            let has_byte = |byte| ranges.iter().any(|&(from, to)| (from..to).contains(&byte));
            let selection = Selection { ranges: [("g".into(), ranges.clone())].into(), ..Selection::default() };
            prop_assert_eq!(selection.has_range()("g", start..end), start < end && (start..end).all(has_byte));
            prop_assert!(!selection.has_range()("h", start..end));
        }

        #[test]
        fn a_part_has_just_the_chunks_that_its_files_and_ranges_touch(
            files in vec(0..5usize, 1..3),
            ranges in vec((0..5usize, 0..100u64, 0..25u64), 0..3),
        ) {
            let manifest = manifest();
            let mut selection = Selection::files(files.iter().map(|&it| FILES[it].0.into()).collect()).unwrap();
            for &(file, start, len) in &ranges {
                selection.ranges.entry(FILES[file].0.into()).or_default().push((start, start + len));
            }
            let part = selection.resolve(&manifest);
            prop_assert_eq!(part.is_ok(), ranges.iter().all(|&(file, start, len)| start + len <= FILES[file].1));
            let Ok(part) = part else { return Ok(()) };
            let is_touched = |&id: &u32| {
                let chunk = manifest.chunk(id);
                let has = |byte| (chunk.offset..chunk.offset + u64::from(chunk.len)).contains(&byte);
                files.contains(&chunk.file)
                    || ranges.iter().any(|&(file, start, len)| file == chunk.file && (start..start + len).any(has))
            };
            prop_assert_eq!(part.chunks(), &(0..19).filter(is_touched).collect());
            prop_assert_eq!(part.bytes(), part.chunks().iter().map(|id| u64::from(manifest.chunk(id).len)).sum::<u64>());
            prop_assert_eq!(Part::decode(&manifest, &part.encode()), Some(part));
        }
    }
}
