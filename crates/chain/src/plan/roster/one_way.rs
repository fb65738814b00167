//! Members whose calls succeed in only one direction. They are heard, so nothing else would find them out until a call timed out.
//!
//! Either end of a call may be at fault, so it takes two facts: a mate has called in vain, and nobody else has got through
//! either. A member that nobody has answered knows both by itself.

use std::collections::BTreeSet;

use super::{Roster, Verdict};
use crate::{
    Addr, Cause, Proof,
    talk::{LATE_CALL, Lines, OneWay},
    timing::{BEAT, PENALTY, PROOF},
};

impl Roster {
    /// Such a member is a suspect at once, which relieves it of its duties. What only it holds is read again once it has
    /// left calls unanswered for as long as promise 5 asks.
    pub(super) fn find_one_way(&mut self, lines: &Lines) {
        // A queue or a pause would explain a late call.
        let is_prompt =
            |conn| lines.delay(conn) < BEAT && lines.overdue(conn).is_zero() && !lines.is_lagging();
        let callers =
            self.present().filter(|it| is_prompt(it.conn) && it.state.one_way != Some(OneWay::Inward));
        let called = BTreeSet::from_iter(callers.filter_map(|it| it.state.unanswered));
        for entry in self.entries.values_mut() {
            let is_found = is_prompt(entry.conn)
                && (entry.state.one_way == Some(OneWay::Inward) || called.contains(&entry.addr));
            let since = entry.one_way_since.or(is_found.then_some(lines.now));
            entry.one_way_since = since.filter(|_| entry.state.one_way.is_some());
            let has_lasted = entry.one_way_since.is_some_and(|at| lines.waited(at) + LATE_CALL > PROOF);
            if has_lasted && is_found && entry.state.one_way == Some(OneWay::Outward) {
                entry.quarantines += u32::from(entry.quarantine.is_none());
                entry
                    .quarantine
                    .get_or_insert((lines.now + PENALTY, Proof::new(Verdict(()), Cause::Faulty(entry.addr))));
            }
        }
    }

    pub fn is_one_way(&self, addr: Addr) -> bool {
        self.entries.get(&addr).is_some_and(|entry| entry.one_way_since.is_some())
    }
}
