//! Every test runs on each instruction set that the processor has. `scripts/test-arm` adds ARM64's.

use chainload_codec::{
    BLOCK_BYTES, Codec, Effort, SAMPLE_BYTES, available, best, is_quick, max_coded_len, room_to_encode,
    synthetic::{Format, Weights},
};
use fastrand::Rng;

/// Checks both efforts, and returns the full coding.
fn round_trip(raw: &[u8]) -> Vec<u8> {
    let (full, mut appended) = (round_trip_with(Effort::Full, raw), vec![7]);
    round_trip_with(Effort::Quick, raw);
    best().encode(raw, &mut appended);
    assert!(appended[0] == 7 && appended[1..] == full);
    full
}

/// Checks that every codec writes the same bytes, and reads them back. Returns them.
fn round_trip_with(effort: Effort, raw: &[u8]) -> Vec<u8> {
    let encode = |codec: &dyn Codec, stale| {
        let mut coded = vec![stale; room_to_encode(raw.len())];
        let len = codec.encode_into(raw, effort, &mut coded);
        coded[..len].to_vec()
    };
    let portable = encode(available()[0], 0);
    assert!(portable.len() <= max_coded_len(raw.len()));
    for &codec in available() {
        let (coded, mut decoded) = (encode(codec, 0xff), vec![0xa5; raw.len()]);
        assert!(coded == portable, "{} codes {} bytes differently", codec.name(), raw.len());
        assert_eq!(codec.decode(&coded, &mut decoded), Ok(&[][..]), "{}", codec.name());
        assert!(decoded == raw, "{} decodes {} bytes wrongly", codec.name(), raw.len());
    }
    portable
}

fn size_left(raw: &[u8]) -> f64 {
    round_trip(raw).len() as f64 / raw.len() as f64
}

fn noise(len: usize, rng: &mut Rng) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes);
    bytes
}

/// Runs of weights, noise, zeros and bytes of a few values, at any alignment.
fn medley(weights: &[Weights], most_bytes: usize, rng: &mut Rng) -> Vec<u8> {
    let mut bytes = Vec::new();
    for _ in 0..rng.usize(1..4) {
        let len = rng.usize(..most_bytes) >> rng.usize(..6);
        bytes.extend(match rng.usize(..weights.len() + 3).checked_sub(3) {
            Some(format) => weights[format].draw(len, rng.u64(..)),
            None => {
                let kept = [0, 0xff, rng.u8(..), rng.u8(..) & rng.u8(..)][rng.usize(..4)];
                noise(len, rng).iter().map(|byte| byte & kept).collect()
            }
        });
    }
    bytes
}

#[test]
fn vector_instructions_are_used_where_there_are_any() {
    #[cfg(target_arch = "x86_64")]
    assert_eq!(best().name() != "portable", is_x86_feature_detected!("avx2"));
    #[cfg(target_arch = "aarch64")]
    assert_eq!(best().name(), "neon");
}

#[test]
fn every_format_shrinks_at_every_alignment_even_in_small_chunks() {
    for (format, most) in Format::ALL.into_iter().zip([0.68, 0.87, 0.845, 0.86, 0.74]) {
        let weights = Weights::new(format).draw(512 << 10, 1);
        for shift in 0..4 {
            for chunk_bytes in [32 << 10, 512 << 10] {
                let chunks = weights[shift..].chunks(chunk_bytes);
                let left = chunks.clone().map(size_left).sum::<f64>() / chunks.len() as f64;
                assert!(left < most, "{format:?} at {shift} in chunks of {chunk_bytes}: {left}");
            }
            assert!(
                available()
                    .iter()
                    .all(|codec| codec.is_promising(&weights[shift..][..SAMPLE_BYTES], Effort::Full))
            );
        }
    }
}

#[test]
fn the_quick_coding_leaves_three_quarters_of_bf16_and_lets_the_rest_be() {
    for format in Format::ALL {
        for shift in 0..2 {
            let raw = &Weights::new(format).draw(4 * BLOCK_BYTES, 1)[shift..];
            let (coded, is_bf16) = (round_trip_with(Effort::Quick, raw), matches!(format, Format::Bf16));
            let is_promising = best().is_promising(&raw[..SAMPLE_BYTES], Effort::Quick);
            assert_eq!([is_promising, is_quick(&coded), coded.len() * 100 < raw.len() * 76], [is_bf16; 3]);
        }
    }
}

