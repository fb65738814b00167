//! Coded chunks, as a peer or a rotten disk might give them.

use chainload_codec::{
    Codec, Effort, available, best, max_coded_len, room_to_encode,
    synthetic::{Format, Weights},
};

use crate::Target;

pub const CODEC: Target = Target { name: "codec", seeds, run };

/// Two bytes of raw length, and a coding. Every instruction set must make the same of it.
fn run(bytes: &[u8]) -> bool {
    let Some((&len, coded)) = bytes.split_first_chunk() else { return false };
    round_trip(coded);
    let mut results = available().iter().map(|codec| {
        let mut raw = vec![0; usize::from(u16::from_le_bytes(len)) + 1];
        codec.decode(coded, &mut raw).map(|left| (left, raw))
    });
    let portable = results.next().expect("the portable codec");
    assert!(results.all(|result| result == portable));
    portable.inspect(|(_, raw)| round_trip(raw)).is_ok()
}

fn round_trip(raw: &[u8]) {
    for coded in available().iter().flat_map(|&codec| codings(codec, raw)) {
        let mut decoded = vec![0; raw.len()];
        assert!(coded.len() <= max_coded_len(raw.len()));
        assert!(best().decode(&coded, &mut decoded) == Ok(&[]) && decoded == raw);
    }
}

fn codings(codec: &dyn Codec, raw: &[u8]) -> [Vec<u8>; 2] {
    [Effort::Full, Effort::Quick].map(|effort| {
        let mut coded = vec![0; room_to_encode(raw.len())];
        let len = codec.encode_into(raw, effort, &mut coded);
        coded[..len].to_vec()
    })
}

fn seeds() -> Vec<Vec<u8>> {
    let mut weights = Format::ALL.map(|format| Weights::new(format).draw(4000, 1).split_off(1));
    // A zero strays from the quick coding's exponents.
    weights.iter_mut().for_each(|raw| raw[999..1003].fill(0));
    let seeds = |raw: Vec<u8>| {
        codings(best(), &raw).map(|it| [&(raw.len() as u16 - 1).to_le_bytes(), &it[..]].concat())
    };
    weights.into_iter().chain([b"stored".to_vec(), vec![0; 9000]]).flat_map(seeds).collect()
}
