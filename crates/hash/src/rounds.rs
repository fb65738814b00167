//! BLAKE3's compression function, on many nodes at once. All but its rounds is written once for every width of vector.

#![allow(unsafe_code, reason = "no safe function stores past the caches")]

use blake3::{BLOCK_LEN, CHUNK_LEN as LEAF_BYTES};

use crate::{Kernel, ROW_NODES, Row, STEP_BYTES};

const IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const LEAF_START: u32 = 1;
const LEAF_END: u32 = 2;
const PARENT: u32 = 4;
const BLOCKS: usize = LEAF_BYTES / BLOCK_LEN;
const ROUNDS: usize = 7;
/// Whoever has bytes hashed where they lie is about to write those that follow.
const AHEAD_BYTES: usize = 64 << 10;

/// The order in which each round takes a block's words.
pub const ORDER: [[usize; 16]; ROUNDS] = {
    let step = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    let (mut order, mut at) = ([[0; 16]; ROUNDS], 0);
    while at < ROUNDS * 16 {
        order[at / 16][at % 16] = if at < 16 { at } else { order[at / 16 - 1][step[at % 16]] };
        at += 1;
    }
    order
};

/// One of the CPU's cache.
#[repr(C, align(64))]
pub struct Line(pub [u8; BLOCK_LEN]);

/// A value of such a type is proof that the processor has its instructions.
pub trait Simd: Copy + Sync {
    /// Words in a vector.
    const LANES: usize;
    /// How many vectors of nodes are hashed side by side: as many as the registers hold, and two at most.
    const SETS: usize;
    type Vector: Copy;

    /// Calls `work` from code that is compiled for these instructions. It must be inlined to use them.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;
    /// Only a hint, for which any address will do.
    fn fetch(self, byte: *const u8);
    /// Copies past the caches.
    ///
    /// # Safety
    /// [`Self::fence`] is due before `line` is used again.
    unsafe fn stream(self, bytes: &[u8; BLOCK_LEN], line: &mut Line);
    fn fence(self);

    fn splat(self, word: u32) -> Self::Vector;
    fn load(self, words: &[u32]) -> Self::Vector;
    fn store(self, vector: Self::Vector, words: &mut [u32]);
    /// The words of the first block, and of those that lie whole leaves after it, with a leaf in each lane.
    fn load_blocks(self, bytes: &[u8], words: &mut [Self::Vector; 16]);
    /// The even words of the two, and the odd ones.
    fn deal(self, a: Self::Vector, b: Self::Vector) -> (Self::Vector, Self::Vector);
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// All seven. `meanwhile` is given the number of each, before it.
    fn rounds(self, states: &mut Sets<Self>, blocks: &Sets<Self>, meanwhile: impl FnMut(usize));
}

macro_rules! unrolled {
    ($name:ident in [$($value:expr),*] $body:block) => { $({ let $name: usize = $value; $body })* };
    (const $name:ident in [$($value:expr),*] $body:block) => { $({ const $name: usize = $value; $body })* };
}
pub(crate) use unrolled;

pub type Sets<S> = [[<S as Simd>::Vector; 16]; 2];

impl<S: Simd> Kernel for S {
    fn leaves(&self, bytes: &[u8; STEP_BYTES], first: u32, copy: Option<&mut [u8]>) -> Row {
        let (simd, ahead) = (*self, bytes.as_ptr().wrapping_add(AHEAD_BYTES));
        if let Some(place) = copy {
            // SAFETY: a line is only bytes.
            if let ([], lines, []) = unsafe { place.align_to_mut::<Line>() } {
                let (from, to) = (bytes.as_chunks().0.as_ptr(), lines[..STEP_BYTES / BLOCK_LEN].as_mut_ptr());
                let row = leaves(
                    simd,
                    bytes,
                    first,
                    #[inline(always)]
                    move |line| {
                        // SAFETY: both have a step's lines, each is given once, and the fence follows.
                        unsafe { simd.stream(&*from.add(line), &mut *to.add(line)) }
                    },
                );
                simd.fence();
                return row;
            }
            place.copy_from_slice(bytes);
        }
        leaves(
            simd,
            bytes,
            first,
            #[inline(always)]
            move |line| simd.fetch(ahead.wrapping_add(line * BLOCK_LEN)),
        )
    }

