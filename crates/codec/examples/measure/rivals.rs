//! Libraries that could do the job. Each is told the format and the alignment, which ours must find.

use chainload_codec::synthetic::Format;
use fastlanes::BitPacking;
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::CParameter,
};

use crate::Contender;

pub fn all(format: Format) -> Vec<Box<dyn Contender>> {
    // Matches only cost time on exponents, so this leaves zstd little but its Huffman coder.
    let mut huffman = Zstd::new();
    huffman.0.set_parameter(CParameter::MinMatch(7)).unwrap();
    huffman.0.set_parameter(CParameter::HashLog(6)).unwrap();
    let planes = |name, inner| Box::new(Planes { name, inner, width: format.width(), symbols: Vec::new() });
    let mut all: Vec<Box<dyn Contender>> =
        vec![Box::new(Zstd::new()), planes("zstd on planes", Box::new(huffman))];
    if format == Format::Bf16 {
        all.extend([planes("fastlanes, 3 bits", Box::new(ThreeBits)) as Box<dyn Contender>, Box::new(Pco)]);
    }
    all
}

struct Zstd(Compressor<'static>, Decompressor<'static>);

impl Zstd {
    fn new() -> Self {
        Self(Compressor::new(1).unwrap(), Decompressor::new().unwrap())
    }
}

impl Contender for Zstd {
    fn name(&self) -> &'static str {
        "zstd -1"
    }

    fn encode(&mut self, raw: &[u8], coded: &mut Vec<u8>) {
        let start = coded.len();
        coded.resize(start + raw.len() + 1024, 0);
        let len = self.0.compress_to_buffer(raw, &mut coded[start..]).unwrap();
        coded.truncate(start + len);
    }

    fn decode(&mut self, coded: &[u8], raw: &mut [u8]) {
        self.1.decompress_to_buffer(coded, raw).unwrap();
    }
}

/// Gives `inner` the byte of each float that holds its exponent, and stores the others.
struct Planes {
    name: &'static str,
    inner: Box<dyn Contender>,
    width: usize,
    symbols: Vec<u8>,
}

impl Contender for Planes {
    fn name(&self) -> &'static str {
        self.name
    }

    fn encode(&mut self, raw: &[u8], coded: &mut Vec<u8>) {
        self.symbols.resize(raw.len() / self.width, 0);
        coded.resize(raw.len() - self.symbols.len(), 0);
        match self.width {
            1 => return self.inner.encode(raw, coded),
            2 => {
                for ((float, symbol), rest) in
                    raw.as_chunks().0.iter().zip(&mut self.symbols).zip(&mut *coded)
                {
                    let bits = u16::from_le_bytes(*float).rotate_left(1);
                    (*symbol, *rest) = ((bits >> 8) as u8, bits as u8);
                }
            }
            _ => {
                let rest = coded.as_chunks_mut::<3>().0;
                for ((float, symbol), rest) in raw.as_chunks().0.iter().zip(&mut self.symbols).zip(rest) {
                    [rest[0], rest[1], rest[2], *symbol] =
                        u32::from_le_bytes(*float).rotate_left(1).to_le_bytes();
                }
            }
        }
        self.inner.encode(&self.symbols, coded);
    }

    fn decode(&mut self, coded: &[u8], raw: &mut [u8]) {
        if self.width == 1 {
            return self.inner.decode(coded, raw);
        }
        let (rest, coded) = coded.split_at(raw.len() - self.symbols.len());
        self.inner.decode(coded, &mut self.symbols);
        if self.width == 2 {
            for ((float, &symbol), &rest) in raw.as_chunks_mut().0.iter_mut().zip(&self.symbols).zip(rest) {
                *float = (u16::from(symbol) << 8 | u16::from(rest)).rotate_right(1).to_le_bytes();
            }
        } else {
            let rest = rest.as_chunks().0;
            for ((float, &symbol), &[a, b, c]) in
                raw.as_chunks_mut().0.iter_mut().zip(&self.symbols).zip(rest)
            {
                *float = u32::from_le_bytes([a, b, c, symbol]).rotate_right(1).to_le_bytes();
            }
        }
    }
}

/// Three bits for each of the eight commonest neighbouring exponents, and three bytes for any other.
struct ThreeBits;

impl Contender for ThreeBits {
    fn name(&self) -> &'static str {
        "fastlanes"
    }

    fn encode(&mut self, raw: &[u8], coded: &mut Vec<u8>) {
        let mut counts = [0u32; 256];
        raw.iter().step_by(61).for_each(|&symbol| counts[usize::from(symbol)] += 1);
        let base = (0..=248).max_by_key(|&base| counts[base..][..8].iter().sum::<u32>()).unwrap() as u8;
        let (groups, tail) = raw.as_chunks::<1024>();
        coded.push(base);
        coded.extend(tail);
        for group in groups {
            let (offsets, mut packed) = (group.map(|symbol| symbol.wrapping_sub(base)), [0; 384]);
            u8::pack::<3, 384>(&offsets, &mut packed);
            coded.extend(packed);
            for (number, word) in offsets.as_chunks().0.iter().enumerate() {
                let mut outside = u64::from_le_bytes(*word) & u64::from_le_bytes([0xf8; 8]);
                while outside != 0 {
                    let place = outside.trailing_zeros() as usize / 8;
                    outside &= !(0xff << (8 * place));
                    let at = 8 * number + place;
                    coded.extend([(at >> 8) as u8, at as u8, group[at]]);
                }
            }
            coded.push(u8::MAX);
        }
    }

    fn decode(&mut self, coded: &[u8], raw: &mut [u8]) {
        let (groups, tail) = raw.as_chunks_mut::<1024>();
        let (base, mut coded) = (coded[0], &coded[1..]);
        tail.copy_from_slice(coded.split_off(..tail.len()).unwrap());
        for group in groups {
            u8::unpack::<3, 384>(coded.split_off(..384).unwrap().try_into().unwrap(), group);
            group.iter_mut().for_each(|symbol| *symbol = symbol.wrapping_add(base));
            while let [high @ ..4, low, symbol, ref rest @ ..] = *coded {
                group[usize::from(high) << 8 | usize::from(low)] = symbol;
                coded = rest;
            }
            coded = &coded[1..];
        }
    }
}

struct Pco;

impl Contender for Pco {
    fn name(&self) -> &'static str {
        "pco"
    }

    fn encode(&mut self, raw: &[u8], coded: &mut Vec<u8>) {
        let floats = raw.as_chunks().0.iter().map(|&float| u16::from_le_bytes(float).rotate_left(1));
        let config = pco::ChunkConfig::default()
            .with_compression_level(5)
            .with_mode_spec(pco::ModeSpec::Classic)
            .with_delta_spec(pco::DeltaSpec::NoOp);
        *coded = pco::standalone::simple_compress(&floats.collect::<Vec<_>>(), &config).unwrap();
    }

    fn decode(&mut self, coded: &[u8], raw: &mut [u8]) {
        let floats = pco::standalone::simple_decompress::<u16>(coded).unwrap();
        for (float, bits) in raw.as_chunks_mut().0.iter_mut().zip(floats) {
            *float = bits.rotate_right(1).to_le_bytes();
        }
    }
}
