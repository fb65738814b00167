//! Formats that give their length nowhere. Their end is found by going from each item to the next, over its payload.

use super::{claim::Claim, msgpack::Msgpack, names, pickle::Pickle};

/// A step is shown at least this much, unless the file ends first.
pub const STEP_BYTES: usize = 512;

pub struct Walk {
    format: Format,
    size: u64,
    /// Where the next item begins.
    pub at: u64,
}

enum Format {
    Msgpack(Msgpack),
    Pickle(Pickle),
}

pub enum Step {
    Skip(u64),
    /// The file needs this many more bytes.
    Last(u64),
    Unknown,
}

impl Walk {
    pub fn of(path: &str, size: u64, head: &[u8]) -> Option<Self> {
        let format = match names::ending(path) {
            "msgpack" => Format::Msgpack(Msgpack::recognise(head)?),
            _ if names::may_be_pickle(path) => Format::Pickle(Pickle::recognise(head)?),
            _ => return None,
        };
        Some(Self { format, size, at: 0 })
    }

    /// `window` begins at `self.at`, and has [`STEP_BYTES`] or all the rest. Gives `None` to ask for the next.
    pub fn advance(&mut self, window: &[u8]) -> Option<Claim> {
        let (start, end) = (self.at, self.at + window.len() as u64);
        while end == self.size || self.at + STEP_BYTES as u64 <= end {
            let bytes = &window[(self.at - start) as usize..];
            let step = match &mut self.format {
                Format::Msgpack(it) => it.step(bytes),
                Format::Pickle(it) => it.step(bytes),
            };
            let left = self.size - self.at;
            match step {
                Some(Step::Skip(len)) if len < left => self.at += len,
                None | Some(Step::Skip(_)) => return Some(Claim::Cut { needs: None }),
                Some(Step::Last(len)) if len > left => {
                    return Some(Claim::Cut { needs: self.at.checked_add(len) });
                }
                Some(Step::Last(_)) => return Some(Claim::Whole { tensors: None }),
                Some(Step::Unknown) => return Some(Claim::Silent),
            }
        }
        None
    }
}

/// Its most significant byte comes first.
pub fn number<'a>(bytes: impl Iterator<Item = &'a u8>) -> u64 {
    bytes.fold(0, |sum, &it| sum << 8 | u64::from(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(path: &str, file: &[u8], window_bytes: usize) -> Option<Claim> {
        let mut walk = Walk::of(path, file.len() as u64, file)?;
        (0..).find_map(|_| {
            walk.advance(&file[walk.at as usize..file.len().min(walk.at as usize + window_bytes)])
        })
    }

    #[test]
    fn a_file_is_cut_wherever_it_ends_early() {
        for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/walked")).unwrap()
        {
            let path = entry.unwrap().path();
            let (name, file) = (path.to_str().unwrap(), std::fs::read(&path).unwrap());
            for window_bytes in [STEP_BYTES, 1 << 20] {
                assert_eq!(claim(name, &file, window_bytes), Some(Claim::Whole { tensors: None }), "{name}");
                for len in 16..file.len() {
                    let found = claim(name, &file[..len], window_bytes);
                    assert!(matches!(found, Some(Claim::Cut { .. })), "{name} at {len}: {found:?}");
                }
            }
        }
    }

    proptest::proptest! {
        #[test]
        fn any_bytes_get_a_claim(rest in proptest::collection::vec(0..=255_u8, 0..2000)) {
            let torch = b"\x80\x02\x8a\x0a\x6c\xfc\x9c\x46\xf9\x20\x6a\xa8\x50\x19.ctorch\nFloatStorage\n";
            for (name, start) in [("a.msgpack", &b"\xde"[..]), ("a.pkl", b"\x80\x02}"), ("a.pt", torch)] {
                assert!(claim(name, &[start, &rest].concat(), STEP_BYTES).is_some());
            }
        }
    }
}
