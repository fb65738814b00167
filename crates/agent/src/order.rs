//! Keeps a late command from undoing a later one.
//!
//! Each command has a time, by this node's clock, after which its client was still there: when this node read it from
//! the socket, or found it in the fleet's record. So one that was given up before another was given has the
//! earlier time, however late it arrives. A restart forgets the times, and also ends every call.

use std::{collections::HashMap, sync::Arc, time::Instant};

use chainload_model::Digest;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// About 500 kB. Beyond it we forget, and take every command that is on its way for overtaken.
const MAX_REMEMBERED: usize = 4096;

#[derive(Clone, Default)]
pub struct Order(Arc<Mutex<Subjects>>);

/// What commands contend for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Pin(Digest),
    Copy(Digest),
}

#[derive(Clone, Copy)]
pub enum Wish {
    Keep,
    Remove,
}

/// No other command for its subject begins while this is held.
pub struct Turn {
    _held: OwnedMutexGuard<Latest>,
}

#[derive(Default)]
struct Subjects {
    latest: HashMap<Subject, Arc<tokio::sync::Mutex<Latest>>>,
    forgot: Option<Instant>,
}

/// The time of the latest command that has had its turn, for each wish.
struct Latest {
    keep: Option<Instant>,
    remove: Option<Instant>,
}

impl Order {
    /// Waits for the commands that have begun. `None` if the opposite has been wished since `given`.
    pub async fn turn(&self, subject: Subject, wish: Wish, given: Instant) -> Option<Turn> {
        let latest = self.0.lock().of(subject);
        let mut latest = latest.lock_owned().await;
        let Latest { keep, remove } = &mut *latest;
        let (same, opposite) = match wish {
            Wish::Keep => (keep, remove),
            Wish::Remove => (remove, keep),
        };
        if *opposite > Some(given) {
            return None;
        }
        *same = Some(given).max(*same);
        Some(Turn { _held: latest })
    }

    /// For a wish that stands for as long as it waits.
    pub async fn next_turn(&self, subject: Subject, wish: Wish) -> Turn {
        loop {
            if let Some(turn) = self.turn(subject, wish, Instant::now()).await {
                return turn;
            }
        }
    }
}

impl Subjects {
    fn of(&mut self, subject: Subject) -> Arc<tokio::sync::Mutex<Latest>> {
        if self.latest.len() >= MAX_REMEMBERED && !self.latest.contains_key(&subject) {
            self.latest.retain(|_, it| Arc::strong_count(it) > 1);
            self.forgot = Some(Instant::now());
        }
        let (keep, remove) = (self.forgot, self.forgot);
        self.latest.entry(subject).or_insert_with(|| Arc::new(Latest { keep, remove }.into())).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    fn pin(number: usize) -> Subject {
        Subject::Pin(Digest::of(&number.to_le_bytes()))
    }

    #[test]
    fn a_command_waits_for_one_that_has_begun_and_yields_only_to_a_later_opposite() {
        let (order, early) = (Order::default(), Instant::now());
        let turn = |subject, wish, given| order.turn(subject, wish, given).now_or_never();
        let late = early + Duration::from_secs(1);
        let begun = turn(pin(0), Wish::Keep, late);
        assert!(turn(pin(0), Wish::Remove, late).is_none());
        assert!(turn(pin(1), Wish::Remove, early).unwrap().is_some());
        drop(begun);
        assert!(turn(pin(0), Wish::Keep, early).unwrap().is_some());
        assert!(turn(pin(0), Wish::Remove, early).unwrap().is_none());
    }

    #[test]
    fn forgetting_lets_no_late_command_through() {
        let (order, early) = (Order::default(), Instant::now());
        let is_obeyed =
            |subject, wish, given| order.turn(subject, wish, given).now_or_never().unwrap().is_some();
        (0..=MAX_REMEMBERED).for_each(|number| _ = is_obeyed(pin(number), Wish::Keep, Instant::now()));
        assert_eq!(order.0.lock().latest.len(), 1);
        assert!(!is_obeyed(pin(0), Wish::Remove, early));
        assert!(is_obeyed(pin(0), Wish::Remove, Instant::now()));
    }
}
