//! Agents talk only if they speak the same protocol. Otherwise each says so, and loads without the other.

use crate::WireError;

/// Raise this when any message between agents changes its meaning or its encoding, once for each release.
/// There is no 11: an agent of version 10 would take that for one that it speaks, and blame the secret when it was refused.
pub const PROTOCOL_VERSION: u16 = 13;

/// A greeting says 1300 for 13. Versions before 9 said their bare numbers.
const SCALE: u16 = 100;

pub(crate) const ENCODED: [u8; 2] = (PROTOCOL_VERSION * SCALE).to_be_bytes();

pub(crate) fn check(bytes: [u8; 2]) -> Result<(), WireError> {
    let said = u16::from_be_bytes(bytes);
    let theirs = if said.is_multiple_of(SCALE) { said / SCALE } else { said };
    if bytes == ENCODED { Ok(()) } else { Err(WireError::Version { ours: PROTOCOL_VERSION, theirs }) }
}
