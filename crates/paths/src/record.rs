//! The file in a copy's folder that has its manifest. The agent writes it, and a reader may hash its files by it.

pub const RECORD: &str = "record";
/// Its name in a copy that has only parts, which 0.2.0 would complete at any cost in memory. With no record in sight,
/// it just keeps the files until their leases end.
pub const RECORD_OF_PARTS: &str = "record-of-parts";
pub const MAGIC: &[u8] = b"chainload replica 1\n";
