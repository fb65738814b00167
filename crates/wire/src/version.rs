//! Which protocol two agents speak: the older one's, if they are neighbours.
//!
//! So a build of version N must also speak N - 1, on every connection whose [`crate::Connection::protocol`]
//! says so. `docs/upgrading.md` has the rule that a change must follow.

use crate::WireError;

/// Raise this when any message between agents changes its meaning or its encoding, once for each release.
pub const PROTOCOL_VERSION: u16 = 6;

/// Those before it had a handshake that could be passed on. There was no 5, which builds of 4 would have admitted.
const FIRST_NEIGHBOURLY: u16 = 6;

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
        let spoken = [(6, 6), (6, 7), (7, 6), (9, 8), (6, 8), (6, 4), (6, 5)].map(|(a, b)| agree(a, b).ok());
        assert_eq!(spoken, [Some(6), Some(6), Some(6), Some(8), None, None, None]);
    }
}
