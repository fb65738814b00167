//! Models of fresh bytes, and the check of a copy against them.

use std::{
    fmt,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use chainload_codec::synthetic::{Format, Weights};
use serde::Serialize;

const BLOCK_BYTES: usize = 1 << 20;

/// A published version.
#[derive(Clone, Debug)]
pub struct Model {
    /// `NAME@DIGEST`.
    pub reference: String,
    /// Where its files lie in the store.
    pub folder: String,
    pub bytes: u64,
    /// That folder on this machine: the truth that copies are compared with.
    pub source: PathBuf,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Shape {
    pub bytes: u64,
    pub files: usize,
    pub chunk_bytes: u64,
    pub data: Data,
}

/// What a model is made of. The weights are made up, and as compressible as trained ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Data {
    Bf16,
    Fp16,
    Fp32,
    Fp8,
    /// Bytes that cannot be compressed
    Random,
}

impl Data {
    fn weights(self) -> Option<Weights> {
        Some(Weights::new(match self {
            Self::Bf16 => Format::Bf16,
            Self::Fp16 => Format::Fp16,
            Self::Fp32 => Format::Fp32,
            Self::Fp8 => Format::Fp8,
            Self::Random => return None,
        }))
    }
}

impl fmt::Display for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Random => write!(f, "random bytes"),
            weights => write!(f, "made-up {} weights", format!("{weights:?}").to_uppercase()),
        }
    }
}

impl Shape {
    /// A few files, in chunks small enough that a small model has many.
    pub fn of(bytes: u64) -> Self {
        Self { bytes, files: 7, chunk_bytes: 64 << 10, data: Data::Random }
    }

    /// Writes bytes that no cache can have seen, in files of unequal sizes, some in a nested folder.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let (mut random, mut block) = (fastrand::Rng::new(), vec![0; BLOCK_BYTES]);
        let (mut unwritten, weights) = (self.bytes, self.data.weights());
        for number in 0..self.files {
            let files_left = (self.files - number) as u64;
            let share = unwritten / files_left;
            let mut size = if files_left == 1 { share } else { random.u64(share / 2..=share + share / 2) };
            unwritten -= size;
            let folder = dir.join(if number % 5 == 4 { "experts" } else { "" });
            fs::create_dir_all(&folder)?;
            let mut file = File::create(folder.join(format!("part-{number:05}.bin")))?;
            while size > 0 {
                let block = &mut block[..size.min(BLOCK_BYTES as u64) as usize];
                match &weights {
                    Some(weights) => weights.fill(block, &mut random),
                    None => random.fill(block),
                }
                file.write_all(block)?;
                size -= block.len() as u64;
            }
        }
        Ok(())
    }
}

impl Model {
    /// Fails unless `dir` holds exactly this model's files and bytes.
    pub fn check(&self, dir: &Path) -> anyhow::Result<()> {
        let files = list_files(&self.source)?;
        ensure!(list_files(dir)? == files, "{} does not hold the version's files", dir.display());
        for (path, _) in files {
            let copy = dir.join(&path);
            let same = same_bytes(&copy, &self.source.join(&path));
            ensure!(same.with_context(|| copy.display().to_string())?, "{} has wrong bytes", copy.display());
        }
        Ok(())
    }
}

/// Relative paths and sizes, sorted.
pub fn list_files(dir: &Path) -> anyhow::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in walkdir::WalkDir::new(dir).follow_links(true).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            files.push((entry.path().strip_prefix(dir)?.to_owned(), entry.metadata()?.len()));
        }
    }
    Ok(files)
}

fn same_bytes(one: &Path, other: &Path) -> io::Result<bool> {
    let mut sides = [(File::open(one)?, Vec::new()), (File::open(other)?, Vec::new())];
    loop {
        for (file, block) in &mut sides {
            block.clear();
            block.reserve(BLOCK_BYTES);
            file.take(BLOCK_BYTES as u64).read_to_end(block)?;
        }
        let [(_, one), (_, other)] = &sides;
        if one != other || one.is_empty() {
            return Ok(one == other);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_byte_or_an_extra_file_fails_the_check() {
        let [source, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut bytes = vec![7; BLOCK_BYTES + 5];
        for dir in [&source, &copy] {
            fs::write(dir.path().join("a"), &bytes).unwrap();
        }
        let model =
            Model { reference: "m".into(), folder: "m".into(), bytes: 0, source: source.path().into() };
        model.check(copy.path()).unwrap();
        fs::write(copy.path().join("b"), "").unwrap();
        assert!(model.check(copy.path()).is_err());
        fs::remove_file(copy.path().join("b")).unwrap();
        bytes[BLOCK_BYTES + 4] = 8;
        fs::write(copy.path().join("a"), &bytes).unwrap();
        assert!(model.check(copy.path()).is_err());
    }
}
