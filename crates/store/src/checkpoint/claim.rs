//! What one file says of itself, read from its first bytes and sometimes its last.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::{gguf, names, onnx, safetensors::Header};

/// Enough to know any format by, and for the header of a small file.
const GLANCE_BYTES: u64 = 4 << 10;
/// The limit of safetensors for a header. Of a file that needs more, we say nothing.
pub const MAX_HEAD_BYTES: u64 = 100_000_000;
/// A Git LFS pointer has a URL and a SHA-256, and must be shorter than this range's end.
const POINTER_BYTES: std::ops::Range<u64> = 120..1024;
const POINTERS: [&[u8]; 4] = [
    b"version https://git-lfs.github.com/spec/",
    b"version https://hawser.",
    b"/annex/objects/",
    b"# xet version",
];
const WEB_PAGES: [&[u8]; 4] = [b"<!doctype html", b"<html", b"<?xml", b"{\"error\""];
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// A zip ends with a record of this size, and then a comment of up to 65,535 bytes.
const ZIP_END_BYTES: usize = 22;
const ZIP_TAIL_BYTES: u64 = ZIP_END_BYTES as u64 + 65_535;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim {
    /// It says nothing that we could check.
    Silent,
    /// It is as long as it says. Only a safetensors file gives its tensors.
    Whole {
        tensors: Option<BTreeSet<String>>,
    },
    /// A whole GGUF file, which is one of `count`. The first has number 0.
    Split {
        number: u64,
        count: u64,
    },
    /// The shard that holds each tensor.
    Index(BTreeMap<String, String>),
    /// It ends early.
    Cut {
        needs: Option<u64>,
    },
    /// It goes on after its last tensor.
    Overlong,
    Pointer,
    WebPage,
    /// It is not in the format that its name gives.
    Foreign,
}

/// Which bytes must be read before a file's claim is known.
#[derive(Debug)]
pub enum Need {
    Head(u64),
    Tail(u64),
}

/// A file, and what has been read of its two ends.
pub struct Ends<'a> {
    pub path: &'a str,
    pub size: u64,
    pub head: Vec<u8>,
    pub tail: Vec<u8>,
}

impl<'a> Ends<'a> {
    pub fn new(path: &'a str, size: u64) -> Self {
        Self { path, size, head: Vec::new(), tail: Vec::new() }
    }

    /// A need is always for more than has been read, and for no more than the file has.
    pub fn claim(&self) -> Result<Claim, Need> {
        let is_index = names::is_index(self.path);
        let has_format = is_index || names::is_weights(self.path);
        if !(has_format || names::may_be_pickle(self.path) || POINTER_BYTES.contains(&self.size)) {
            return Ok(Claim::Silent);
        }
        let head = self.head(GLANCE_BYTES)?;
        let text = without_mark(head).trim_ascii_start();
        let opens_with =
            |it: &&[u8]| text.get(..it.len()).is_some_and(|start| start.eq_ignore_ascii_case(it));
        match names::ending(self.path) {
            _ if self.size < POINTER_BYTES.end && POINTERS.iter().any(opens_with) => Ok(Claim::Pointer),
            _ if has_format && self.size == 0 => Ok(Claim::Cut { needs: None }),
            _ if has_format && WEB_PAGES.iter().any(opens_with) => Ok(Claim::WebPage),
            _ if is_index => self.index(),
            "safetensors" => self.safetensors(),
            "onnx" if head.starts_with(onnx::START) => Ok(onnx::claim(head, self.size)),
            _ if !names::may_be_weights(self.path) => Ok(Claim::Silent),
            _ if head.starts_with(b"GGUF") => gguf::claim(&self.head, self.size),
            "gguf" => Ok(Claim::Foreign),
            _ if head.starts_with(b"PK\x03\x04") => self.zip(),
            _ if head.starts_with(b"\x89HDF\r\n\x1a\n") => Ok(self.hdf5()),
            // A file that begins with zeros was allocated and not yet written.
            _ if has_format && head.iter().all(|&byte| byte == 0) => Ok(Claim::Foreign),
            _ => Ok(Claim::Silent),
        }
    }

    fn head(&self, bytes: u64) -> Result<&[u8], Need> {
        let bytes = bytes.min(self.size);
        self.head.get(..bytes as usize).ok_or(Need::Head(bytes))
    }

    fn index(&self) -> Result<Claim, Need> {
        #[derive(Deserialize)]
        struct Index {
            weight_map: BTreeMap<String, String>,
        }
        if self.size > MAX_HEAD_BYTES {
            return Ok(Claim::Silent);
        }
        Ok(match serde_json::from_slice(&as_strict_json(without_mark(self.head(self.size)?))) {
            Ok(Index { weight_map }) => Claim::Index(weight_map),
            Err(error) if error.is_eof() => Claim::Cut { needs: None },
            Err(_) => Claim::Foreign,
        })
    }

    fn safetensors(&self) -> Result<Claim, Need> {
        let start = match self.head.split_first_chunk() {
            Some((&length, [b'{', ..])) if u64::from_le_bytes(length) <= MAX_HEAD_BYTES => {
                8 + u64::from_le_bytes(length)
            }
            _ => return Ok(Claim::Foreign),
        };
        if start > self.size {
            return Ok(Claim::Cut { needs: None });
        }
        let Ok(Header { data_bytes, tensors }) = serde_json::from_slice(&self.head(start)?[8..]) else {
            return Ok(Claim::Foreign);
        };
        Ok(match start.saturating_add(data_bytes) {
            needs if needs > self.size => Claim::Cut { needs: Some(needs) },
            needs if needs < self.size => Claim::Overlong,
            _ => Claim::Whole { tensors },
        })
    }

    fn zip(&self) -> Result<Claim, Need> {
        if self.tail.is_empty() {
            return Err(Need::Tail(ZIP_TAIL_BYTES.min(self.size)));
        }
        let has_end = self.tail.windows(ZIP_END_BYTES).any(|it| it.starts_with(b"PK\x05\x06"));
        Ok(if has_end { Claim::Whole { tensors: None } } else { Claim::Cut { needs: None } })
    }

    /// Its superblock gives the address of the file's end, at a place that depends on the superblock's version.
    fn hdf5(&self) -> Claim {
        let at = match self.head[8..] {
            [0, _, _, _, _, 8, ..] => 40,
            [1, _, _, _, _, 8, ..] => 44,
            [2 | 3, 8, ..] => 28,
            _ => return Claim::Silent,
        };
        match self.head.get(at..).and_then(<[u8]>::first_chunk).map(|&end| u64::from_le_bytes(end)) {
            Some(needs) if needs <= self.size => Claim::Whole { tensors: None },
            needs => Claim::Cut { needs },
        }
    }
}

fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text)
}

/// Python writes and reads `NaN` and `Infinity` as numbers. Each becomes a zero, even if the text ends within it.
fn as_strict_json(mut text: &[u8]) -> Vec<u8> {
    let (mut strict, mut is_in_string) = (Vec::with_capacity(text.len()), false);
    while let Some(&byte) = text.first() {
        let is_next = |word: &&[u8]| !is_in_string && (text.starts_with(word) || word.starts_with(text));
        let number = [&b"NaN"[..], b"Infinity"].into_iter().find(is_next);
        let len = number.map_or(if byte == b'\\' { 2 } else { 1 }, <[u8]>::len).min(text.len());
        strict.extend(if number.is_some() { b"0" } else { &text[..len] });
        is_in_string ^= byte == b'"';
        text = &text[len..];
    }
    strict
}
