//! A manifest lists a version's files and the hash of each chunk. Its own hash is the version, so
//! anyone may hand one over. It holds no name and no location: the same bytes are the same version.

use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{ChunkId, Digest, MAX_CHUNKS};

const MAGIC: &[u8] = b"chainload manifest 1\n";
/// Adds the headers, deflated with the list of files: no chunk moves until the manifest has, and they would be most
/// of it. A version that has none keeps the first format.
const MAGIC_WITH_HEADERS: &[u8] = b"chainload manifest 2\n";
const DEFLATE_LEVEL: u8 = 6;
/// Lengths and a size take under 20 bytes for each file.
const MAX_LISTING_BYTES: usize =
    Manifest::MAX_HEADER_BYTES + Manifest::MAX_PATH_BYTES + 20 * Manifest::MAX_FILES;
const MAX_DEPTH: usize = 64;
/// Making a folder costs an agent a step for each level above it. This is the sum, and allows 262,144 folders at the fourth.
const MAX_FOLDER_LEVELS: usize = 1 << 20;

/// Always valid: paths are sorted, distinct and stay inside their directory, and every chunk has a hash.
#[derive(Debug)]
pub struct Manifest {
    digest: Digest,
    body: Body,
    /// The first chunk of each file. A chunk never spans files, and an empty file has none.
    first_chunks: Vec<ChunkId>,
    total_bytes: u64,
}

#[derive(Debug, Default)]
struct Body {
    chunk_bytes: u32,
    files: Vec<FileEntry>,
    hashes: Vec<Digest>,
    /// One for each file, or else empty.
    headers: Vec<Option<String>>,
    /// The files and headers as they were published, if there are any headers.
    deflated: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    pub path: String,
    pub size: u64,
}

/// Where a chunk lies, and what it must hash to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// An index into [`Manifest::files`].
    pub file: usize,
    pub offset: u64,
    pub len: u32,
    pub hash: Digest,
}

#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    #[error("the manifest does not match its digest: it is damaged or was tampered with")]
    Tampered,
    #[error("the manifest is malformed: {0}")]
    Malformed(&'static str),
    #[error("the manifest's path {0:?} is not a plain, distinct path inside the model's directory")]
    Path(String),
    #[error("its folders are more than 64 deep, or too many; publish the files in fewer folders")]
    Folders,
}

impl Manifest {
    /// 32 bytes for each of `MAX_CHUNKS`, and as much again for paths.
    pub const MAX_ENCODED_BYTES: usize = 256 << 20;
    /// A chunk is sometimes held whole in a buffer.
    pub const MAX_CHUNK_BYTES: u32 = 256 << 20;
    /// Of all files together. A checkpoint of 100,000 tensors has about 13 MB.
    pub const MAX_HEADER_BYTES: usize = 32 << 20;
    /// Each takes about 100 bytes of memory, however few it takes once deflated.
    pub const MAX_FILES: usize = 1 << 18;
    /// Of all files together.
    pub const MAX_PATH_BYTES: usize = 16 << 20;

    /// `files` are sorted by path, and `hashes` follow them chunk by chunk.
    pub fn new(chunk_bytes: u32, files: Vec<FileEntry>, hashes: Vec<Digest>) -> Result<Self, ManifestError> {
        let body = Body { chunk_bytes, files, hashes, ..Body::default() };
        Self::validate(Digest::of(&body.encode()), body)
    }

    /// Adds each file's safetensors header, if it has one. They become part of the version.
    pub fn with_headers(self, headers: Vec<Option<String>>) -> Result<Self, ManifestError> {
        let deflated = headers.iter().any(Option::is_some).then(|| {
            let listing = postcard::to_extend(&(&self.body.files, &headers), Vec::new());
            compress_to_vec(&listing.expect("a Vec takes any length"), DEFLATE_LEVEL)
        });
        let body = Body { headers, deflated, ..self.body };
        Self::validate(Digest::of(&body.encode()), body)
    }

