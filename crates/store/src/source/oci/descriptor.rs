//! Whether a layer is a file, or an archive of files. Its labels alone cannot say: `oras push` calls every
//! file a tar, and other tools give an archive a file's name.

use std::collections::HashMap;

use serde::Deserialize;

/// Enough for a tar's first header, even once it is gzipped.
pub const SNIFF_BYTES: u64 = 4096;
const TAR_HEADER_BYTES: usize = 512;

/// ORAS names a file with this, whatever the layer's media type says.
const TITLE: &str = "org.opencontainers.image.title";
/// With this, the title is that of a folder, which the layer holds as an archive.
const UNPACK: &str = "io.deis.oras.content.unpack";
/// ModelPack's name for a file.
const FILE_PATH: &str = "org.cncf.model.filepath";
/// Docker marks so what an index holds about an image, such as how it was built.
const REFERENCE_TYPE: &str = "vnd.docker.reference.type";

/// How the media types of compressed layers end.
const COMPRESSIONS: [&str; 5] = ["gzip", "zstd", "xz", "bzip2", "lz4"];

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Descriptor {
    pub media_type: String,
    pub digest: String,
    pub size: u64,
    #[serde(default)]
    annotations: HashMap<String, String>,
}

#[derive(Debug, PartialEq)]
pub enum Packing<'a> {
    File {
        name: &'a str,
    },
    Tar,
    /// Or else nothing that we can take.
    CompressedTar(Compression),
}

#[derive(Debug, PartialEq)]
pub enum Compression {
    Gzip,
    Zstd,
}

impl Descriptor {
    pub fn is_attestation(&self) -> bool {
        self.annotations.contains_key(REFERENCE_TYPE)
    }

    pub fn name(&self) -> Option<&str> {
        self.names().next()
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        [TITLE, FILE_PATH]
            .into_iter()
            .filter_map(|key| Some(self.annotations.get(key)?.trim_start_matches("./")))
            .chain(self.ollamas_name())
    }

    /// An Ollama model may have several layers of a kind. The second `license` becomes `license-2`.
    pub fn number_repeats(layers: &mut [Self]) {
        let mut counts = HashMap::new();
        for layer in layers {
            let Some(name) = layer.ollamas_name().map(str::to_owned) else { continue };
            let count = *counts.entry(name.clone()).and_modify(|it| *it += 1).or_insert(1);
            let (stem, ending) = name.split_at(name.find('.').unwrap_or(name.len()));
            layer.annotations.extend((count > 1).then(|| (TITLE.into(), format!("{stem}-{count}{ending}"))));
        }
    }

    /// Ollama tells a model's parts apart only by their media types.
    fn ollamas_name(&self) -> Option<&str> {
        let is_named = [TITLE, FILE_PATH].iter().any(|key| self.annotations.contains_key(*key));
        match self.media_type.strip_prefix("application/vnd.ollama.image.").filter(|_| !is_named)? {
            "model" => Some("model.gguf"),
            "projector" => Some("projector.gguf"),
            "adapter" => Some("adapter.gguf"),
            other => Some(other),
        }
    }

    /// Or why we cannot take it. `start` is the layer's first [`SNIFF_BYTES`].
    pub fn packing(&self, start: &[u8]) -> Result<Packing<'_>, &'static str> {
        let (kind, name) = (&self.media_type, self.name().unwrap_or_default());
        let file = match self.name() {
            None => Err("has no file name"),
            Some(_) if self.names().any(|other| other != name) => Err("has two names"),
            Some(name) => Ok(Packing::File { name }),
        };
        if kind.ends_with(".raw") {
            return file;
        }
        let is_folder = self.annotations.get(UNPACK).is_some_and(|it| it == "true");
        let is_wrapped_tar = kind.contains("tar+") || kind.contains(".tar.") || is_named_as_wrapped_tar(name);
        if is_compressed(start) || COMPRESSIONS.iter().any(|ending| kind.ends_with(ending)) {
            // Such as a vocabulary that the engine itself unpacks. We can look inside no other kind.
            let is_a_file = name.ends_with(".gz") && gunzip_start(start).is_some_and(|it| !is_tar(&it));
            let is_a_file = is_a_file && !is_wrapped_tar && !is_folder;
            return match start {
                _ if is_a_file => file,
                [0x1f, 0x8b, ..] => Ok(Packing::CompressedTar(Compression::Gzip)),
                [0x28, 0xb5, 0x2f, 0xfd, ..] => Ok(Packing::CompressedTar(Compression::Zstd)),
                _ => Err(
                    "is compressed, so it cannot be read in ranges, and --upload unpacks only gzip and zstd",
                ),
            };
        }
        if is_wrapped_tar {
            return Err("is packed in a way that cannot be read in ranges");
        }
        let may_be_a_file = self.annotations.contains_key(TITLE) && !self.annotations.contains_key(FILE_PATH);
        let is_called_a_tar = is_folder || (kind.ends_with(".tar") && !may_be_a_file);
        match is_tar(start) {
            _ if name.ends_with(".tar") && start.iter().all(|&byte| byte == 0) => {
                Err("is named as a tar, but has no entries")
            }
            // PyTorch's examples save a zip as `model_best.pth.tar`.
            false if start.starts_with(b"PK\x03\x04") => file,
            _ if is_called_a_tar || name.ends_with(".tar") => Ok(Packing::Tar),
            true if name.is_empty() => Ok(Packing::Tar),
            true => Err("is a tar with a file's name, so it is unclear whether to unpack it"),
            false => file,
        }
    }
}

