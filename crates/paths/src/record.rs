//! The file in a copy's folder that has its manifest. The agent writes it, and a reader may hash its files by it.

pub const RECORD: &str = "record";
/// Its name in a copy of which 0.3.0 had only parts. It is only read.
pub const RECORD_OF_PARTS: &str = "record-of-parts";
pub const MAGIC: &[u8] = b"chainload replica 1\n";
