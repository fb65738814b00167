//! BLAKE3 for large chunks that are on their way into memory. It gives what the `blake3` crate gives.
//!
//! Hashing keeps a core's vector units busy, and storing waits for memory, so here one loop does both. The crate hashes
//! small chunks, the ends of large ones, and everything on other processors. See `journal/hop-fused.md`.

#[cfg(target_arch = "x86_64")]
mod rounds;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

/// Bytes are hashed in multiples of this, until their last.
pub const STEP_BYTES: usize = ROW_NODES * blake3::CHUNK_LEN;
const ROW_NODES: usize = 32;
/// The top of the tree is hashed a node at a time, which would cost a smaller chunk its gain.
const LARGE_BYTES: u32 = 1 << 20;

/// For one chunk.
pub struct Hasher {
    kernel: Option<&'static dyn Kernel>,
    /// A whole subtree for each bit of `steps`, the largest first.
    rows: Vec<Row>,
    steps: usize,
    /// What follows the steps.
    rest: blake3::Hasher,
}

/// Neighbours at one level of the tree: the first word of each one's value, then the second, and so on.
#[repr(align(64))]
struct Row([[u32; ROW_NODES]; 8]);

/// The hashing of rows, in one instruction set.
trait Kernel: Sync {
    /// `first` is the number of the first leaf in its chunk.
    fn leaves(&self, bytes: &[u8; STEP_BYTES], first: u32, copy: Option<&mut [u8]>) -> Row;
    fn parents(&self, left: &Row, right: &Row) -> Row;
}

/// Those that this processor can run, the fastest last.
fn kernels() -> impl Iterator<Item = &'static dyn Kernel> {
    let all: [Option<&'static dyn Kernel>; _] = [
        #[cfg(target_arch = "x86_64")]
        x86::Avx2::detect(),
        #[cfg(target_arch = "x86_64")]
        x86::Avx512::detect(),
    ];
    all.into_iter().flatten()
}

impl Hasher {
    /// The chunk's length only chooses how it is hashed.
    pub fn new(len: u32) -> Self {
        Self::with(kernels().last().filter(|_| len >= LARGE_BYTES))
    }

    fn with(kernel: Option<&'static dyn Kernel>) -> Self {
        Self { kernel, rows: Vec::new(), steps: 0, rest: blake3::Hasher::new() }
    }

    /// Whether [`Self::update_and_copy`] costs no more than [`Self::update`].
    pub fn copies_for_free(&self) -> bool {
        self.kernel.is_some()
    }

    /// The bytes so far.
    pub fn count(&self) -> usize {
        self.steps * STEP_BYTES + self.rest.count() as usize
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.take(bytes, None);
    }

    /// Also copies the bytes to `place`, which is as long, past the CPU's caches.
    /// They are read once for each purpose, so nobody else may be able to change them.
    pub fn update_and_copy(&mut self, bytes: &[u8], place: &mut [u8]) {
        assert_eq!(bytes.len(), place.len());
        self.take(bytes, Some(place));
    }

    pub fn finalize(&self) -> blake3::Hash {
        let Some((last, earlier)) = self.rows.split_last() else { return self.rest.finalize() };
        let (mut left, mut right) = match self.rest.count() {
            0 => last.halves(0, ROW_NODES),
            _ => (last.subtree(0, ROW_NODES), self.rest.finalize_non_root()),
        };
        for row in earlier.iter().rev() {
            (left, right) = (row.subtree(0, ROW_NODES), merge_subtrees_non_root(&left, &right, Mode::Hash));
        }
        merge_subtrees_root(&left, &right, Mode::Hash)
    }

    fn take(&mut self, mut bytes: &[u8], mut copy: Option<&mut [u8]>) {
        if let Some(kernel) = self.kernel.filter(|_| !bytes.is_empty()) {
            assert_eq!(self.rest.count(), 0, "only a chunk's last bytes are less than a step");
            while let Some((step, rest)) = bytes.split_first_chunk() {
                let place = copy.as_mut().and_then(|it| it.split_off_mut(..STEP_BYTES));
                let mut row = kernel.leaves(step, (self.steps * ROW_NODES) as u32, place);
                (self.steps, bytes) = (self.steps + 1, rest);
                for _ in 0..self.steps.trailing_zeros() {
                    row = kernel.parents(&self.rows.pop().expect("that bit was set"), &row);
                }
                self.rows.push(row);
            }
            self.rest.set_input_offset(self.count() as u64);
        }
        self.rest.update(bytes);
        if let Some(place) = copy {
            place.copy_from_slice(bytes);
        }
    }
}

impl Row {
    fn subtree(&self, first: usize, nodes: usize) -> ChainingValue {
        if nodes == 1 {
            return std::array::from_fn(|at| self.0[at / 4][first].to_le_bytes()[at % 4]);
        }
        let (left, right) = self.halves(first, nodes);
        merge_subtrees_non_root(&left, &right, Mode::Hash)
    }

    fn halves(&self, first: usize, nodes: usize) -> (ChainingValue, ChainingValue) {
        (self.subtree(first, nodes / 2), self.subtree(first + nodes / 2, nodes / 2))
    }
}
