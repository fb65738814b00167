//! What peers have said, until the session has time to hear it.
//!
//! A short message can cost much work, and no rule can tell which beforehand. So the work is timed, and each address
//! may have half of the agent's thread. Beyond that its messages wait here, in order, while others go ahead.
//!
//! Ticks are paid for apart, and by coming less often. If they held messages back, the node would take for silent
//! the very peers that it has no time to hear.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
    time::{Duration, Instant},
};

use chainload_chain::{ConnId, Message};
use chainload_transport::{
    allowance::Share,
    backlog::Backlog,
    debts::{Debts, Stopwatch},
};

/// A session that has worked this long lets the agent's other tasks run.
pub const SLICE: Duration = Duration::from_millis(5);
/// However much they cost.
const LONGEST_TICK: Duration = Duration::from_millis(500);

pub struct Heard {
    pub conn: ConnId,
    pub from: IpAddr,
    /// `None` is the end of the connection.
    pub message: Option<(Message, Backlog, Share)>,
}

/// The ticks of all the sessions that one address called first may have a quarter of the thread.
#[derive(Default)]
pub struct Upkeep(Debts);

impl Upkeep {
    pub fn charge(&self, caller: IpAddr, work: Duration) {
        self.0.charge([caller].into_iter(), work * 2);
    }

    pub fn allows_tick(&self, caller: IpAddr, last: Instant) -> bool {
        let now = Instant::now();
        now - last >= LONGEST_TICK || !self.0.must_wait(caller, now)
    }
}

/// Allowances bound it: each message holds a share.
#[derive(Default)]
pub struct Hearing {
    fresh: VecDeque<Heard>,
    /// From addresses that have had to wait. No queue is empty.
    put_off: HashMap<IpAddr, VecDeque<Heard>>,
    /// The last turn ran out of time.
    pub is_behind: bool,
}

impl Hearing {
    pub fn push(&mut self, heard: Heard) {
        self.fresh.push_back(heard);
    }

    /// Hears all that may be heard, for up to a slice. Returns who said each. Starts `watch` if there was any.
    pub fn take_turn(
        &mut self,
        debts: &Debts,
        watch: &mut Option<Stopwatch>,
        mut hear: impl FnMut(Heard),
    ) -> Vec<IpAddr> {
        let (mut speakers, mut worked) = (Vec::new(), Duration::ZERO);
        while worked < SLICE
            && let Some(heard) = self.next(debts)
        {
            let (from, watch) = (heard.from, watch.get_or_insert_with(Stopwatch::start));
            hear(heard);
            let work = watch.lap();
            debts.charge([from].into_iter(), work);
            worked += work;
            speakers.push(from);
        }
        self.is_behind = worked >= SLICE;
        speakers
    }

    fn next(&mut self, debts: &Debts) -> Option<Heard> {
        let now = Instant::now();
        while let Some(heard) = self.fresh.pop_front() {
            if !self.put_off.contains_key(&heard.from) && !debts.must_wait(heard.from, now) {
                return Some(heard);
            }
            self.put_off.entry(heard.from).or_default().push_back(heard);
        }
        let (&from, queue) = self.put_off.iter_mut().find(|(from, _)| !debts.must_wait(**from, now))?;
        let heard = queue.pop_front();
        if queue.is_empty() {
            self.put_off.remove(&from);
        }
        heard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_that_add_up_come_less_often_but_still_come() {
        let (upkeep, [greedy, other]) =
            (Upkeep::default(), [66, 67].map(|host| IpAddr::from([127, 0, 0, host])));
        (0..100_000).for_each(|_| upkeep.charge(greedy, SLICE / 2));
        // It has not come yet, however long this test is held up.
        let just_now = Instant::now() + Duration::from_secs(3600);
        assert!(!upkeep.allows_tick(greedy, just_now) && upkeep.allows_tick(other, just_now));
        assert!(upkeep.allows_tick(greedy, Instant::now() - LONGEST_TICK));
    }

    #[test]
    fn a_turn_with_nothing_to_hear_reads_no_clock() {
        let mut watch = None;
        Hearing::default().take_turn(&Debts::default(), &mut watch, drop);
        assert!(watch.is_none());
    }

    #[test]
    fn an_address_that_has_had_its_time_waits_in_order_while_others_go_ahead() {
        let (debts, mut hearing) = (Debts::default(), Hearing::default());
        let [greedy, other] = [66, 67].map(|host| IpAddr::from([127, 0, 0, host]));
        for (conn, from) in (0..).map(ConnId).zip([greedy, other, greedy, other]) {
            hearing.push(Heard { conn, from, message: None });
        }
        let mut heard = Vec::new();
        debts.charge([greedy].into_iter(), Duration::from_secs(3600));
        for (debts, expected) in [(&debts, &[1, 3][..]), (&Debts::default(), &[1, 3, 0, 2])] {
            (0..4).for_each(|_| drop(hearing.take_turn(debts, &mut None, |it| heard.push(it.conn.0))));
            assert_eq!(heard, expected);
        }
    }
}
