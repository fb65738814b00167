//! The bytes that a lease has by range. Their files have holes, so nothing else of those is ever handed out.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::{Deref, Range},
    sync::Arc,
};

use chainload_model::Selection;

use crate::mapping::Mapping;

const ALL: &[(u64, u64)] = &[(0, u64::MAX)];

/// Verified bytes of a file, in the agent's own memory. They stay right even after the lease has ended.
#[derive(Clone, Debug, Default)]
pub struct Mapped {
    /// An empty range needs none.
    file: Option<Arc<Mapping>>,
    range: Range<usize>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Ranges(BTreeMap<String, (Mapped, Vec<(u64, u64)>)>);

impl Mapped {
    pub(crate) fn all_of(file: &File) -> io::Result<Self> {
        Self::with_readable(file, ALL)
    }

    fn with_readable(file: &File, ranges: &[(u64, u64)]) -> io::Result<Self> {
        let file = Arc::new(Mapping::new(file, ranges)?);
        Ok(Self { range: 0..file.len(), file: Some(file) })
    }

    pub(crate) fn slice(&self, range: Range<usize>) -> Option<Self> {
        (range.start <= range.end && range.end <= self.file.as_ref()?.len())
            .then(|| Self { file: self.file.clone(), range })
    }
}

impl Deref for Mapped {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.file.as_ref().map_or(&[], |file| file.bytes(self.range.clone()))
    }
}

impl Ranges {
    /// With no `ranges`, all of the file is there.
    pub fn insert(&mut self, path: &str, file: &File, ranges: Option<&[(u64, u64)]>) -> io::Result<()> {
        let ranges = ranges.map(merged);
        let all = Mapped::with_readable(file, ranges.as_deref().unwrap_or(ALL))?;
        let ranges = ranges.unwrap_or_else(|| vec![(0, all.range.end as u64)]);
        self.0.insert(path.into(), (all, ranges));
        Ok(())
    }

    /// For hashing. The agent loads whole chunks, so one that a range touches has no holes.
    pub fn copy_chunk(&self, path: &str, start: u64, bytes: &mut [u8]) -> io::Result<()> {
        let file = self.0.get(path).and_then(|it| it.0.file.as_ref()).ok_or(io::ErrorKind::NotFound)?;
        let chunk = start as usize..start as usize + bytes.len();
        if chunk.end > file.len() || file.open(chunk.clone()).map(|()| file.is_cut_off(chunk.clone()))? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        bytes.copy_from_slice(file.bytes(chunk));
        Ok(())
    }

    pub fn get(&self, path: &str, Range { start, end }: Range<u64>) -> Option<Mapped> {
        if start == end {
            return Some(Mapped::default());
        }
        let (all, ranges) = self.0.get(path)?;
        let (_, limit) = ranges[..ranges.partition_point(|it| it.0 <= start)].last()?;
        (end <= *limit).then(|| all.slice(start as usize..end as usize))?
    }
}

/// The same part, in a shorter request.
pub(crate) fn shortened(part: &Selection) -> Selection {
    let ranges = part.ranges.iter().map(|(path, ranges)| (path.clone(), merged(ranges))).collect();
    Selection { only: part.only.clone(), ranges }
}

/// One that runs backwards is left for the agent to refuse.
fn merged(ranges: &[(u64, u64)]) -> Vec<(u64, u64)> {
    let mut ranges = ranges.to_vec();
    ranges.sort_unstable();
    ranges.dedup_by(|next, last| {
        let touches = next.0 <= last.1 && next.0 <= next.1;
        if touches {
            last.1 = last.1.max(next.1);
        }
        touches
    });
    ranges
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn just_the_bytes_that_were_asked_for_can_be_read(asked in vec((0..40u64, 0..12u64), 0..6)) {
            let (mut file, mut ranges) = (tempfile::tempfile()?, Ranges::default());
            file.write_all(&Vec::from_iter(0..60))?;
            let asked = Vec::from_iter(asked.into_iter().map(|(start, len)| (start, start + len)));
            ranges.insert("f", &file, Some(&asked))?;
            for (start, end) in (0..70).flat_map(|end| (0..end).map(move |start| (start, end))) {
                let was_asked = (start..end).all(|byte| asked.iter().any(|it| (it.0..it.1).contains(&byte)));
                let expected = was_asked.then(|| Vec::from_iter(start as u8..end as u8));
                prop_assert_eq!(ranges.get("f", start..end).map(|it| it.to_vec()), expected);
            }
        }
    }
}
