//! A tag's files. Each is documented to hold a digest.

use chainload_model::Digest;

use super::Tag;
use crate::moves::format::{Value, decode, encode, hash};

/// Stands in place of a digest. To delete the head instead would let a late request undo a later move.
const REMOVED: &str = "removed";

/// It has a move's number, and a seal that ties that to this tag and digest, since a person may edit the file, or copy
/// another tag's over it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Head {
    pub digest: Option<Digest>,
    /// `None` if 0.2.0 or a person wrote it. Since every move ends by writing the head, that is then the last word.
    pub number: Option<u64>,
}

impl Head {
    pub fn decode(text: &str, tag: &Tag) -> Result<Self, String> {
        let (digest, numbers) = decode(text)?;
        let is_sealed =
            |&number: &u64| number <= u32::MAX.into() && text == Self::encode(tag, digest, number);
        Ok(Self { digest, number: numbers.first().copied().filter(is_sealed) })
    }

    pub fn encode(tag: &Tag, digest: Option<Digest>, number: u64) -> String {
        let seal = hash(&format!("{tag} {}", digest.encode())) as u32;
        encode(&digest, [number, seal.into()])
    }
}

impl Value for Option<Digest> {
    const MAX_FILE_BYTES: usize = 4096;

    fn encode(&self) -> String {
        self.map_or(REMOVED.into(), |it| it.to_string())
    }

    fn decode(text: &str) -> Result<Self, String> {
        (text != REMOVED).then(|| text.parse::<Digest>()).transpose().map_err(|cause| cause.to_string())
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_head_keeps_its_number_for_its_own_tag_and_is_a_digest_to_whoever_trims_it(number: u32) {
        let (digest, [own, other]) = (Some(Digest::of(b"")), ["m:a", "m:b"].map(|it| it.parse().unwrap()));
        let text = Head::encode(&own, digest, number.into());
        assert_eq!(text.trim(), digest.unwrap().to_string());
        assert_eq!(Head::decode(&text, &own), Ok(Head { digest, number: Some(number.into()) }));
        assert_eq!(Head::decode(&text, &other), Ok(Head { digest, number: None }));
    }
}
