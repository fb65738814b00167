//! AES-GCM, from whichever library is quicker on this processor. Both give the same bytes.
//!
//! AWS-LC uses the wide AES instructions only together with AVX-512, and ring only with AVX2. So ring is for processors
//! such as AMD's Zen 3. Either one alone would about double the cipher's cost on the other's: see `journal/hop.md`.

use ::ring::aead as ring;
use aws_lc_rs::aead as aws;

pub type Nonce = [u8; 12];

pub enum Gcm {
    AwsLc(aws::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

pub struct Forged;

impl Gcm {
    /// The key has 16 bytes or 32.
    pub fn new(key: &[u8]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Self::ring(key);
        }
        Self::aws_lc(key)
    }

    fn aws_lc(key: &[u8]) -> Self {
        let algorithm = if key.len() == 16 { &aws::AES_128_GCM } else { &aws::AES_256_GCM };
        Self::AwsLc(aws::LessSafeKey::new(aws::UnboundKey::new(algorithm, key).expect("its length")))
    }

    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "AWS-LC is the quicker there"))]
    fn ring(key: &[u8]) -> Self {
        let algorithm = if key.len() == 16 { &ring::AES_128_GCM } else { &ring::AES_256_GCM };
        Self::Ring(ring::LessSafeKey::new(ring::UnboundKey::new(algorithm, key).expect("its length")).into())
    }

    /// Appends a whole record.
    pub fn seal(&self, nonce: Nonce, content: &[u8], records: &mut Vec<u8>) {
        let header = header_of(content);
        records.extend(header);
        let is_sealed = match self {
            Self::AwsLc(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce);
                key.seal_out_of_place_append(nonce, aws::Aad::from(header), content, &[], records).is_ok()
            }
            Self::Ring(key) => {
                let (nonce, start) = (ring::Nonce::assume_unique_for_key(nonce), records.len());
                records.extend_from_slice(content);
                let tag =
                    key.seal_in_place_separate_tag(nonce, ring::Aad::from(header), &mut records[start..]);
                tag.map(|tag| records.extend_from_slice(tag.as_ref())).is_ok()
            }
        };
        assert!(is_sealed, "a record is far shorter than the cipher's limit");
    }

    /// Leaves anything in `sealed`.
    pub fn open(
        &self,
        nonce: Nonce,
        sealed: &mut [u8],
        tag: &[u8],
        content: &mut [u8],
    ) -> Result<(), Forged> {
        let Self::AwsLc(key) = self else {
            return self.open_in_place(nonce, sealed, tag).map(|()| content.copy_from_slice(sealed));
        };
        let (nonce, header) = (aws::Nonce::assume_unique_for_key(nonce), aws::Aad::from(header_of(sealed)));
        key.open_separate_gather(nonce, header, sealed, tag, content).or(Err(Forged))
    }

    pub fn open_in_place(&self, nonce: Nonce, sealed: &mut [u8], tag: &[u8]) -> Result<(), Forged> {
        let header = header_of(sealed);
        match self {
            Self::AwsLc(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce);
                key.open_in_place_separate_tag(nonce, aws::Aad::from(header), tag, sealed).or(Err(Forged))
            }
            Self::Ring(key) => {
                let (nonce, tag) =
                    (ring::Nonce::assume_unique_for_key(nonce), tag.try_into().or(Err(Forged))?);
                key.open_in_place_separate_tag(nonce, ring::Aad::from(header), tag, sealed, 0..)
                    .or(Err(Forged))
            }
        }
        .map(drop)
    }
}

fn header_of(content: &[u8]) -> [u8; super::HEADER_BYTES] {
    (content.len() as u32).to_le_bytes()
}

#[test]
fn each_library_opens_what_the_other_seals_unless_it_is_altered() {
    for (key, content) in [(&[1; 16][..], &[2; 1000][..]), (&[1; 32], b"a")] {
        let both = [Gcm::aws_lc(key), Gcm::ring(key)];
        for (sealer, opener, flip) in [(0, 1, 0), (1, 0, 0), (0, 1, 1), (1, 0, 1)] {
            let (mut record, mut opened) = (Vec::new(), vec![0; content.len()]);
            both[sealer].seal([3; 12], content, &mut record);
            let (sealed, tag) = record[super::HEADER_BYTES..].split_at_mut(content.len());
            tag[0] ^= flip;
            let is_opened = both[opener].open([3; 12], sealed, tag, &mut opened).is_ok();
            assert_eq!([is_opened, opened == content], [flip == 0; 2]);
        }
    }
}
