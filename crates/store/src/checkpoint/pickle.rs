//! A bare pickle, which ends with `STOP`. Its opcodes are only measured, and never run.
//!
//! PyTorch's older format is five pickles, and then each storage that the fourth names: a count, and its elements.

use std::collections::BTreeMap;

use super::walk::{STEP_BYTES, Step, number};

const TORCH_MAGIC: &[u8] = b"\x8a\x0a\x6c\xfc\x9c\x46\xf9\x20\x6a\xa8\x50\x19.";
/// It puts raw arrays between the opcodes.
const JOBLIB: &[u8] = b"joblib.numpy_pickle";

#[derive(Default)]
pub struct Pickle {
    pickles_left: u8,
    is_torch: bool,
    /// The size of an element, for each type of storage in the memo.
    types: BTreeMap<u64, u64>,
    naming: Naming,
    /// The bytes that each takes, by its key.
    storages: BTreeMap<Vec<u8>, u64>,
}

/// How far we are through `("storage", type, key, device, count, ...)`.
#[derive(Default)]
enum Naming {
    #[default]
    Nothing,
    Type(u64),
    Key(u64, Vec<u8>),
    Storage(Vec<u8>, u64),
}

impl Pickle {
    /// Raw weights may begin with any bytes, so it takes three to be sure enough.
    pub fn recognise(head: &[u8]) -> Option<Self> {
        let (is_torch, is_plain) = match head {
            [0x80, 2 | 3, rest @ ..] => (rest.starts_with(TORCH_MAGIC), b"}](c".contains(rest.first()?)),
            [0x80, 4 | 5, 0x95, rest @ ..] => {
                (rest.get(8..).is_some_and(|it| it.starts_with(TORCH_MAGIC)), true)
            }
            _ => return None,
        };
        (is_torch || is_plain).then(|| Self {
            pickles_left: if is_torch { 5 } else { 1 },
            is_torch,
            ..Self::default()
        })
    }

    /// `None` if `bytes` end too soon.
    pub fn step(&mut self, bytes: &[u8]) -> Option<Step> {
        let (&opcode, rest) = bytes.split_first()?;
        let counted = |width: usize| Some((width, number(rest.get(..width)?.iter().rev())));
        let lines = |count: usize| rest.iter().enumerate().filter(|it| *it.1 == b'\n').nth(count - 1);
        let (width, len) = match opcode {
            b'.' => return Some(self.stop()),
            b'K' | b'h' | b'q' | 0x80 | 0x82 => (0, 1),
            b'M' | 0x83 => (0, 2),
            b'J' | b'j' | b'r' | 0x84 => (0, 4),
            b'G' | 0x95 => (0, 8),
            b'C' | b'U' | 0x8a | 0x8c => counted(1)?,
            b'B' | b'T' | b'X' | 0x8b => counted(4)?,
            0x8d | 0x8e | 0x96 => counted(8)?,
            b'F' | b'I' | b'L' | b'P' | b'S' | b'V' | b'g' | b'p' | b'c' | b'i' => {
                match lines(if b"ci".contains(&opcode) { 2 } else { 1 }) {
                    Some((end, _)) => (0, end as u64 + 1),
                    None => return (bytes.len() >= STEP_BYTES).then_some(Step::Unknown),
                }
            }
            0x81 | 0x85..=0x89 | 0x8f..=0x94 | 0x97 | 0x98 => (0, 0),
            _ if b"()012NQR]abdelostu}".contains(&opcode) => (0, 0),
            _ => return Some(Step::Unknown),
        };
        let argument = &rest[width..][..len.min((rest.len() - width) as u64) as usize];
        if argument.starts_with(JOBLIB) {
            return Some(Step::Unknown);
        }
        if self.is_torch {
            self.follow(opcode, argument);
        }
        Some(Step::Skip(len.saturating_add(1 + width as u64)))
    }

    /// A storage that this misses only makes the file seem to need less.
    fn follow(&mut self, opcode: u8, argument: &[u8]) {
        use Naming::*;
        let value = || number(argument.iter().rev());
        self.naming = match (std::mem::take(&mut self.naming), opcode) {
            (Storage(key, bytes), b'Q') => {
                self.storages.insert(key, bytes);
                Nothing
            }
            (_, b'c') => element_bytes(argument).map_or(Nothing, Type),
            (Nothing, b'h' | b'j') => self.types.get(&value()).copied().map_or(Nothing, Type),
            (Type(size), b'q' | b'r') => {
                self.types.insert(value(), size);
                Type(size)
            }
            (Type(size), b'X' | b'U') if argument.len() < 64 => Key(size, argument.into()),
            (Type(_), _) => Nothing,
            (Key(size, key), b'K' | b'M' | b'J' | 0x8a) => {
                Storage(key, value().saturating_mul(size).saturating_add(8))
            }
            (naming, _) => naming,
        };
    }

    fn stop(&mut self) -> Step {
        self.types.clear();
        self.pickles_left -= 1;
        match self.pickles_left {
            0 => Step::Last(self.storages.values().fold(1, |sum, &it| sum.saturating_add(it))),
            _ => Step::Skip(1),
        }
    }
}

fn element_bytes(global: &[u8]) -> Option<u64> {
    let (module, name) = str::from_utf8(global).ok()?.split_once('\n')?;
    Some(match name.strip_suffix("Storage\n").filter(|_| module.starts_with("torch"))? {
        "ComplexDouble" => 16,
        "Double" | "Long" | "ComplexFloat" => 8,
        "Float" | "Int" | "QInt32" => 4,
        "Half" | "BFloat16" | "Short" => 2,
        _ => 1,
    })
}
