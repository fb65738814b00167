//! Takes the files out of a blob as its bytes arrive. None of them counts until the source's checksum has vouched for all.

use std::io::{self, BufReader, Read};

use aws_lc_rs::digest::Context;
use tokio::sync::mpsc::Receiver;

use super::{
    download::{Content, Download},
    oci::{
        archive::{self, Members},
        descriptor::{Compression, Packing, SNIFF_BYTES},
        entries::Entries,
        tree::{Changes, clean},
    },
};
use crate::{Selection, StoreError};

/// Is given a file's name, its size and its bytes.
pub type Keep<'a> = &'a mut dyn FnMut(&str, u64, &mut dyn Read) -> io::Result<()>;

struct Arriving {
    pieces: Receiver<Vec<u8>>,
    piece: io::Cursor<Vec<u8>>,
    checksum: Context,
}

impl Download {
    /// Blocks.
    pub fn unpack(
        &self,
        pieces: Receiver<Vec<u8>>,
        selection: &Selection,
        keep: Keep,
    ) -> Result<Changes, StoreError> {
        let mut bytes =
            Arriving { pieces, piece: Default::default(), checksum: self.checksum.begin(self.size) };
        let unsound = |cause| StoreError::Invalid(format!("cannot unpack {}: {cause}", self.path));
        let changes = self
            .take_files(&mut bytes, selection, keep)
            .map_err(|it| it.downcast().unwrap_or_else(unsound))?;
        _ = io::copy(&mut bytes, &mut io::sink());
        self.checksum.verify(&self.path, bytes.checksum).map(|()| changes)
    }

    fn take_files(&self, bytes: &mut Arriving, selection: &Selection, keep: Keep) -> io::Result<Changes> {
        let mut start = Vec::new();
        bytes.take(SNIFF_BYTES).read_to_end(&mut start)?;
        let packing = match &self.content {
            Content::File(name) => Packing::File { name },
            Content::Layer(layer) => {
                layer.packing(&start).map_err(|trouble| io::Error::other(format!("it {trouble}")))?
            }
        };
        let mut bytes = start.chain(bytes);
        let mut tar: Box<dyn Read> = match packing {
            Packing::File { name } => {
                if selection.takes(name) {
                    keep(name, self.size, &mut bytes)?;
                }
                return Ok(Changes::of_one_file(name, selection));
            }
            Packing::Tar => Box::new(bytes),
            Packing::CompressedTar(Compression::Gzip) => {
                Box::new(flate2::bufread::MultiGzDecoder::new(BufReader::with_capacity(1 << 18, bytes)))
            }
            Packing::CompressedTar(Compression::Zstd) => Box::new(zstd::Decoder::new(bytes)?),
        };
        let mut members = Members::default();
        let mut entries = Entries::new(&mut tar);
        while let Some(entry) = entries.next_entry()? {
            let path = clean(&String::from_utf8_lossy(&entry.path));
            if !members.changes.add_if_deletion(&path).map_err(io::Error::other)?
                && let Some(file) = members.add(&entry, selection)?
            {
                keep(&file.name, file.size, &mut entries)?;
            }
        }
        archive::check_is_padding(tar, "its last entry").map(|()| members.changes)
    }
}

impl Read for Arriving {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.position() == self.piece.get_ref().len() as u64 {
            let Some(piece) = self.pieces.blocking_recv() else { break };
            self.checksum.update(&piece);
            self.piece = io::Cursor::new(piece);
        }
        self.piece.read(buffer)
    }
}
