//! Storage's own count of who read what: the witness for promise 5.

use std::{collections::HashMap, hash::Hash, time::Instant};

use crate::NodeId;

/// One request. `len` is what has been sent so far, which is less than was asked if the reader hung up.
#[derive(Clone, Debug)]
pub struct Read {
    pub node: NodeId,
    pub rack: usize,
    pub path: String,
    pub offset: u64,
    pub len: u64,
    pub began: Instant,
}

/// In the order they began.
#[derive(Clone, Debug)]
pub struct Reads(pub Vec<Read>);

impl Reads {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|read| read.len).sum()
    }

    pub fn only(&self, keep: impl Fn(&Read) -> bool) -> Self {
        Self(self.0.iter().filter(|read| keep(read)).cloned().collect())
    }

    pub fn bytes_by(&self, node: NodeId) -> u64 {
        self.only(|read| read.node == node).bytes()
    }

    /// The nodes that read, the latest first.
    pub fn readers(&self) -> Vec<NodeId> {
        let mut readers = Vec::new();
        for read in self.0.iter().rev() {
            if !readers.contains(&read.node) {
                readers.push(read.node);
            }
        }
        readers
    }

    /// Bytes that some node had read before.
    pub fn repeated_bytes(&self) -> u64 {
        self.overlap_within(|_| ())
    }

    /// Bytes that the same rack had read before.
    pub fn rack_repeated_bytes(&self) -> u64 {
        self.overlap_within(|read| read.rack)
    }

    fn overlap_within<G: Hash + Eq>(&self, group: impl Fn(&Read) -> G) -> u64 {
        let mut reads: Vec<_> = self.0.iter().collect();
        reads.sort_by_key(|read| read.offset);
        let (mut covered_to, mut overlap) = (HashMap::new(), 0);
        for read in reads {
            let (covered, end) =
                (covered_to.entry((group(read), &read.path)).or_insert(0), read.offset + read.len);
            overlap += end.min(*covered).saturating_sub(read.offset);
            *covered = end.max(*covered);
        }
        overlap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_bytes_of_the_same_file_count_as_repeated() {
        let read = |rack, path: &str, offset, len| Read {
            node: rack,
            rack,
            path: path.into(),
            offset,
            len,
            began: Instant::now(),
        };
        let reads = Reads(vec![
            read(0, "a", 10, 10),
            read(0, "a", 0, 10),
            read(0, "b", 0, 10),
            read(0, "a", 17, 10),
            read(1, "b", 2, 4),
        ]);
        assert_eq!((reads.bytes(), reads.rack_repeated_bytes(), reads.repeated_bytes()), (44, 3, 7));
    }
}
