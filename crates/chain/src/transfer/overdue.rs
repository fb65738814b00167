//! Taking a late fetch away from one source, so that another can be asked.
//!
//! A fetch is given up only for a source that is several times quicker. The time lost then counts against the
//! first, so if the hold-up is at our own end, each move must wait several times longer than the last.

use super::window::Window;
use crate::{Time, timing::ANSWER};

/// How many times quicker the other source must be.
pub const QUICKER: u32 = 4;

/// Whether a fetch that has `waited` in `window` should go to `other` instead. `left` is how long the rest of the
/// load will take: until its end is near, a late chunk keeps nobody waiting.
pub fn is_overdue(waited: Time, window: &Window, other: &Window, left: Time, now: Time) -> bool {
    // One that we have never tried may be as quick as this one has been.
    let usual = other.latest().or(window.latest()).unwrap_or(ANSWER);
    let queued = other.oldest().map_or(Time::ZERO, |(_, asked)| now - asked);
    waited > left.clamp(ANSWER / 2, ANSWER * 2).max(usual.max(queued) * QUICKER)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    fn after(took: u64, has_landed: bool) -> Window {
        let mut window = Window::default();
        window.start(0, 1000, Time::ZERO);
        window.end(0, has_landed, ms(150), ms(took));
        window
    }

    #[test]
    fn a_late_fetch_moves_sooner_when_it_holds_up_the_end() {
        let moves =
            |waited, left| is_overdue(ms(waited), &after(20, true), &after(20, true), ms(left), ms(9000));
        assert_eq!(
            [moves(300, 0), moves(400, 0), moves(400, 9000), moves(1500, 9000)],
            [false, true, false, true]
        );
    }

    #[test]
    fn a_source_that_was_always_this_slow_is_not_left_for_an_untried_one() {
        assert!(!is_overdue(ms(3000), &after(2000, true), &Window::default(), Time::ZERO, ms(9000)));
    }

    #[test]
    fn a_fetch_goes_back_only_after_much_longer_than_it_waited_there() {
        let moves =
            |waited| is_overdue(ms(waited), &Window::default(), &after(1000, false), Time::ZERO, ms(9000));
        assert!(!moves(3900) && moves(4100));
    }
}
