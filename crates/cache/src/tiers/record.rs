//! What a replica says about itself, so that a restarted agent can take it up again.
//!
//! A record is checksummed, so a torn one is no record. On disk it is written twice over, in blocks that the two
//! copies do not share: one bad sector would otherwise cost every chunk of the version.

use std::{
    fs, io,
    os::unix::fs::{FileExt, PermissionsExt},
    sync::LazyLock,
};

use chainload_model::Digest;
use chainload_paths::record::MAGIC;
pub(crate) use chainload_paths::record::{RECORD, RECORD_OF_PARTS};
use serde::{Deserialize, Serialize};

use crate::{
    Tier,
    ledger::{
        contents::Contents,
        layout::{record_copies, record_copy_bytes},
    },
    tiers::{
        files::{open_existing, open_for_reading, open_for_writing},
        root::TierPath,
    },
};

/// Memory replicas from another boot are not trusted: their "memory" was a disk, and was never synced.
pub(crate) static BOOT: LazyLock<String> =
    LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());

const CHECKSUM_BYTES: usize = size_of::<Digest>();

/// The client reads these fields too, in this order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub name: String,
    pub boot: String,
    pub files: Vec<Tier>,
    pub digest: Digest,
    pub manifest: Vec<u8>,
}

impl Record {
    pub fn of(contents: &Contents) -> Self {
        let (name, layout) = (contents.name.clone(), &contents.layout);
        let files = layout.files().map(|file| layout.tier_of(file)).collect();
        let (digest, manifest) = (contents.manifest.digest(), contents.manifest.encode());
        Self { name, boot: BOOT.clone(), files, digest, manifest }
    }

    pub fn write(&self, path: &TierPath, home: Tier) -> io::Result<()> {
        let (file, bytes) = (open_for_writing(path)?, self.encode(home));
        file.write_all_at(&bytes, 0)?;
        if home != Tier::Disk {
            // For a reader whose agent is away. Whoever can reach it can read the version too.
            file.set_permissions(fs::Permissions::from_mode(0o644))?;
        }
        if file.metadata()?.len() > bytes.len() as u64 { file.set_len(bytes.len() as u64) } else { Ok(()) }
    }

    /// Mends a damaged copy from the sound one. The error is `InvalidData` only if all was read, and none is sound.
    pub fn read(path: &TierPath, home: Tier) -> io::Result<Self> {
        let file = open_for_reading(path)?;
        let copy_bytes = file.metadata()?.len() / record_copies(home) as u64;
        let read = |copy: usize| {
            let mut bytes = Vec::new();
            bytes.try_reserve_exact(copy_bytes as usize)?;
            bytes.resize(copy_bytes as usize, 0);
            file.read_exact_at(&mut bytes, copy as u64 * copy_bytes).map(|()| bytes)
        };
        let copies: Vec<io::Result<_>> = (0..record_copies(home)).map(read).collect();
        let Some((record, sound)) = copies.iter().flatten().find_map(|it| Some((Self::decode(it)?, it)))
        else {
            return Err(copies
                .into_iter()
                .find_map(Result::err)
                .unwrap_or(io::ErrorKind::InvalidData.into()));
        };
        for (copy, _) in (0..).zip(&copies).filter(|(_, it)| it.as_ref().ok() != Some(sound)) {
            match open_existing(path).and_then(|file| file.write_all_at(sound, copy * copy_bytes)) {
                Ok(()) => tracing::warn!(?path, "repaired a damaged record"),
                Err(error) => tracing::warn!(?path, %error, "cannot repair a damaged record"),
            }
        }
        Ok(record)
    }

    fn encode(&self, home: Tier) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, MAGIC.to_vec()).expect("a Vec takes any length");
        bytes.resize(record_copy_bytes(bytes.len() + CHECKSUM_BYTES, home) - CHECKSUM_BYTES, 0);
        bytes.extend(Digest::of(&bytes).0);
        bytes.repeat(record_copies(home))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        (Digest::of(body).0 == *checksum).then_some(())?;
        postcard::from_bytes(body.strip_prefix(MAGIC)?).ok()
    }
}
