//! A move's file. Numbers follow its value on lines of their own, in binary, as spaces and tabs.

use chainload_model::Digest;

/// A mount that remembers a file's size cannot read one that has shrunk, so a head is padded to this. A tag's all fit.
const HEAD_BYTES: usize = 1280;

/// What a move sets.
pub trait Value: Clone + Send + Sync {
    const MAX_FILE_BYTES: usize;

    /// With no white space at its ends.
    fn encode(&self) -> String;

    fn decode(text: &str) -> Result<Self, String>;

    /// The version that must be [announced](super::announced) before this is written.
    fn version(&self) -> Option<Digest> {
        None
    }
}

/// The earliest builds that numbered their moves wrote only the value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move<V> {
    pub number: u64,
    pub value: V,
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

impl<V: Value> Move<V> {
    pub fn after(last: Option<&Self>, number: u64, value: V) -> Self {
        Self { number, value, unix_nanos: Some(unix_nanos()), follows: last.map(Self::id) }
    }

    pub fn decode(text: &str, number: u64) -> Result<Self, String> {
        let (value, numbers) = decode(text)?;
        let follows = match numbers[..] {
            [_, earlier, hash] if earlier < number => Some(MoveId { number: earlier, hash }),
            _ => None,
        };
        Ok(Self { number, value, unix_nanos: numbers.first().copied(), follows })
    }

    pub fn encode(&self) -> String {
        encode(&self.value, self.numbers())
    }

    fn numbers(&self) -> impl Iterator<Item = u64> {
        self.unix_nanos.into_iter().chain(self.follows.into_iter().flat_map(|it| [it.number, it.hash]))
    }

    /// Its number. A copy of it follows as white space, which 0.4.0 passes over.
    pub fn encode_head(&self) -> String {
        let (number, value) = (format!("{}\n", self.number), self.value.encode());
        let words =
            value.as_bytes().chunks(8).map(|it| it.iter().fold(0, |word, &it| word << 8 | u64::from(it)));
        let start = [self.id().hash, words.len() as u64];
        let copy = encode_numbers(start.into_iter().chain(words).chain(self.numbers()));
        let head = if number.len() + copy.len() > V::MAX_FILE_BYTES { number } else { number + &copy };
        format!("{head:\n<HEAD_BYTES$}")
    }

    pub fn map<W>(self, change: impl FnOnce(V) -> W) -> Move<W> {
        let Self { number, value, unix_nanos, follows } = self;
        Move { number, value: change(value), unix_nanos, follows }
    }

    pub fn id(&self) -> MoveId {
        MoveId { number: self.number, hash: hash(&self.encode()) }
    }
}

/// A copy that is damaged or cut short is none.
pub fn decode_head<V: Value>(text: &str) -> Result<(u64, Option<Move<V>>), String> {
    let number = text.trim().parse::<u32>().map_err(|it| it.to_string())?.into();
    let numbers = decode_numbers(text.lines().skip(1));
    let copy = || {
        let ([check, count], rest) = numbers.split_first_chunk()?;
        let (words, numbers) = rest.split_at_checked(*count as usize)?;
        let value = words.iter().flat_map(|it| it.to_be_bytes()).filter(|&it| it != 0).collect();
        let text = format!("{}\n{}", String::from_utf8(value).ok()?, encode_numbers(numbers.iter().copied()));
        Move::decode(&text, number).ok().filter(|it| it.id().hash == *check)
    };
    Ok((number, copy()))
}

pub fn encode(value: &impl Value, numbers: impl IntoIterator<Item = u64>) -> String {
    format!("{}\n{}", value.encode(), encode_numbers(numbers))
}

pub fn decode<V: Value>(text: &str) -> Result<(V, Vec<u64>), String> {
    Ok((V::decode(text.trim())?, decode_numbers(text[text.trim_end().len()..].lines().skip(1))))
}

pub fn encode_numbers(numbers: impl IntoIterator<Item = u64>) -> String {
    numbers.into_iter().map(|it| format!("{it:b}\n").replace('0', " ").replace('1', "\t")).collect()
}

pub fn decode_numbers<'a>(lines: impl Iterator<Item = &'a str>) -> Vec<u64> {
    lines.map_while(|line| u64::from_str_radix(&line.replace(' ', "0").replace('\t', "1"), 2).ok()).collect()
}

pub fn unix_nanos() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

pub fn hash(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_move_reads_back_and_is_its_value_to_whoever_trims_it(time: u64, follows: Option<(u32, u64)>, names in 0..3_usize) {
        use chainload_model::ModelRef;
        let (digest, number, unix_nanos) = (Digest::of(b""), u32::MAX.into(), Some(time));
        let follows = follows.map(|(number, hash)| MoveId { number: u64::from(number / 2), hash });
        let step = Move { number, value: Some(digest), unix_nanos, follows };
        assert_eq!(step.encode().trim(), digest.to_string());
        let head = step.encode_head();
        assert_eq!((head.trim().parse(), decode_head(&head)), (Ok(number), Ok((number, Some(step)))));
        assert_eq!(decode_head::<Option<Digest>>(&head[..head.trim_end_matches('\n').len() - 1]), Ok((number, None)));
        assert_eq!(Move::decode(&step.encode(), number), Ok(step));
        let step = Move { number, value: vec![ModelRef { name: "m".into(), digest }; names], unix_nanos, follows };
        assert_eq!(step.encode().split_whitespace().count(), names);
        assert_eq!(decode_head(&step.encode_head()), Ok((number, Some(step.clone()))));
        assert_eq!(Move::decode(&step.encode(), number), Ok(step));
    }
}