    pub fn decode(bytes: &[u8], expected: Digest) -> Result<Self, ManifestError> {
        if Digest::of(bytes) != expected {
            return Err(ManifestError::Tampered);
        }
        let body = match (bytes.strip_prefix(MAGIC), bytes.strip_prefix(MAGIC_WITH_HEADERS)) {
            (Some(encoded), _) => Body::decode(encoded),
            (_, Some(encoded)) => Body::decode_with_headers(encoded),
            _ => return Err(ManifestError::Malformed("unknown format; upgrade this agent")),
        };
        let body = body.ok_or(ManifestError::Malformed("undecodable, or too large"))?;
        // Otherwise what we pass on to peers would have another digest.
        if body.encode() != bytes {
            return Err(ManifestError::Malformed("not in canonical form"));
        }
        Self::validate(expected, body)
    }

    pub fn encode(&self) -> Vec<u8> {
        self.body.encode()
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn chunk_bytes(&self) -> u32 {
        self.body.chunk_bytes
    }

    pub fn files(&self) -> &[FileEntry] {
        &self.body.files
    }

    pub fn find(&self, path: &str) -> Option<usize> {
        self.files().binary_search_by(|file| file.path.as_str().cmp(path)).ok()
    }

    /// The JSON at the start of a safetensors file. Versions in the first format have none.
    pub fn header(&self, file: usize) -> Option<&str> {
        self.body.headers.get(file)?.as_deref()
    }

    /// An upper bound on what the headers add to the encoding.
    pub fn header_bytes(&self) -> usize {
        self.body.headers.iter().map(|header| header.as_ref().map_or(1, |it| it.len() + 6)).sum()
    }

    /// Of the files and headers as they were published, which are kept too.
    pub fn deflated_bytes(&self) -> usize {
        self.body.deflated.as_ref().map_or(0, Vec::len)
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn chunk_count(&self) -> u32 {
        self.body.hashes.len() as u32
    }

    pub fn chunks_of_file(&self, file: usize) -> std::ops::Range<ChunkId> {
        self.first_chunks[file]..self.first_chunks.get(file + 1).copied().unwrap_or(self.chunk_count())
    }

    /// The chunk that holds this byte of a file, and the byte's offset in that.
    pub fn chunk_at(&self, file: usize, offset: u64) -> (ChunkId, u32) {
        let size = u64::from(self.chunk_bytes());
        (self.chunks_of_file(file).start + (offset / size) as ChunkId, (offset % size) as u32)
    }

    /// # Panics
    /// If `id` is not below [`Self::chunk_count`]. Check numbers that come from outside.
    pub fn chunk(&self, id: ChunkId) -> Chunk {
        let hash = self.body.hashes[id as usize];
        let file = self.first_chunks.partition_point(|&first| first <= id) - 1;
        let offset = u64::from(id - self.first_chunks[file]) * u64::from(self.chunk_bytes());
        let len = (self.files()[file].size - offset).min(self.chunk_bytes().into()) as u32;
        Chunk { file, offset, len, hash }
    }

    fn validate(digest: Digest, body: Body) -> Result<Self, ManifestError> {
        if !(1..=Self::MAX_CHUNK_BYTES).contains(&body.chunk_bytes) {
            return Err(ManifestError::Malformed("the chunk size is not between 1 byte and 256 MiB"));
        }
        let path_bytes: usize = body.files.iter().map(|file| file.path.len()).sum();
        if body.files.len() > Self::MAX_FILES || path_bytes > Self::MAX_PATH_BYTES {
            return Err(ManifestError::Malformed("more than 262,144 files, or 16 MiB of paths"));
        }
        if body.headers.iter().flatten().map(String::len).sum::<usize>() > Self::MAX_HEADER_BYTES {
            return Err(ManifestError::Malformed("more than 32 MiB of headers"));
        }
        check_paths(&body.files)?;
        check_folders(&body.files)?;
        if !body.headers.is_empty() && body.headers.len() != body.files.len() {
            return Err(ManifestError::Malformed("the headers do not match the files"));
        }
        let (mut first_chunks, mut count) = (Vec::with_capacity(body.files.len()), 0u64);
        for file in &body.files {
            first_chunks.push(count as ChunkId);
            count = count.saturating_add(file.size.div_ceil(body.chunk_bytes.into()));
        }
        if count > MAX_CHUNKS.into() {
            return Err(ManifestError::Malformed("too many chunks; use a larger chunk size"));
        }
        if count != body.hashes.len() as u64 {
            return Err(ManifestError::Malformed("the hashes do not match the file sizes"));
        }
        let total_bytes = body.files.iter().map(|file| file.size).sum();
        Ok(Self { digest, body, first_chunks, total_bytes })
    }
}

impl Body {
    fn encode(&self) -> Vec<u8> {
        let encoded = match &self.deflated {
            Some(deflated) => {
                postcard::to_extend(&(self.chunk_bytes, &self.hashes, deflated), MAGIC_WITH_HEADERS.to_vec())
            }
            None => postcard::to_extend(&(self.chunk_bytes, &self.files, &self.hashes), MAGIC.to_vec()),
        };
        encoded.expect("a Vec takes any length")
    }

    fn decode(encoded: &[u8]) -> Option<Self> {
        let (chunk_bytes, rest) = postcard::take_from_bytes(encoded).ok()?;
        let (files, rest) = take_one_for_each_file(rest)?;
        Some(Self { chunk_bytes, files, hashes: postcard::from_bytes(rest).ok()?, ..Self::default() })
    }

    fn decode_with_headers(encoded: &[u8]) -> Option<Self> {
        let (chunk_bytes, hashes, deflated): (_, _, &[u8]) = postcard::from_bytes(encoded).ok()?;
        let listing = decompress_to_vec_with_limit(deflated, MAX_LISTING_BYTES).ok()?;
        let (files, rest) = take_one_for_each_file(&listing)?;
        let (headers, _) = take_one_for_each_file(rest)?;
        Some(Self { chunk_bytes, files, hashes, headers, deflated: Some(deflated.to_vec()) })
    }
}

/// Looks at the list's length before making room for it.
fn take_one_for_each_file<T: DeserializeOwned>(bytes: &[u8]) -> Option<(Vec<T>, &[u8])> {
    let (count, _): (usize, _) = postcard::take_from_bytes(bytes).ok()?;
    (count <= Manifest::MAX_FILES).then(|| postcard::take_from_bytes(bytes).ok())?
}

fn check_paths(files: &[FileEntry]) -> Result<(), ManifestError> {
    let is_plain = |part: &str| !matches!(part, "" | "." | "..") && part.len() <= 255 && !part.contains('\0');
    // The previous path, on top of the earlier ones that it begins with.
    let mut stems: Vec<&str> = Vec::new();
    for FileEntry { path, .. } in files {
        let is_in_order = stems.last().is_none_or(|&previous| previous < path.as_str());
        while stems.pop_if(|stem| !path.starts_with(*stem)).is_some() {}
        let is_under_a_file = stems.last().is_some_and(|stem| path[stem.len()..].starts_with('/'));
        if path.len() > 2048 || !is_in_order || !path.split('/').all(is_plain) || is_under_a_file {
            return Err(ManifestError::Path(path.chars().take(2049).collect()));
        }
        stems.push(path);
    }
    Ok(())
}

/// The paths are sorted, so a folder is new unless the previous path is in it too.
fn check_folders(files: &[FileEntry]) -> Result<(), ManifestError> {
    let (mut previous, mut levels) = ("", 0);
    for FileEntry { path, .. } in files {
        for (depth, (end, _)) in (1..).zip(path.match_indices('/')) {
            levels += if previous.starts_with(&path[..=end]) { 0 } else { depth };
            if depth > MAX_DEPTH || levels > MAX_FOLDER_LEVELS {
                return Err(ManifestError::Folders);
            }
        }
        previous = path;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn manifest(files: &[(&str, u64)]) -> Result<Manifest, ManifestError> {
        let hashes = vec![Digest::of(b""); files.iter().map(|(_, size)| size.div_ceil(10) as usize).sum()];
        let files = files.iter().map(|&(path, size)| FileEntry { path: path.into(), size }).collect();
        Manifest::new(10, files, hashes)
    }

    #[test]
    fn chunks_skip_empty_files_and_end_with_their_file() {
        let manifest = manifest(&[("a", 0), ("b", 25), ("c", 0), ("d/e", 3), ("f", 0)]).unwrap();
        let chunks = (0..manifest.chunk_count()).map(|id| manifest.chunk(id));
        let places: Vec<_> = chunks.map(|chunk| (chunk.file, chunk.offset, chunk.len)).collect();
        assert_eq!(places, [(1, 0, 10), (1, 10, 10), (1, 20, 5), (3, 0, 3)]);
    }

    #[test]
    fn paths_that_escape_or_collide_are_refused() {
        for paths in [&["../a"][..], &["/etc/a"], &["a//b"], &["a", "a"], &["b", "a"], &["a", "a.x", "a/b"]] {
            let files: Vec<_> = paths.iter().map(|&path| (path, 1)).collect();
            assert!(matches!(manifest(&files), Err(ManifestError::Path(_))), "{paths:?}");
        }
    }

    #[test]
    fn folders_that_are_too_deep_or_too_many_are_refused_from_any_source() {
        let decode = |branches: usize, depth: usize, leaves: usize| {
            let path = |at| format!("{:06}/{}{at:06}", at / leaves, "a/".repeat(depth - 1));
            let files = (0..branches * leaves).map(|at| FileEntry { path: path(at), size: 0 }).collect();
            let bytes = Body { chunk_bytes: 10, files, ..Body::default() }.encode();
            Manifest::decode(&bytes, Digest::of(&bytes)).is_ok()
        };
        assert!(decode(1, 64, 1000) && decode(50_000, 5, 1));
        assert!(!decode(1, 65, 1) && !decode(1000, 64, 1));
    }

    #[test]
    fn headers_are_part_of_the_version_and_one_without_any_keeps_the_first_format() {
        let with = |header: Option<&str>| {
            let headers = vec![None, header.map(Into::into)];
            manifest(&[("a", 0), ("b", 0)]).unwrap().with_headers(headers).unwrap()
        };
        let first_format = b"chainload manifest 1\n\x0a\x02\x01a\0\x01b\0\0";
        assert_eq!(with(None).encode(), first_format);
        assert_eq!(Manifest::decode(first_format, with(None).digest()).unwrap().header(1), None);

        let second = with(Some("{}"));
        assert_ne!(second.digest(), with(Some("{ }")).digest());
        let decoded = Manifest::decode(&second.encode(), second.digest()).unwrap();
        assert_eq!((decoded.header(0), decoded.header(1)), (None, Some("{}")));
    }

    /// If this digest changes, publishing the same files again gives another version.
    #[test]
    fn headers_are_deflated_and_always_in_the_same_way() {
        let header: String =
            (0..500).map(|n| format!(r#""layers.{n}.weight":{{"dtype":"BF16"}},"#)).collect();
        let manifest = manifest(&[("a", 5)]).unwrap().with_headers(vec![Some(header.clone())]).unwrap();
        assert!(manifest.encode().len() < header.len() / 5);
        assert_eq!(
            manifest.digest().to_string(),
            "735bee1dec9883e2bc1c9f4c1092d3403bb99b0293fbf2e9111305e9811bcd5d"
        );
    }

    #[test]
    fn a_list_that_is_too_long_is_refused_before_it_is_built() {
        let (count, none) = (Manifest::MAX_FILES + 1, Vec::<Digest>::new());
        let encode = |magic: &[u8], body: Vec<u8>| [magic, &body].concat();
        let deflated = |listing: Vec<u8>| {
            let body = postcard::to_stdvec(&(10u32, &none, compress_to_vec(&listing, 1)));
            encode(MAGIC_WITH_HEADERS, body.unwrap())
        };
        let files = vec![FileEntry { path: String::new(), size: 0 }; count];
        let long_header = [Some(" ".repeat(MAX_LISTING_BYTES))];
        for bomb in [
            encode(MAGIC, postcard::to_stdvec(&(10u32, &files, &none)).unwrap()),
            deflated(postcard::to_stdvec(&(&files, &none)).unwrap()),
            deflated(postcard::to_stdvec(&(&none, vec![None::<String>; count])).unwrap()),
            deflated(postcard::to_stdvec(&(&files[..1], &long_header[..])).unwrap()),
        ] {
            let error = Manifest::decode(&bomb, Digest::of(&bomb)).unwrap_err();
            assert!(error.to_string().contains("too large"), "{error}");
        }
    }

    #[test]
    fn a_changed_byte_is_noticed() {
        let manifest = manifest(&[("a", 25)]).unwrap();
        let mut bytes = manifest.encode();
        assert_eq!(Manifest::decode(&bytes, manifest.digest()).unwrap().files(), manifest.files());
        *bytes.last_mut().unwrap() ^= 1;
        assert!(matches!(Manifest::decode(&bytes, manifest.digest()), Err(ManifestError::Tampered)));
    }
}
