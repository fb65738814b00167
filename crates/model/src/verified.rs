use crate::Digest;

/// Bytes that matched their checksum. Nothing else makes one.
#[derive(Debug)]
pub struct VerifiedChunk<B = Vec<u8>>(B);

#[derive(Debug, thiserror::Error)]
#[error("the bytes do not match their checksum")]
pub struct Mismatch;

impl<B: AsRef<[u8]>> VerifiedChunk<B> {
    pub fn check(bytes: B, expected: Digest) -> Result<Self, Mismatch> {
        if Digest::of(bytes.as_ref()) == expected { Ok(Self(bytes)) } else { Err(Mismatch) }
    }

    pub fn bytes(&self) -> &[u8] {
        self.0.as_ref()
    }
}
