use std::{fs::File, io, ops::Range, path::Path, sync::Arc};

use memmap2::Mmap;
use safetensors::{Dtype, SafeTensors};

use crate::Error;

/// One tensor, in the agent's own memory. Its bytes stay right even after the lease has ended.
#[derive(Clone, Debug)]
pub struct Tensor {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    file: Arc<Mmap>,
    bytes: Range<usize>,
}

impl Tensor {
    pub fn bytes(&self) -> &[u8] {
        &self.file[self.bytes.clone()]
    }

    /// In the order that they lie in the file.
    pub(super) fn all_in(path: &Path) -> Result<Vec<Self>, Error> {
        let read = || {
            let file = Arc::new(map(&File::open(path)?)?);
            let (header_bytes, header) = SafeTensors::read_metadata(&file)
                .map_err(|cause| io::Error::new(io::ErrorKind::InvalidData, cause))?;
            let start = size_of::<u64>() + header_bytes;
            let tensor = |(name, info): (String, &safetensors::tensor::TensorInfo)| Self {
                name,
                dtype: info.dtype,
                shape: info.shape.clone(),
                file: file.clone(),
                bytes: start + info.data_offsets.0..start + info.data_offsets.1,
            };
            let mut tensors: Vec<_> = header.tensors().into_iter().map(tensor).collect();
            tensors.sort_by_key(|tensor| tensor.bytes.start);
            Ok(tensors)
        };
        read().map_err(|source| Error::File { path: path.into(), source })
    }
}

#[expect(unsafe_code, reason = "mapping a file")]
fn map(file: &File) -> io::Result<Mmap> {
    // SAFETY: a file that a reader can open is never written or truncated again; eviction only unlinks it.
    unsafe { Mmap::map(file) }
}
