//! Which protocol two agents speak: the older one's, if they are neighbours.
//!
//! So a build of version N must also speak N - 1, on every connection whose [`crate::Connection::protocol`]
//! says so. `docs/upgrading.md` has the rule that a change must follow.

use crate::WireError;

/// Raise this when any message between agents changes its meaning or its encoding, once for each release.
pub const PROTOCOL_VERSION: u16 = 8;

/// Builds of 4 and of 6 send other messages, even among themselves. There was no 5 or 7, which they would have admitted.
const FIRST_NEIGHBOURLY: u16 = 8;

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
            [(8, 8), (8, 9), (9, 8), (11, 10), (8, 10), (8, 6), (8, 7)].map(|(a, b)| agree(a, b).ok());
        assert_eq!(spoken, [Some(8), Some(8), Some(8), Some(10), None, None, None]);
    }
}
