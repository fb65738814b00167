//! A coding of BF16 that leaves three quarters, and costs little more than a copy.
//!
//! Nearly all of a block's exponents lie among sixteen neighbours. With the least of those taken away, four bits of each
//! float are zero, and the gaps of three floats hold a fourth. No float leaves its lane, so the compiler vectorises it all.
//!
//! ```text
//! floats = what was taken away, three rows for each group of four, count of strays, stray...
//! stray  = the number of a group whose gaps were not all zero, and a row of what they held
//! ```

use std::array;

use crate::{Malformed, Output, ahead::Ahead, take};

const LANES: usize = 16;
const GAP: u16 = 0x7800;
const SIGN: u16 = 0x8000;
/// One step of the exponent.
const DOUBLE: u16 = 0x80;
/// The largest exponent is looked for in so many groups.
const SAMPLES: usize = 32;

type Row = [[u8; 2]; LANES];
const STRAY_BYTES: usize = 2 + size_of::<Row>();

#[inline(always)]
pub fn encode(floats: &[u8], coded: &mut Output, mut ahead: Ahead) {
    let groups = rows(floats).as_chunks::<4>().0;
    let base = choose_base(groups);
    coded.put(&base.to_le_bytes());
    let packed_len = floats.len() / 4 * 3;
    let (packed, rest) = coded.bytes[coded.len..].split_at_mut(packed_len);
    let (count, strays) = rest.split_at_mut(2);
    let (strays, mut strayed) = (strays.as_chunks_mut::<STRAY_BYTES>().0, 0u16);
    for (number, (group, packed)) in groups.iter().zip(rows_mut(packed).as_chunks_mut::<3>().0).enumerate() {
        let lane =
            |lane: usize| array::from_fn(|row| u16::from_le_bytes(group[row][lane]).wrapping_sub(base));
        let (mut three, mut any) = ([Row::default(); 3], 0);
        #[allow(clippy::needless_range_loop, reason = "it is a place in each row")]
        for at in 0..LANES {
            let [a, b, c, d] = lane(at);
            any |= (a | b | c | d) & GAP;
            let d = d.rotate_left(1);
            three[0][at] = (a & !GAP | d << 11 & GAP).to_le_bytes();
            three[1][at] = (b & !GAP | d << 7 & GAP).to_le_bytes();
            three[2][at] = (c & !GAP | d << 3 & GAP).to_le_bytes();
        }
        *packed = three;
        if any != 0 {
            strays[usize::from(strayed)] = stray(number as u16, group, base);
            strayed += 1;
        }
        ahead.step();
    }
    count.copy_from_slice(&strayed.to_le_bytes());
    coded.grow(packed_len + 2 + usize::from(strayed) * STRAY_BYTES);
}

#[inline(always)]
pub fn decode(coded: &mut &[u8], floats: &mut [u8]) -> Result<(), Malformed> {
    let base = take_word(coded)?;
    let packed = rows(take(coded, floats.len() / 4 * 3)?).as_chunks::<3>().0;
    let groups = rows_mut(floats).as_chunks_mut::<4>().0;
    for (group, packed) in groups.iter_mut().zip(packed) {
        let mut four = [Row::default(); 4];
        for at in 0..LANES {
            let [a, b, c] = array::from_fn(|row| u16::from_le_bytes(packed[row][at]));
            let d = ((a & GAP) >> 11 | (b & GAP) >> 7 | (c & GAP) >> 3).rotate_right(1);
            for (row, float) in four.iter_mut().zip([a & !GAP, b & !GAP, c & !GAP, d]) {
                row[at] = float.wrapping_add(base).to_le_bytes();
            }
        }
        *group = four;
        // Or the compiler would vectorise across groups, which is several times slower than along rows.
        std::hint::black_box(());
    }
    for _ in 0..take_word(coded)? {
        let group = groups.get_mut(usize::from(take_word(coded)?)).ok_or(Malformed)?;
        let gaps = rows(take(coded, size_of::<Row>())?)[0];
        for (row, turn) in group.iter_mut().zip([0, 4, 8, 12]) {
            for (float, gaps) in row.iter_mut().zip(gaps) {
                let gap = u16::from_le_bytes(gaps).rotate_left(turn) & GAP;
                *float = u16::from_le_bytes(*float).wrapping_add(gap).to_le_bytes();
            }
        }
    }
    Ok(())
}

#[cold]
fn stray(number: u16, group: &[Row; 4], base: u16) -> [u8; STRAY_BYTES] {
    let mut stray = [0; STRAY_BYTES];
    stray[..2].copy_from_slice(&number.to_le_bytes());
    for (at, gaps) in stray[2..].as_chunks_mut().0.iter_mut().enumerate() {
        let gap = |row: usize| {
            (u16::from_le_bytes(group[row][at]).wrapping_sub(base) & GAP).rotate_right(4 * row as u32)
        };
        *gaps = (gap(0) | gap(1) | gap(2) | gap(3)).to_le_bytes();
    }
    stray
}

#[inline(always)]
fn choose_base(groups: &[[Row; 4]]) -> u16 {
    let mut largest = 0;
    for group in groups.iter().step_by((groups.len() / SAMPLES) | 1) {
        for &float in group.as_flattened() {
            largest = largest.max(u16::from_le_bytes(float) & !SIGN);
        }
    }
    (largest - largest % DOUBLE).saturating_sub(15 * DOUBLE)
}

fn take_word(coded: &mut &[u8]) -> Result<u16, Malformed> {
    take(coded, 2).map(|bytes| u16::from_le_bytes([bytes[0], bytes[1]]))
}

fn rows(bytes: &[u8]) -> &[Row] {
    bytes.as_chunks().0.as_chunks().0
}

fn rows_mut(bytes: &mut [u8]) -> &mut [Row] {
    bytes.as_chunks_mut().0.as_chunks_mut().0
}
