//! Size left, and CPU-seconds a GB, on synthetic weights and on a safetensors file of FP32 weights cast to
//! each format. Each piece is in the CPU's cache when its turn comes, as it is in an agent.
//!
//! `cargo run --release -p chainload-codec --example measure [FILE]`

mod rivals;

use std::time::{Duration, Instant};

use chainload_codec::{
    Codec, available,
    synthetic::{Format, Weights},
};

const SYNTHETIC_BYTES: usize = 64 << 20;
const PIECE_BYTES: [usize; 2] = [256 << 10, 32 << 10];
/// Eight-bit weights share a scale in blocks of 128 by 128.
const SCALED_TOGETHER: usize = 128 * 128;

trait Contender {
    fn name(&self) -> &'static str;
    fn encode(&mut self, raw: &[u8], coded: &mut Vec<u8>);
    fn decode(&mut self, coded: &[u8], raw: &mut [u8]);
}

impl Contender for &dyn Codec {
    fn name(&self) -> &'static str {
        Codec::name(*self)
    }

    fn encode(&mut self, raw: &[u8], coded: &mut Vec<u8>) {
        Codec::encode(*self, raw, coded);
    }

    fn decode(&mut self, coded: &[u8], raw: &mut [u8]) {
        Codec::decode(*self, coded, raw).expect("a sound coding");
    }
}

fn main() {
    let file = std::env::args().nth(1).map(|path| std::fs::read(path).expect("a readable file"));
    println!("| data | codec | size | encode | decode | size at 32 KiB | encode | decode |");
    for format in Format::ALL {
        compare(&format!("synthetic {format:?}"), format, &Weights::new(format).draw(SYNTHETIC_BYTES, 1));
        if let Some(file) = &file {
            compare(&format!("real {format:?}"), format, &cast(file, format));
        }
    }
    let mut random = vec![0; SYNTHETIC_BYTES];
    fastrand::fill(&mut random);
    compare("random bytes", Format::Bf16, &random);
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

fn compare(name: &str, format: Format, raw: &[u8]) {
    let ours = available().iter().map(|&codec| Box::new(codec) as Box<dyn Contender>);
    for mut contender in ours.chain(rivals::all(format)) {
        print!("| {name} | {} |", contender.name());
        for piece_bytes in PIECE_BYTES {
            let (size, encoding, decoding) = measure(&mut *contender, raw, piece_bytes);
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

fn measure(contender: &mut dyn Contender, raw: &[u8], piece_bytes: usize) -> (usize, Duration, Duration) {
    let (mut coded, mut decoded) = (Vec::new(), vec![0; piece_bytes]);
    let (mut size, mut encoding, mut decoding) = (0, Duration::ZERO, Duration::ZERO);
    for piece in raw.chunks(piece_bytes) {
        coded.clear();
        let piece = &piece.to_vec()[..];
        let began = Instant::now();
        contender.encode(piece, &mut coded);
        let encoded = Instant::now();
        contender.decode(&coded, &mut decoded[..piece.len()]);
        (size, encoding, decoding) =
            (size + coded.len(), encoding + (encoded - began), decoding + encoded.elapsed());
        assert!(decoded[..piece.len()] == *piece);
    }
    (size, encoding, decoding)
}
