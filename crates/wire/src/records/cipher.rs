//! The keys and nonces of one direction of a connection, and its cipher.
//!
//! That is AEGIS (RFC 10032), in two lanes. It uses the processor's AES instructions, and needs no multiplications, which are
//! most of AES-GCM's cost: see `journal/hop-passes.md`.

use aegis::{aegis128x2::Aegis128X2, aegis256x2::Aegis256X2};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};

use super::{HEADER_BYTES, TAG_BYTES};

/// At most 64 GiB.
pub(super) const RECORDS_A_KEY: u64 = 1 << 20;

/// It counts records, so a nonce is used once, and a record opens only in its own place. It must never be cloned.
pub(crate) struct Cipher {
    /// So many of `key` are used, and of `iv`: 16 or 32.
    key_bytes: usize,
    key: [u8; 32],
    iv: [u8; 32],
    /// Under this key so far.
    records: u64,
    next_secret: [u8; 32],
}

pub struct Forged;

/// Evaluates `$work` with `$aead` keyed for the next record. The library's two strengths share no trait.
macro_rules! with_next {
    ($cipher:ident, |$aead:ident| $work:expr) => {{
        let nonce = $cipher.next_nonce();
        if $cipher.key_bytes == 16 {
            let $aead = Aegis128X2::<TAG_BYTES>::new(&$cipher.key.as_chunks().0[0], &nonce.as_chunks().0[0]);
            $work
        } else {
            let $aead = Aegis256X2::<TAG_BYTES>::new(&$cipher.key, &nonce);
            $work
        }
    }};
}

impl Cipher {
    pub fn new(key_bytes: usize, secret: &[u8; 32]) -> Self {
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        let [key, iv, next_secret] = ["key", "iv", "next"].map(|label| {
            let (info, mut bytes) = ([label.as_bytes()], [0; 32]);
            secret.expand(&info, HKDF_SHA256).and_then(|it| it.fill(&mut bytes)).expect("one hash's length");
            bytes
        });
        Self { key_bytes, key, iv, records: 0, next_secret }
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// Writes a whole record at `start` in `records`, which grows if it must. Returns where that ends.
    pub fn seal(&mut self, content: &[u8], records: &mut Vec<u8>, start: usize) -> usize {
        let end = start + HEADER_BYTES + content.len() + TAG_BYTES;
        records.resize(records.len().max(end), 0);
        let (header, rest) = records[start..end].split_at_mut(HEADER_BYTES);
        let (sealed, tag) = rest.split_at_mut(content.len());
        header.copy_from_slice(&header_of(content));
        tag.copy_from_slice(&with_next!(self, |aead| {
            let mut encryptor = aead.encryptor(header);
            encryptor.update(content, sealed);
            encryptor.finalize()
        }));
        end
    }

    /// `record` is without its header. The library wipes what a forged one gave.
    pub fn open(&mut self, record: &[u8], content: &mut [u8]) -> Result<(), Forged> {
        let (sealed, tag) = record.split_last_chunk().ok_or(Forged)?;
        let header = header_of(sealed);
        with_next!(self, |aead| {
            let mut decryptor = aead.decryptor(&header, content);
            decryptor.update(sealed).and_then(|()| decryptor.finalize(tag)).map(drop)
        })
        .or(Err(Forged))
    }

    pub fn open_in_place(&mut self, record: &mut [u8]) -> Result<(), Forged> {
        let (sealed, tag) = record.split_last_chunk_mut().ok_or(Forged)?;
        let header = header_of(sealed);
        with_next!(self, |aead| aead.decrypt_in_place(sealed, tag, &header)).or(Err(Forged))
    }

    pub(super) fn next_nonce(&mut self) -> [u8; 32] {
        if self.records == RECORDS_A_KEY {
            *self = Self::new(self.key_bytes, &self.next_secret);
        }
        let mut nonce = self.iv;
        let counted = nonce[..self.key_bytes].iter_mut().rev();
        counted.zip(self.records.to_le_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.records += 1;
        nonce
    }
}

fn header_of(content: &[u8]) -> [u8; HEADER_BYTES] {
    (content.len() as u32).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The specification's second test vector for each strength. A tag depends on every byte before it.
    #[test]
    fn the_cipher_gives_the_published_answers() {
        let published = [
            (16, 0x5795544301997f93621b278809d6331b, 0x1aebc200804f405cab637f2adebb6d77),
            (32, 0x72120c2ea8236180d67859001f472907, 0x635d391828520bf1512763f0c8f5cdbd),
        ];
        for (key_bytes, start, tag) in published {
            let [key, iv] = [0, 16].map(|first| std::array::from_fn(|at| first + at as u8));
            let mut cipher = Cipher { key, iv, ..Cipher::new(key_bytes, &key) };
            let mut sealed = [0; 120];
            let found = with_next!(cipher, |aead| {
                let mut encryptor = aead.encryptor(&[1, 2, 3, 4].repeat(2));
                encryptor.update(&[4, 5, 6, 7].repeat(30), &mut sealed);
                encryptor.finalize()
            });
            assert_eq!([sealed.as_chunks().0[0], found].map(u128::from_be_bytes), [start, tag]);
        }
    }
}