/// `model.tar.br` is one, and `checkpoint.tar.index.json` is not.
fn is_named_as_wrapped_tar(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(stem, _)| stem.ends_with(".tar"))
}

fn is_tar(start: &[u8]) -> bool {
    start.get(257..262) == Some(b"ustar")
}

fn is_compressed(start: &[u8]) -> bool {
    matches!(
        start,
        [0x1f, 0x8b, 0x08, ..] // gzip
            | [0x28, 0xb5, 0x2f, 0xfd, ..] // zstd
            | [0x04, 0x22, 0x4d, 0x18, ..] // lz4
            | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] // a frame that those two skip
            | [0xfd, b'7', b'z', b'X', b'Z', 0, ..]
            | [b'B', b'Z', b'h', b'1'..=b'9', b'1', b'A', b'Y', b'&', b'S', b'Y', ..]
    )
}

/// What a gzip begins with (RFC 1952), if `start` shows enough of that to tell a tar.
fn gunzip_start(start: &[u8]) -> Option<Vec<u8>> {
    const EXTRA: u8 = 4;
    const NAME_AND_COMMENT: [u8; 2] = [8, 16];
    const CHECKSUM: u8 = 2;
    let (&[0x1f, 0x8b, _, flags, ..], mut rest) = start.split_first_chunk::<10>()? else { return None };
    if flags & EXTRA != 0 {
        let (&len, after) = rest.split_first_chunk()?;
        rest = after.get(u16::from_le_bytes(len).into()..)?;
    }
    for _ in NAME_AND_COMMENT.iter().filter(|&flag| flags & flag != 0) {
        rest = rest.splitn(2, |&byte| byte == 0).nth(1)?;
    }
    let rest = rest.get(if flags & CHECKSUM != 0 { 2 } else { 0 }..)?;
    match miniz_oxide::inflate::decompress_to_vec_with_limit(rest, TAR_HEADER_BYTES) {
        Ok(whole) => Some(whole),
        Err(cut) => (cut.status == miniz_oxide::inflate::TINFLStatus::HasMoreOutput).then_some(cut.output),
    }
}

#[test]
fn no_archive_passes_for_a_file_unless_it_is_called_raw() {
    const ORAS: &str = "application/vnd.oci.image.layer.v1.tar";
    let (tar, gzip, plain) =
        (&[&[0; 257][..], b"ustar"].concat()[..], &b"\x1f\x8b\x08\0\0\0\0\0\0\0\x03\0"[..], &b"{}"[..]);
    let cases = [
        (ORAS, &[(TITLE, "config.json")][..], plain, "File"),
        (ORAS, &[(TITLE, "vocab.txt.gz")], gzip, "File"),
        (ORAS, &[(TITLE, "model.tar")], tar, "Tar"),
        (ORAS, &[(TITLE, "model"), (UNPACK, "true")], tar, "Tar"),
        (ORAS, &[(TITLE, "model.tar.gz")], gzip, "compressed"),
        (ORAS, &[(TITLE, "model")], gzip, "compressed"),
        (ORAS, &[(TITLE, "model.nemo")], tar, "unclear"),
        ("x.tar+gzip", &[(TITLE, "model")], gzip, "compressed"),
        ("x.tar+gzip", &[(TITLE, "model.gz")], gzip, "compressed"),
        ("x.tar+encrypted", &[(TITLE, "model")], plain, "packed"),
        ("x.tar", &[(TITLE, "w.bin"), (FILE_PATH, "w.bin")], tar, "Tar"),
        ("x.raw", &[(TITLE, "model.nemo")], tar, "File"),
        ("x.raw", &[], plain, "no file name"),
    ];
    for (kind, annotations, start, expected) in cases {
        let annotations = annotations.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        let layer = Descriptor { media_type: kind.into(), digest: String::new(), size: 0, annotations };
        let found = format!("{:?}", layer.packing(start));
        assert!(
            found.to_lowercase().contains(&expected.to_lowercase())
                && (expected != "Tar" || found == "Ok(Tar)"),
            "{kind} {:?}: {found}",
            layer.annotations
        );
    }
}
