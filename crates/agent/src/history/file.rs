//! The records on disk. No load waits for them or fails with them.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use chainload_client::history::LoadRecord;

const NAME: &str = "loads.json";
/// More than the records that are kept can take.
const MOST_BYTES: u64 = 1 << 20;

/// A file that is missing or damaged has none.
pub fn read(folder: &Path) -> Vec<LoadRecord> {
    let parse = |file: File| serde_json::from_reader(BufReader::new(file.take(MOST_BYTES))).ok();
    File::open(folder.join(NAME)).ok().and_then(parse).unwrap_or_default()
}

pub fn write(folder: &Path, records: &[LoadRecord]) -> io::Result<()> {
    replace(&folder.join(NAME), &records)
}

pub fn replace(file: &Path, content: &impl serde::Serialize) -> io::Result<()> {
    let draft = file.with_extension("draft");
    let mut private = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    private.write_all(&serde_json::to_vec(content)?)?;
    fs::rename(draft, file)
}

/// With its name.
pub fn sync(file: &Path) -> io::Result<()> {
    file.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
}
