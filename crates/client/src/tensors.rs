//! Where a version's tensors lie, and reading them.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    path::Path,
    time::{Duration, Instant},
};

use chainload_model::{Digest, FileEntry, Selection};
use safetensors::{Dtype, SafeTensors, tensor::Metadata};

use crate::{
    Client, Error, Lease, LoadOptions, Mapped, ModelRef, Refusal, RefusalKind,
    client::unexpected,
    protocol::{Reply, Request},
};

/// A safetensors file begins with its header's length.
const LENGTH_BYTES: u64 = 8;
/// The format's own limit.
const MOST_HEADER_BYTES: u64 = 100_000_000;

/// One tensor. Its bytes stay right even after the lease has ended.
#[derive(Clone, Debug)]
pub struct Tensor {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    bytes: Mapped,
}

/// Where a tensor lies in its version, or some rows of one.
#[derive(Clone, Debug, PartialEq)]
pub struct TensorPlace {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    pub file: String,
    pub bytes: Range<u64>,
    /// The version that it was listed from. With `None`, the caller vouches for the place.
    pub version: Option<Digest>,
}

impl Tensor {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn at(place: &TensorPlace, bytes: Mapped) -> Self {
        Self { name: place.name.clone(), dtype: place.dtype, shape: place.shape.clone(), bytes }
    }

    /// In the order that they lie in the file.
    pub(crate) fn all_in(path: &Path) -> Result<Vec<Self>, Error> {
        let read = || {
            let file = Mapped::all_of(&File::open(path)?)?;
            let (header_bytes, header) = SafeTensors::read_metadata(&file).map_err(invalid)?;
            let mut places = TensorPlace::all_in(None, "", header_bytes, &header);
            places.sort_by_key(|place| place.bytes.start);
            let bytes = |it: &TensorPlace| file.slice(it.bytes.start as usize..it.bytes.end as usize);
            Ok(places.iter().map(|it| Self::at(it, bytes(it).expect("the header fits the file"))).collect())
        };
        read().map_err(|source| Error::File { path: path.into(), source })
    }
}

impl TensorPlace {
    /// Some of it along its first dimension. `None` if it lacks those rows, or they do not lie in whole bytes.
    pub fn rows(&self, rows: Range<usize>) -> Option<Self> {
        let (&count, rest) = self.shape.split_first()?;
        let (all, start) = (self.bytes.end - self.bytes.start, self.bytes.start);
        (rows.start <= rows.end && rows.end <= count && all.is_multiple_of(count as u64)).then(|| {
            let at = |row: usize| start + all / count.max(1) as u64 * row as u64;
            Self {
                shape: [&[rows.len()], rest].concat(),
                bytes: at(rows.start)..at(rows.end),
                ..self.clone()
            }
        })
    }

    pub fn add_to(&self, part: &mut Selection) {
        part.ranges.entry(self.file.clone()).or_default().push((self.bytes.start, self.bytes.end));
    }

    fn all_in(version: Option<Digest>, file: &str, header_bytes: usize, header: &Metadata) -> Vec<Self> {
        let at = |offset: usize| (LENGTH_BYTES + header_bytes as u64).saturating_add(offset as u64);
        Vec::from_iter(header.tensors().into_iter().map(|(name, info)| {
            let bytes = at(info.data_offsets.0)..at(info.data_offsets.1);
            Self { name, dtype: info.dtype, shape: info.shape.clone(), file: file.into(), bytes, version }
        }))
    }
}

impl Lease {
    /// Fails unless the lease has all of its bytes, and the place is this version's.
    pub fn tensor(&self, place: &TensorPlace) -> Result<Tensor, Error> {
        // Even with the same names and shapes, a longer header shifts every tensor.
        let model = &self.last_look.model;
        if place.version.is_some_and(|it| it != model.digest) {
            let cause = format!(
                "this place of {:?} is from another version; list the tensors of {model}",
                place.name
            );
            return Err(Refusal::new(RefusalKind::BadRequest, cause).into());
        }
        self.read(&place.file, place.bytes.clone()).map(|bytes| Tensor::at(place, bytes))
    }
}

impl Client {
    /// A version's files, in order of path. It fetches only the manifest.
    pub fn files(&self, model: &ModelRef, timeout: Option<Duration>) -> Result<Vec<FileEntry>, Error> {
        match self.ask_retrying(&Request::Files { model: model.clone() }, timeout, |_| {})? {
            Reply::Files { files, .. } => Ok(files),
            other => Err(unexpected(&other)),
        }
    }

    /// The tensors of all its safetensors files, in the order that they lie in. Of the files, it loads only the
    /// headers that the manifest lacks.
    pub fn tensors(&self, model: &ModelRef, timeout: Option<Duration>) -> Result<Vec<TensorPlace>, Error> {
        let began = Instant::now();
        let left = || timeout.map(|it| it.saturating_sub(began.elapsed()));
        let (mut headers, mut lacking) = (BTreeMap::new(), Vec::new());
        for FileEntry { path, .. } in self.files(model, left())?.into_iter().filter(|it| is_shard(&it.path)) {
            match self.ask_retrying(
                &Request::Describe { model: model.clone(), file: path.clone() },
                left(),
                |_| {},
            )? {
                Reply::File { header: Some(header), .. } => _ = headers.insert(path, header.into_bytes()),
                Reply::File { header: None, .. } => lacking.push((path, 0..LENGTH_BYTES)),
                other => return Err(unexpected(&other)),
            }
        }
        let lacking = self.fetch(model, lacking, left())?.into_iter().map(|(path, length)| {
            let length = u64::from_le_bytes(length.try_into().expect("it is as long as was asked"));
            (path, LENGTH_BYTES..LENGTH_BYTES + length.min(MOST_HEADER_BYTES))
        });
        headers.extend(self.fetch(model, lacking.collect(), left())?);
        let mut places = Vec::new();
        for (path, header) in headers {
            let parsed = serde_json::from_slice(&header)
                .map_err(|cause| Error::File { path: (&path).into(), source: invalid(cause) });
            places.extend(TensorPlace::all_in(Some(model.digest), &path, header.len(), &parsed?));
        }
        places.sort_by(|a, b| (&a.file, a.bytes.start).cmp(&(&b.file, b.bytes.start)));
        Ok(places)
    }

    /// One range of each of these files.
    fn fetch(
        &self,
        model: &ModelRef,
        wanted: Vec<(String, Range<u64>)>,
        timeout: Option<Duration>,
    ) -> Result<Vec<(String, Vec<u8>)>, Error> {
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let ranges =
            wanted.iter().map(|(path, range)| (path.clone(), vec![(range.start, range.end)])).collect();
        let part = Some(Selection { ranges, ..Selection::default() });
        let lease = self.load(model, &LoadOptions { part, timeout, ..LoadOptions::default() }, |_| {})?;
        wanted
            .into_iter()
            .map(|(path, range)| lease.read(&path, range).map(|it| (path, it.to_vec())))
            .collect()
    }
}

/// macOS leaves a file's attributes beside it, under its name with `._` in front.
pub(crate) fn is_shard(path: &str) -> bool {
    path.ends_with(".safetensors") && !format!("/{path}").contains("/._")
}

fn invalid(cause: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
