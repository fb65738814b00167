//! Coded chunks, as a peer or a rotten disk might give them.

use chainload_codec::{
    available, best, max_coded_len,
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
    for codec in available() {
        let (mut coded, mut decoded) = (Vec::new(), vec![0; raw.len()]);
        codec.encode(raw, &mut coded);
        assert!(coded.len() <= max_coded_len(raw.len()));
        assert!(best().decode(&coded, &mut decoded) == Ok(&[]) && decoded == raw);
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let weights = Format::ALL.map(|format| Weights::new(format).draw(4000, 1).split_off(1));
    let seed = |raw: Vec<u8>| {
        let mut seed = (raw.len() as u16 - 1).to_le_bytes().to_vec();
        best().encode(&raw, &mut seed);
        seed
    };
    weights.into_iter().chain([b"stored".to_vec(), vec![0; 9000]]).map(seed).collect()
}
