//! Size left, and CPU-seconds a GB, on synthetic weights and on a safetensors file of FP32 weights cast to
//! each format. Each piece is in the CPU's cache when its turn comes, as it is in an agent.
//!
//! `cargo run --release -p chainload-codec --example measure [FILE]`

use std::time::{Duration, Instant};

use chainload_codec::{
    Codec, available,
    synthetic::{Format, Weights},
};

const SYNTHETIC_BYTES: usize = 64 << 20;
const PIECE_BYTES: [usize; 2] = [256 << 10, 32 << 10];
/// Eight-bit weights share a scale in blocks of 128 by 128.
const SCALED_TOGETHER: usize = 128 * 128;

fn main() {
    let file = std::env::args().nth(1).map(|path| std::fs::read(path).expect("a readable file"));
    println!("| data | codec | size | encode | decode | size at 32 KiB | encode | decode |");
    for format in Format::ALL {
        compare(&format!("synthetic {format:?}"), &Weights::new(format).draw(SYNTHETIC_BYTES, 1));
        if let Some(file) = &file {
            compare(&format!("real {format:?}"), &cast(file, format));
        }
    }
    let mut random = vec![0; SYNTHETIC_BYTES];
    fastrand::fill(&mut random);
    compare("random bytes", &random);
}

fn cast(safetensors: &[u8], format: Format) -> Vec<u8> {
    let (header_len, rest) = safetensors.split_first_chunk().expect("a safetensors file");
    let floats = rest[u64::from_le_bytes(*header_len) as usize..].as_chunks().0;
    let mut bytes = Vec::new();
    for block in floats.chunks(SCALED_TOGETHER) {
        let values = block.iter().map(|&float| f32::from_le_bytes(float));
        let peak = values.clone().fold(1e-9, |peak, value| value.abs().max(peak));
        let scale = if format.width() == 1 { 448.0 / peak } else { 1.0 };
        values.for_each(|value| bytes.extend(&format.cast(value * scale).to_le_bytes()[..format.width()]));
    }
    bytes
}

fn compare(name: &str, raw: &[u8]) {
    for &codec in available() {
        print!("| {name} | {} |", codec.name());
        for piece_bytes in PIECE_BYTES {
            let (size, encoding, decoding) = measure(codec, raw, piece_bytes);
            let per_gb = |time: Duration| time.as_secs_f64() / raw.len() as f64 * 1e9;
            print!(
                " {:.3} | {:.3} | {:.3} |",
                size as f64 / raw.len() as f64,
                per_gb(encoding),
                per_gb(decoding)
            );
        }
        println!();
    }
}

fn measure(codec: &dyn Codec, raw: &[u8], piece_bytes: usize) -> (usize, Duration, Duration) {
    let (mut coded, mut decoded) = (Vec::new(), vec![0; piece_bytes]);
    let (mut size, mut encoding, mut decoding) = (0, Duration::ZERO, Duration::ZERO);
    for piece in raw.chunks(piece_bytes) {
        coded.clear();
        let piece = &piece.to_vec()[..];
        let began = Instant::now();
        codec.encode(piece, &mut coded);
        let encoded = Instant::now();
        codec.decode(&coded, &mut decoded[..piece.len()]).expect("a sound coding");
        (size, encoding, decoding) =
            (size + coded.len(), encoding + (encoded - began), decoding + encoded.elapsed());
        assert!(decoded[..piece.len()] == *piece);
    }
    (size, encoding, decoding)
}
