//! The virtual clock, and what is due when. Ties go in the order scheduled.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::Time;

pub struct Agenda<T> {
    pub now: Time,
    scheduled: u64,
    due: BinaryHeap<Reverse<(u64, u64, T)>>,
}

impl<T: Ord> Agenda<T> {
    pub fn new() -> Self {
        Self { now: Time::ZERO, scheduled: 0, due: BinaryHeap::new() }
    }

    pub fn at(&mut self, time: Time, what: T) {
        self.scheduled += 1;
        self.due.push(Reverse((time.max(self.now).as_nanos() as u64, self.scheduled, what)));
    }

    pub fn after(&mut self, delay: Time, what: T) {
        self.at(self.now + delay, what);
    }

    /// Moves the clock to the next thing due.
    pub fn pop(&mut self) -> Option<T> {
        let Reverse((nanos, _, what)) = self.due.pop()?;
        self.now = Time::from_nanos(nanos);
        Some(what)
    }
}
