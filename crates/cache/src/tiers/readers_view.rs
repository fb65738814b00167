//! Reads a file as its readers would, whoever owns it now, and changes nothing.

use std::{
    fmt,
    io::{self, BufReader, ErrorKind, Read},
};

use chainload_model::{ChunkId, Digest, Manifest};

use super::{
    files::{kind, open_for_reading, stat},
    root::TierPath,
};

const PIECE_BYTES: usize = 256 << 10;

/// Why a file's readers must not go on.
#[derive(Clone, Copy)]
pub(crate) enum Flaw {
    Gone,
    Resized,
    Changed(ChunkId),
    /// Its bytes may be right again.
    Written,
    /// Its bytes may be right, but it is about to be taken away, and fetched again.
    GivenAway,
}

/// An error says nothing about the file.
pub(crate) fn find_flaw(manifest: &Manifest, file: usize, place: &TierPath) -> io::Result<Option<Flaw>> {
    if let Some(flaw) = find_plain_flaw(manifest, file, place)? {
        return Ok(Some(flaw));
    }
    let mut bytes = BufReader::with_capacity(PIECE_BYTES, open_for_reading(place)?);
    for id in manifest.chunks_of_file(file) {
        let (chunk, mut hasher) = (manifest.chunk(id), blake3::Hasher::new());
        io::copy(&mut bytes.by_ref().take(chunk.len.into()), &mut hasher)?;
        if Digest::from(hasher.finalize()) != chunk.hash {
            return Ok(Some(Flaw::Changed(id)));
        }
    }
    Ok(None)
}

/// One that shows without reading.
pub(crate) fn find_plain_flaw(
    manifest: &Manifest,
    file: usize,
    place: &TierPath,
) -> io::Result<Option<Flaw>> {
    match stat(place) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Some(Flaw::Gone))
        }
        Ok(found) if !kind(&found).is_file() => Ok(Some(Flaw::Gone)),
        found => Ok((found?.st_size as u64 != manifest.files()[file].size).then_some(Flaw::Resized)),
    }
}

/// It follows the file's name.
impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Gone => "was deleted or moved",
            Self::Resized => "was written, and has another size",
            Self::Written => "was written",
            Self::Changed(_) => "was written, or has rotted in memory",
            Self::GivenAway => "is no longer the agent's, and must be fetched again",
        })
    }
}
