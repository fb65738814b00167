//! Whether a layer is a file, or an archive of files. Its labels alone cannot say: `oras push` calls every
//! file a tar, and other tools give an archive a file's name.

use std::collections::HashMap;

use serde::Deserialize;

/// Enough for a tar's first header.
pub const SNIFF_BYTES: u64 = 512;

/// ORAS names a file with this, whatever the layer's media type says.
const TITLE: &str = "org.opencontainers.image.title";
/// With this, the title is that of a folder, which the layer holds as an archive.
const UNPACK: &str = "io.deis.oras.content.unpack";
/// ModelPack's name for a file.
const FILE_PATH: &str = "org.cncf.model.filepath";

/// The ending of a compressed file's name and of its media type, and its first bytes.
const COMPRESSIONS: [(&str, &str, &[u8]); 4] = [
    (".gz", "gzip", b"\x1f\x8b\x08"),
    (".zst", "zstd", b"\x28\xb5\x2f\xfd"),
    (".xz", "xz", b"\xfd7zXZ\0"),
    (".bz2", "bzip2", b"BZh91AY&SY"),
];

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
    File { name: &'a str },
    Tar,
}

impl Descriptor {
    pub fn name(&self) -> Option<&str> {
        self.annotations.get(TITLE).or(self.annotations.get(FILE_PATH)).map(|it| it.trim_start_matches("./"))
    }

    /// Or why we cannot take it. `start` is the layer's first [`SNIFF_BYTES`].
    pub fn packing(&self, start: &[u8]) -> Result<Packing<'_>, &'static str> {
        let (kind, name) = (&self.media_type, self.name().unwrap_or_default());
        let file = self.name().map(|name| Packing::File { name }).ok_or("has no file name");
        if kind.ends_with(".raw") {
            return file;
        }
        let is_folder = self.annotations.get(UNPACK).is_some_and(|it| it == "true");
        let is_wrapped_tar = kind.contains("tar+") || kind.contains(".tar.");
        let compression = COMPRESSIONS.iter().find(|it| kind.ends_with(it.1) || start.starts_with(it.2));
        // Such as a vocabulary that the engine itself unpacks.
        let is_named_so = |ending| name.strip_suffix(ending).is_some_and(|stem| !stem.ends_with(".tar"));
        match compression {
            Some(&(ending, ..)) if is_named_so(ending) && !is_wrapped_tar && !is_folder => return file,
            Some(_) => return Err("is compressed, so it cannot be read in ranges"),
            None if is_wrapped_tar => return Err("is packed in a way that cannot be read in ranges"),
            None => {}
        }
        let may_be_a_file = self.annotations.contains_key(TITLE) && !self.annotations.contains_key(FILE_PATH);
        let is_called_a_tar = is_folder || (kind.ends_with(".tar") && !may_be_a_file);
        match start.get(257..262) == Some(b"ustar") {
            _ if is_called_a_tar => Ok(Packing::Tar),
            true if name.is_empty() || name.ends_with(".tar") => Ok(Packing::Tar),
            true => Err("is a tar with a file's name, so it is unclear whether to unpack it"),
            false => file,
        }
    }
}

#[test]
fn no_archive_passes_for_a_file_unless_it_is_called_raw() {
    const ORAS: &str = "application/vnd.oci.image.layer.v1.tar";
    let (tar, gzip, plain) = (&[&[0; 257][..], b"ustar"].concat()[..], &b"\x1f\x8b\x08\0"[..], &b"{}"[..]);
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
        assert!(found.contains(expected), "{kind} {:?}: {found}", layer.annotations);
    }
}