#[test]
fn every_float_comes_back_from_every_row_of_a_quick_coding() {
    let mut raw = Weights::new(Format::Bf16).draw(16 << 20, 1);
    for row in 0..4 {
        // One row in 128, so that each block still looks like BF16.
        let floats = raw.chunks_mut(128 * 32).flat_map(|it| it[32 * row..][..32].as_chunks_mut().0);
        floats.zip(0..=u16::MAX).for_each(|(float, bits)| *float = bits.to_le_bytes());
        raw.rotate_right(128);
        assert!(round_trip_with(Effort::Quick, &raw).len() < raw.len());
    }
}

#[test]
fn each_tensor_of_a_chunk_is_coded_in_its_own_way() {
    let tensor = |format| Weights::new(format).draw(10 * BLOCK_BYTES + 1, 2);
    let left = size_left(&[Format::Fp32, Format::Bf16, Format::Fp8, Format::Bf16].map(tensor).concat());
    assert!(left < 0.765, "{left}");
}

#[test]
fn random_bytes_are_stored_as_they_are() {
    let raw = noise(2 << 20, &mut Rng::with_seed(3));
    assert_eq!(round_trip(&raw).len(), max_coded_len(raw.len()));
    assert!(!raw.chunks(SAMPLE_BYTES).any(|sample| best().is_promising(sample, Effort::Full)));
}

#[test]
fn any_bytes_of_any_length_come_back() {
    let (weights, mut rng) = (Format::ALL.map(Weights::new), Rng::with_seed(4));
    for len in (0..600).chain(BLOCK_BYTES - 5..BLOCK_BYTES + 5) {
        round_trip(&weights[len % weights.len()].draw(len, 0));
        round_trip(&vec![0; len]);
    }
    for _ in 0..300 {
        round_trip(&medley(&weights, 3 * BLOCK_BYTES, &mut rng));
    }
}

#[test]
fn a_coding_can_be_decoded_block_by_block() {
    let raw = Weights::new(Format::Bf16).draw(3 * BLOCK_BYTES + 999, 5);
    let (coded, mut decoded) = (round_trip(&raw), vec![0; raw.len()]);
    let left = decoded.chunks_mut(BLOCK_BYTES).try_fold(&coded[..], |left, raw| best().decode(left, raw));
    assert!(left == Ok(&[]) && decoded == raw);
}

#[test]
fn every_decoder_makes_the_same_of_a_damaged_coding() {
    let (weights, mut rng) = (Format::ALL.map(Weights::new), Rng::with_seed(6));
    let mut refused = 0;
    for case in 0..4000 {
        let raw = medley(&weights, 4000, &mut rng);
        let mut coded = round_trip_with(if case < 3000 { Effort::Full } else { Effort::Quick }, &raw);
        for _ in 0..rng.usize(1..4).min(coded.len()) {
            let at = rng.usize(..coded.len()) >> (rng.usize(..2) * 16);
            coded[at] = rng.u8(..) >> rng.usize(..8);
        }
        coded.extend(noise(rng.usize(..2) * 2000, &mut rng));
        let mut results = available().iter().map(|codec| {
            let mut decoded = vec![0; raw.len()];
            codec.decode(&coded, &mut decoded).map(|left| (left, decoded))
        });
        let portable = results.next().unwrap();
        refused += usize::from(portable.is_err());
        assert!(results.all(|result| result == portable));
    }
    assert!(refused > 300, "{refused}");
}

/// Disk tiers outlive upgrades, and agents of different versions share a fleet.
#[test]
fn the_format_does_not_change() {
    // One byte before 64 BF16 values, and one after. Two are neither 0.5, 1 nor 2, and the first is negative.
    let mut floats = [0x3f80u16; 64];
    floats[..5].copy_from_slice(&[0xbf81, 0x3f00, 0x4000, 0x4080, 0]);
    let raw = [&[7][..], floats.map(u16::to_le_bytes).as_flattened(), &[9]].concat();
    let level = [&[127, 126, 128][..], &0b11010u64.to_le_bytes(), &0b11100u64.to_le_bytes()].concat();
    let coded = [&[0b101, 7, 9, 3][..], &[0; 63], &[1], &level, &[129, 0]].concat();
    for codec in available() {
        let mut decoded = vec![0; raw.len()];
        assert_eq!(codec.decode(&coded, &mut decoded), Ok(&[][..]));
        assert_eq!(decoded, raw);
    }
}
