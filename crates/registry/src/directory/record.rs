//! The record in a directory: numbered files, of which the highest counts. A link makes the next, and so takes no lock.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use super::{if_there, new_draft, number_of, paths_in};
use crate::{
    driver::Stored,
    keeper::date,
    record::{Record, time_left},
    unescape,
};

/// While a number is taken, nobody who is late can write it a second time.
const KEPT: u64 = 16;

fn latest(root: &Path) -> io::Result<Option<(u64, PathBuf)>> {
    Ok(paths_in(&root.join("record"))?.into_iter().filter_map(|path| Some((number_of(&path)?, path))).max())
}

/// Changes whenever the record does.
pub fn stamp(root: &Path) -> io::Result<Option<[u64; 3]>> {
    let Some((number, path)) = latest(root)? else { return Ok(None) };
    Ok(if_there(path.metadata())?.map(|it| [number, it.ino(), it.mtime_nsec() as u64]))
}

pub fn read(root: &Path) -> io::Result<Stored> {
    let Some((number, path)) = latest(root)? else { return Ok(Stored::default()) };
    Ok(Stored { text: String::from_utf8_lossy(&fs::read(path)?).into(), revision: number.to_string() })
}

/// Returns once the change would outlast a power cut, as would the folders that lead to it.
pub fn swap(root: &Path, revision: &str, text: &str) -> io::Result<bool> {
    let (folder, number) = (root.join("record"), revision.parse().unwrap_or(0u64).saturating_add(1));
    let (draft, mut file) = new_draft(&folder)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    let linked = written.and_then(|()| {
        let is_next = latest(root)?.map_or(0, |it| it.0) == number - 1;
        is_next.then(|| fs::hard_link(&draft, folder.join(format!("{number:010}")))).transpose()
    });
    _ = fs::remove_file(draft);
    match linked {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        Err(_) | Ok(None) => return Ok(false),
        Ok(Some(())) => {}
    }
    let (folder, device) = (folder.canonicalize()?, folder.metadata()?.dev());
    // We cannot have made one that we cannot open.
    for dir in folder.ancestors().enumerate().map(|(level, dir)| (level, File::open(dir))) {
        match dir {
            (_, Ok(dir)) if dir.metadata()?.dev() == device => dir.sync_all()?,
            (0, Err(error)) => return Err(error),
            _ => break,
        }
    }
    if latest(root)?.is_some_and(|it| it.0.saturating_sub(number) >= KEPT) {
        return Err(io::Error::other("many other changes were made while this one was being written"));
    }
    for old in paths_in(&folder)?
        .iter()
        .filter(|it| number_of(it).is_some_and(|it| number.saturating_sub(it) >= KEPT))
    {
        _ = fs::remove_file(old);
    }
    Ok(true)
}

pub fn earlier_rollouts(root: &Path) -> io::Result<Record> {
    let mut rollouts = Vec::new();
    for path in paths_in(&root.join("rollouts"))?.iter().filter(|it| !it.is_dir()) {
        let value = if_there(fs::read(path))?.and_then(|it| serde_json::from_slice(&it).ok());
        if let Some((key, value)) = path.file_name().and_then(|it| it.to_str()).zip(value) {
            let left = time_left(&value, date());
            rollouts.push((unescape(key), value, left));
        }
    }
    Ok(Record::of_earlier(Default::default(), rollouts))
}
