//! Which protocol two agents speak: the older one's, if they are neighbours.
//!
//! So a build of version N must also speak N - 1, on every connection whose [`crate::Connection::protocol`]
//! says so. `docs/guides/upgrading.md` has the rule that a change must follow.

use crate::WireError;

/// Raise this when any message between agents changes its meaning or its encoding, once for each release.
pub const PROTOCOL_VERSION: u16 = 10;

/// No build speaks both this version and an earlier one.
const FIRST_NEIGHBOURLY: u16 = 9;

/// A greeting says 900 for 9. An agent of version 8 would take a bare 9 for its neighbour, and blame the secret when it
/// was refused. This way it blames the version.
const SCALE: u16 = 100;

pub(crate) fn encode(version: u16) -> [u8; 2] {
    (version * SCALE).to_be_bytes()
}

/// Refuses all but a version that we speak.
pub(crate) fn decode(bytes: [u8; 2]) -> Result<u16, WireError> {
    match u16::from_be_bytes(bytes) {
        said if said.is_multiple_of(SCALE) => agree(PROTOCOL_VERSION, said / SCALE).map(|_| said / SCALE),
        theirs => Err(WireError::Version { ours: PROTOCOL_VERSION, theirs }),
    }
}

pub(crate) fn agree(ours: u16, theirs: u16) -> Result<u16, WireError> {
    let older = ours.min(theirs);
    if ours.abs_diff(theirs) <= 1 && older >= FIRST_NEIGHBOURLY {
        Ok(older)
    } else {
        Err(WireError::Version { ours, theirs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_speak_the_older_version_and_others_do_not_speak() {
        let spoken =
            [(9, 9), (9, 10), (10, 9), (11, 10), (9, 11), (9, 8), (9, 7)].map(|(a, b)| agree(a, b).ok());
        assert_eq!(spoken, [Some(9), Some(9), Some(9), Some(10), None, None, None]);
    }
}
