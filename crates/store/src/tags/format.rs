//! A tag's files. Each is documented to hold a digest, and its readers trim white space. So numbers follow the digest
//! on lines of their own, in binary, as spaces and tabs.

use chainload_model::Digest;

use super::Tag;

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

/// The earliest builds that numbered their moves wrote only the digest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move {
    pub number: u64,
    pub digest: Option<Digest>,
    pub unix_nanos: Option<u64>,
    /// The last move that its writer saw.
    pub follows: Option<MoveId>,
}

/// Two stores, or two views of one, can give one number to different moves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MoveId {
    pub number: u64,
    hash: u64,
}

impl Head {
    pub fn decode(text: &str, tag: &Tag) -> Result<Self, String> {
        let (digest, numbers) = decode(text)?;
        let is_sealed =
            |&number: &u64| number <= u32::MAX.into() && text == Self::encode(tag, digest, number);
        Ok(Self { digest, number: numbers.first().copied().filter(is_sealed) })
    }

    pub fn encode(tag: &Tag, digest: Option<Digest>, number: u64) -> String {
        let seal = hash(&format!("{tag} {}", word(digest))) as u32;
        encode(digest, [number, seal.into()])
    }
}

impl Move {
    pub fn decode(text: &str, number: u64) -> Result<Self, String> {
        let (digest, numbers) = decode(text)?;
        let follows = match numbers[..] {
            [_, earlier, hash] if earlier < number => Some(MoveId { number: earlier, hash }),
            _ => None,
        };
        Ok(Self { number, digest, unix_nanos: numbers.first().copied(), follows })
    }

    pub fn encode(&self) -> String {
        let follows = self.follows.into_iter().flat_map(|it| [it.number, it.hash]);
        encode(self.digest, self.unix_nanos.into_iter().chain(follows))
    }

    pub fn id(&self) -> MoveId {
        MoveId { number: self.number, hash: hash(&self.encode()) }
    }
}

fn encode(digest: Option<Digest>, numbers: impl IntoIterator<Item = u64>) -> String {
    let lines = numbers.into_iter().map(|it| format!("{it:b}\n").replace('0', " ").replace('1', "\t"));
    format!("{}\n{}", word(digest), String::from_iter(lines))
}

fn decode(text: &str) -> Result<(Option<Digest>, Vec<u64>), String> {
    let digest = (text.trim() != REMOVED).then(|| text.trim().parse::<Digest>());
    let number = |line: &str| u64::from_str_radix(&line.replace(' ', "0").replace('\t', "1"), 2).ok();
    Ok((
        digest.transpose().map_err(|cause| cause.to_string())?,
        text.lines().skip(1).map_while(number).collect(),
    ))
}

fn word(digest: Option<Digest>) -> String {
    digest.map_or(REMOVED.into(), |it| it.to_string())
}

fn hash(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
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

    #[test]
    fn a_move_reads_back_and_is_a_digest_to_whoever_trims_it(time: u64, follows: Option<(u32, u64)>) {
        let follows = follows.map(|(number, hash)| MoveId { number: number.into(), hash });
        let step = Move { number: 1 << 32, digest: Some(Digest::of(b"")), unix_nanos: Some(time), follows };
        assert_eq!(step.encode().trim(), Digest::of(b"").to_string());
        assert_eq!(Move::decode(&step.encode(), step.number), Ok(step));
    }
}
