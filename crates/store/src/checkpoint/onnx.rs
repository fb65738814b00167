//! An ONNX file is a protocol buffer. A few short fields come first, and then the graph, which gives its own length.

use super::claim::Claim;

/// The key of the first field, which is the format's version.
pub const START: &[u8] = &[1 << 3];
const GRAPH: u64 = 7;
const NUMBER: u64 = 0;
const BYTES: u64 = 2;

pub fn claim(head: &[u8], size: u64) -> Claim {
    match end_of_graph(head) {
        Some(end) if end > size => Claim::Cut { needs: None },
        _ => Claim::Silent,
    }
}

fn end_of_graph(head: &[u8]) -> Option<u64> {
    let mut rest = head;
    loop {
        let (key, value) = (varint(&mut rest)?, varint(&mut rest)?);
        match (key >> 3, key & 7) {
            (GRAPH, BYTES) => return value.checked_add((head.len() - rest.len()) as u64),
            (1 | 5, NUMBER) => {}
            (2..=4 | 6, BYTES) => rest = rest.get(value as usize..)?,
            _ => return None,
        }
    }
}

fn varint(rest: &mut &[u8]) -> Option<u64> {
    let last = rest.iter().take(9).position(|&byte| byte < 0x80)?;
    Some(rest.split_off(..last + 1)?.iter().rev().fold(0, |all, byte| all << 7 | u64::from(byte & 0x7f)))
}