    fn parents(&self, left: &Row, right: &Row) -> Row {
        let simd = *self;
        simd.enter(
            #[inline(always)]
            || {
                let (mut row, mut blocks) = (Row([[0; ROW_NODES]; 8]), [[simd.splat(0); 16]; 2]);
                for start in (0..ROW_NODES).step_by(S::SETS * S::LANES) {
                    let mut states = [initial(simd); 2];
                    unrolled!(set in [0, 1] { if set < S::SETS {
                        let child = 2 * (start + set * S::LANES);
                        for (word, words) in [left, right][child / ROW_NODES].0.iter().enumerate() {
                            let words = &words[child % ROW_NODES..];
                            (blocks[set][word], blocks[set][word + 8]) =
                                simd.deal(simd.load(words), simd.load(&words[S::LANES..]));
                        }
                        prepare(simd, &mut states[set], simd.splat(0), PARENT);
                    }});
                    compress(simd, &mut states, &blocks, |_| ());
                    finish(simd, &states, &mut row, start);
                }
                row
            },
        )
    }
}

/// `meanwhile` is given the number of each line of `bytes`, in order, and at an even pace.
#[inline(always)]
fn leaves<S: Simd>(simd: S, bytes: &[u8; STEP_BYTES], first: u32, mut meanwhile: impl FnMut(usize)) -> Row {
    simd.enter(
        #[inline(always)]
        || {
            let numbers: [u32; ROW_NODES] = std::array::from_fn(|node| first + node as u32);
            let (mut row, mut blocks) = (Row([[0; ROW_NODES]; 8]), [[simd.splat(0); 16]; 2]);
            let width = S::SETS * S::LANES;
            for start in (0..ROW_NODES).step_by(width) {
                let mut states = [initial(simd); 2];
                for block in 0..BLOCKS {
                    let flags =
                        u32::from(block == 0) * LEAF_START + u32::from(block == BLOCKS - 1) * LEAF_END;
                    unrolled!(set in [0, 1] { if set < S::SETS {
                        let node = start + set * S::LANES;
                        simd.load_blocks(&bytes[node * LEAF_BYTES + block * BLOCK_LEN..], &mut blocks[set]);
                        prepare(simd, &mut states[set], simd.load(&numbers[node..]), flags);
                    }});
                    compress(
                        simd,
                        &mut states,
                        &blocks,
                        #[inline(always)]
                        |round| {
                            for line in round * width / ROUNDS..(round + 1) * width / ROUNDS {
                                meanwhile(start * BLOCKS + block * width + line);
                            }
                        },
                    );
                }
                finish(simd, &states, &mut row, start);
            }
            row
        },
    )
}

#[inline(always)]
fn initial<S: Simd>(simd: S) -> [S::Vector; 16] {
    let mut state = [simd.splat(0); 16];
    unrolled!(word in [0, 1, 2, 3, 4, 5, 6, 7] { state[word] = simd.splat(IV[word]) });
    state
}

#[inline(always)]
fn prepare<S: Simd>(simd: S, state: &mut [S::Vector; 16], numbers: S::Vector, flags: u32) {
    let words = [IV[0], IV[1], IV[2], IV[3], 0, 0, BLOCK_LEN as u32, flags];
    unrolled!(word in [0, 1, 2, 3, 5, 6, 7] { state[8 + word] = simd.splat(words[word]) });
    state[12] = numbers;
}

#[inline(always)]
fn finish<S: Simd>(simd: S, states: &Sets<S>, row: &mut Row, start: usize) {
    unrolled!(set in [0, 1] { if set < S::SETS {
        unrolled!(word in [0, 1, 2, 3, 4, 5, 6, 7] {
            simd.store(states[set][word], &mut row.0[word][start + set * S::LANES..]);
        });
    }});
}

#[inline(always)]
fn compress<S: Simd>(simd: S, states: &mut Sets<S>, blocks: &Sets<S>, meanwhile: impl FnMut(usize)) {
    simd.rounds(states, blocks, meanwhile);
    unrolled!(set in [0, 1] { if set < S::SETS {
        unrolled!(word in [0, 1, 2, 3, 4, 5, 6, 7] {
            states[set][word] = simd.xor(states[set][word], states[set][word + 8]);
        });
    }});
}
