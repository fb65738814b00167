//! Some of a version. The whole version is the part that has every file.

use crate::{ChunkSet, Digest, Manifest};

/// With more, a tmpfs would spend a page on each link to the part's folder.
const KEY_DIGITS: usize = 15;

/// The files that a reader's folder shows, and the chunks that it needs: theirs, and any others that it reads by range.
#[derive(Debug)]
pub struct Part {
    /// By their places in the manifest, in order.
    files: Vec<usize>,
    chunks: ChunkSet,
    bytes: u64,
    /// The hash and the length of its encoding, unless it is the whole version.
    encoded: Option<(Digest, usize)>,
}

impl Part {
    pub fn whole(manifest: &Manifest) -> Self {
        let (files, chunks) = ((0..manifest.files().len()).collect(), ChunkSet::all(manifest.chunk_count()));
        Self { files, chunks, bytes: manifest.total_bytes(), encoded: None }
    }

    /// These files, and these chunks besides.
    ///
    /// # Panics
    /// If the version has no such file.
    pub fn new(manifest: &Manifest, files: impl IntoIterator<Item = usize>, mut chunks: ChunkSet) -> Self {
        let mut files = Vec::from_iter(files);
        files.sort_unstable();
        files.dedup();
        if files.len() == manifest.files().len() {
            return Self::whole(manifest);
        }
        files.iter().for_each(|&file| _ = chunks.insert_range(manifest.chunks_of_file(file)));
        let part = Self { files, bytes: manifest.bytes_of(&chunks), chunks, encoded: None };
        let encoding = part.encode();
        Self { encoded: Some((Digest::of(&encoding), encoding.len())), ..part }
    }

    /// For a copy that no reader is shown.
    pub fn of_chunks(manifest: &Manifest, chunks: ChunkSet) -> Self {
        match chunks.len() == u64::from(manifest.chunk_count()) {
            true => Self::whole(manifest),
            false => Self::new(manifest, [], chunks),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let files: ChunkSet = self.files.iter().map(|&file| file as u32).collect();
        postcard::to_extend(&(files, &self.chunks), Vec::new()).expect("a Vec takes any length")
    }

    pub fn decode(manifest: &Manifest, bytes: &[u8]) -> Option<Self> {
        let (files, chunks): (ChunkSet, ChunkSet) = postcard::from_bytes(bytes).ok()?;
        (files.max() < Some(manifest.files().len() as u32) && chunks.max() < Some(manifest.chunk_count()))
            .then(|| Self::new(manifest, files.iter().map(|file| file as usize), chunks))
    }

    pub fn is_whole(&self) -> bool {
        self.encoded.is_none()
    }

    /// Tells it from the version's other parts, however it was asked for. The whole version has none.
    pub fn key(&self) -> Option<String> {
        self.encoded.map(|(digest, _)| digest.to_string()[..KEY_DIGITS].into())
    }

    pub fn encoded_bytes(&self) -> usize {
        self.encoded.map_or(0, |(_, bytes)| bytes)
    }

    pub fn files(&self) -> &[usize] {
        &self.files
    }

    /// Its place among [`Self::files`].
    pub fn place_of(&self, file: usize) -> Option<usize> {
        self.files.binary_search(&file).ok()
    }

    /// Whether it shows the file, or has a range of it.
    pub fn uses(&self, manifest: &Manifest, file: usize) -> bool {
        self.place_of(file).is_some() || self.chunks.range_cardinality(manifest.chunks_of_file(file)) > 0
    }

    pub fn chunks(&self) -> &ChunkSet {
        &self.chunks
    }

    /// Of its chunks.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

/// Among the parts of one version.
impl PartialEq for Part {
    fn eq(&self, other: &Self) -> bool {
        self.encoded == other.encoded
    }
}

impl Manifest {
    /// It takes a step for each file that has any of them, and not for each chunk.
    pub fn bytes_of(&self, chunks: &ChunkSet) -> u64 {
        let (mut bytes, mut next) = (chunks.len() * u64::from(self.chunk_bytes()), 0);
        while let Some(id) = chunks.range(next..).next() {
            next = self.chunks_of_file(self.chunk(id).file).end;
            if chunks.contains(next - 1) {
                bytes -= u64::from(self.chunk_bytes() - self.chunk(next - 1).len);
            }
        }
        bytes
    }
}
