//! Makes a start of a rollout act at most once, whichever answers are lost. No I/O.
//!
//! Each write holds only at the turn for which it was planned. So a refusal of its only copy shows that it never landed,
//! while a refusal of a later copy may be owed to the first.

#[derive(Default)]
pub struct Once {
    may_have_landed: bool,
}

impl Once {
    pub fn handle_refusal(&mut self, copies_sent: usize) {
        self.may_have_landed |= copies_sent > 1;
    }

    /// For a start that etcd does not show. If it had landed, a later change has ended it, and must hold.
    pub fn may_plan_again(&self) -> bool {
        !self.may_have_landed
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Event {
        Look,
        /// A copy of the write reaches etcd.
        Send {
            is_answered: bool,
        },
        /// It is held up on its way instead.
        Delay,
        ArriveLate,
        Cancel,
    }

    #[derive(Default)]
    struct Starter {
        once: Once,
        /// The turn that it has planned for, and how many copies it has sent.
        plan: Option<(u32, usize)>,
        delayed: Vec<u32>,
        landings: u32,
        has_succeeded: Option<bool>,
    }

    const EVENTS: &[Event] = &[
        Event::Look,
        Event::Look,
        Event::Send { is_answered: true },
        Event::Send { is_answered: false },
        Event::Delay,
        Event::ArriveLate,
        Event::Cancel,
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn a_start_lands_at_most_once_however_it_is_retried(history in vec((0..2usize, select(EVENTS)), 0..60)) {
            let (mut starters, mut turn, mut holder) = (<[Starter; 2]>::default(), 0, None);
            for (who, event) in history {
                let it = &mut starters[who];
                let mut arriving = None;
                match (event, &mut it.plan) {
                    (Event::Cancel, _) => (turn, holder) = (turn + 1, None),
                    (Event::ArriveLate, _) => arriving = it.delayed.pop(),
                    _ if it.has_succeeded.is_some() => {}
                    (Event::Look, None) if holder == Some(who) => it.has_succeeded = Some(true),
                    (Event::Look, None) if it.once.may_plan_again() => it.plan = Some((turn, 0)),
                    (Event::Look, None) => it.has_succeeded = Some(false),
                    (Event::Delay, Some((planned, copies))) => {
                        *copies += 1;
                        it.delayed.push(*planned);
                    }
                    (Event::Send { is_answered }, Some((planned, copies))) => {
                        (*copies, arriving) = (*copies + 1, Some(*planned));
                        if is_answered && *planned == turn {
                            it.has_succeeded = Some(true);
                        } else if is_answered {
                            it.once.handle_refusal(*copies);
                            it.plan = None;
                        }
                    }
                    _ => {}
                }
                if arriving == Some(turn) {
                    (turn, holder, it.landings) = (turn + 1, Some(who), it.landings + 1);
                }
                prop_assert!(it.landings == 1 || it.landings == 0 && it.has_succeeded != Some(true));
            }
        }
    }
}
