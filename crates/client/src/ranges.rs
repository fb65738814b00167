//! The bytes that a lease can read: copies of its ranges, and mappings of its whole files.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::{Deref, Range},
    sync::Arc,
    time::Instant,
};

use chainload_model::Selection;
use memmap2::{Mmap, MmapMut};

use crate::{Error, connection::Connection, protocol::Request};

/// Verified bytes of a file. They stay right even after the lease has ended.
#[derive(Clone, Debug, Default)]
pub struct Mapped {
    /// An empty range needs none.
    memory: Option<Arc<Mmap>>,
    range: Range<usize>,
}

/// By path, and then by offset. A file's pieces neither touch nor overlap.
#[derive(Debug, Default)]
pub(crate) struct Ranges(BTreeMap<String, BTreeMap<u64, Mapped>>);

impl Mapped {
    #[expect(unsafe_code, reason = "a whole file is read in the agent's own memory")]
    pub(crate) fn all_of(file: &File) -> io::Result<Self> {
        // SAFETY: a file that a reader is given is never written or cut off again; eviction only unlinks it.
        unsafe { Mmap::map(file) }.map(Self::new)
    }

    pub(crate) fn new(memory: Mmap) -> Self {
        Self { range: 0..memory.len(), memory: Some(Arc::new(memory)) }
    }

    pub(crate) fn slice(&self, range: Range<usize>) -> Option<Self> {
        self.get(range.clone())?;
        let range = self.range.start + range.start..self.range.start + range.end;
        Some(Self { memory: self.memory.clone(), range })
    }
}

impl Deref for Mapped {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.memory.as_ref().map_or(&[], |memory| &memory[self.range.clone()])
    }
}

impl Ranges {
    /// Copies the ranges of a [shortened] part from the agent that has offered it. `None` at the deadline.
    pub fn read(
        agent: &mut Connection,
        part: &Selection,
        deadline: Option<Instant>,
    ) -> Result<Option<Self>, Error> {
        let (mut places, mut total, mut ranges) = (Vec::new(), 0, Self::default());
        for (file, wanted) in &part.ranges {
            for &(start, end) in wanted.iter().filter(|it| it.0 < it.1) {
                places.push((file, (start, end), total..total + (end - start) as usize));
                total += (end - start) as usize;
            }
        }
        let Some(&(first, ..)) = places.first() else { return Ok(Some(ranges)) };
        let failed = |source| Error::File { path: first.into(), source };
        let mut memory = MmapMut::map_anon(total).map_err(failed)?;
        for (file, range, place) in places.iter().cloned() {
            agent.send(Request::Read { file: file.clone(), range })?;
            if agent.receive(deadline)?.is_none() || !agent.receive_bytes(&mut memory[place])? {
                return Ok(None);
            }
        }
        let all = Mapped::new(memory.make_read_only().map_err(failed)?);
        for (file, (start, _), place) in places {
            ranges.insert(file, start, all.slice(place).expect("it was counted"));
        }
        Ok(Some(ranges))
    }

    /// It replaces the pieces that begin within it.
    pub fn insert(&mut self, path: &str, start: u64, bytes: Mapped) {
        let pieces = self.0.entry(path.into()).or_default();
        pieces.extract_if(start..start + bytes.len() as u64, |_, _| true).for_each(drop);
        pieces.insert(start, bytes);
    }

    pub fn get(&self, path: &str, Range { start, end }: Range<u64>) -> Option<Mapped> {
        if start == end {
            return Some(Mapped::default());
        }
        let (offset, piece) = self.0.get(path)?.range(..=start).next_back()?;
        piece.slice((start - offset) as usize..end.checked_sub(*offset)? as usize)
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
            let all = Mapped::all_of(&file)?;
            for (start, end) in merged(&asked) {
                ranges.insert("f", start, all.slice(start as usize..end as usize).unwrap());
            }
            for (start, end) in (0..70).flat_map(|end| (0..end).map(move |start| (start, end))) {
                let was_asked = (start..end).all(|byte| asked.iter().any(|it| (it.0..it.1).contains(&byte)));
                let expected = was_asked.then(|| Vec::from_iter(start as u8..end as u8));
                prop_assert_eq!(ranges.get("f", start..end).map(|it| it.to_vec()), expected);
            }
        }
    }
}
