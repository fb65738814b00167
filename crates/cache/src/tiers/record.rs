//! What a replica says about itself, so that a restarted agent can take it up again.
//!
//! A record is checksummed, so a torn one is no record. On disk it is written twice over: one bad
//! sector would otherwise cost every chunk of the version.

use std::{fs, io, os::unix::fs::FileExt, sync::LazyLock};

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    Tier,
    ledger::layout::record_copies,
    tiers::{
        files::{open_for_writing, read},
        root::TierPath,
    },
};

/// Memory replicas from another boot are not trusted: their "memory" was a disk, and was never synced.
pub(crate) static BOOT: LazyLock<String> =
    LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());

pub(crate) const RECORD: &str = "record";
const MAGIC: &[u8] = b"chainload replica 1\n";

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub name: String,
    pub boot: String,
    pub files: Vec<Tier>,
    pub digest: Digest,
    pub manifest: Vec<u8>,
}

impl Record {
    pub fn write(&self, path: &TierPath, home: Tier) -> io::Result<()> {
        let mut bytes = postcard::to_extend(self, MAGIC.to_vec()).expect("a Vec takes any length");
        bytes.extend(Digest::of(&bytes).0);
        open_for_writing(path)?.write_all_at(&bytes.repeat(record_copies(home)), 0)
    }

    /// Mends a damaged copy from the sound one.
    pub fn read(path: &TierPath, home: Tier) -> io::Result<Self> {
        let bytes = read(path)?;
        let copy_bytes = (bytes.len() / record_copies(home)).max(1);
        let record = bytes.chunks(copy_bytes).find_map(Self::decode).ok_or(io::ErrorKind::InvalidData)?;
        if bytes.chunks(copy_bytes).any(|copy| *copy != bytes[..copy_bytes])
            && let Err(error) = record.write(path, home)
        {
            tracing::warn!(?path, %error, "cannot mend a damaged record");
        }
        Ok(record)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        (Digest::of(body).0 == *checksum).then_some(())?;
        postcard::from_bytes(body.strip_prefix(MAGIC)?).ok()
    }
}
