//! Made-up weights for tests, benchmarks and the demo, as compressible as trained ones and no more.

use fastrand::Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Bf16,
    Fp16,
    Fp32,
    /// E4M3.
    Fp8,
    Fp8E5m2,
}

/// Draws from a fixed stock of values, which is many times quicker than computing each.
pub struct Weights {
    format: Format,
    stock: Vec<u32>,
}

impl Format {
    pub const ALL: [Self; 5] = [Self::Bf16, Self::Fp16, Self::Fp32, Self::Fp8, Self::Fp8E5m2];

    pub fn width(self) -> usize {
        match self {
            Self::Fp8 | Self::Fp8E5m2 => 1,
            Self::Bf16 | Self::Fp16 => 2,
            Self::Fp32 => 4,
        }
    }

    /// The bits of the nearest float to `value`, which must be within the format's range.
    pub fn cast(self, value: f32) -> u32 {
        let (exponent_bits, mantissa_bits) = match self {
            Self::Bf16 => (8, 7),
            Self::Fp16 => (5, 10),
            Self::Fp32 => return value.to_bits(),
            Self::Fp8 => (4, 3),
            Self::Fp8E5m2 => (5, 2),
        };
        let rebiased = (value.abs() * 2f32.powi((1 << (exponent_bits - 1)) - 128)).to_bits();
        let magnitude = (rebiased + (1 << (22 - mantissa_bits))) >> (23 - mantissa_bits);
        u32::from(value < 0.0) << (exponent_bits + mantissa_bits) | magnitude
    }
}

impl Weights {
    /// Normal values with log-normal scales, like those of a trained matrix's rows.
    pub fn new(format: Format) -> Self {
        let mut rng = Rng::with_seed(0);
        let mut normal =
            || (-2.0 * (1.0 - rng.f32()).ln()).sqrt() * (std::f32::consts::TAU * rng.f32()).cos();
        // Eight-bit weights are scaled to fill their range.
        let scale = if format.width() == 1 { 40.0 } else { 0.02 };
        let mut value = || (scale * normal() * (0.35 * normal()).exp()).clamp(-448.0, 448.0);
        Self { format, stock: (0..=u16::MAX).map(|_| format.cast(value())).collect() }
    }

    pub fn fill(&self, bytes: &mut [u8], rng: &mut Rng) {
        rng.fill(bytes);
        let stock = |low, high| self.stock[usize::from(u16::from_le_bytes([low, high]))];
        match self.format.width() {
            1 => bytes.iter_mut().for_each(|byte| *byte = stock(*byte, rng.u8(..)) as u8),
            2 => {
                for float in bytes.as_chunks_mut::<2>().0 {
                    *float = (stock(float[0], float[1]) as u16).to_le_bytes();
                }
            }
            _ => {
                for [_, _, low, high] in bytes.as_chunks_mut().0 {
                    [_, _, *low, *high] = stock(*low, *high).to_le_bytes();
                }
            }
        }
    }

    pub fn draw(&self, len: usize, seed: u64) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.fill(&mut bytes, &mut Rng::with_seed(seed));
        bytes
    }
}
