//! Which versions read at all. While there are no more of them than readers, all do. Otherwise they take turns.
//!
//! Brief ones, such as adapters, mostly wait for their plans, and hundreds of them would leave every model one reader. So
//! they take at most a quarter of the budget from lasting ones, and may go beyond it. What is left of twice the budget is
//! for reads that outlast their turns.
//!
//! Reads may hang, and versions may be many. Loads must finish all the same, so one that has waited long has a turn beyond the budget.

use std::time::Duration;

use crate::{Demand, order::worth};

/// Long beside a change of plan, and short beside the 25 s after which a starved load reads unbidden.
const TURN: Duration = Duration::from_secs(4);
/// The longest that a version waits for a turn.
const LONGEST_WAIT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy)]
pub struct Turn {
    is_on: bool,
    /// This one is beyond the budget.
    is_extra: bool,
    since: Duration,
}

pub struct Taker<'a> {
    pub demand: Demand,
    pub turn: &'a mut Turn,
}

impl Turn {
    pub fn new(now: Duration) -> Self {
        Self { is_on: false, is_extra: false, since: now }
    }

    pub fn is_on(self) -> bool {
        self.is_on
    }
}

/// Returns how many readers there are for those whose turn it is. Lasting prefetches take turns at `for_rollouts` of the places.
pub fn deal(all: &mut [Taker], budget: u32, mut for_rollouts: u32, now: Duration) -> u32 {
    // Those in mid-turn, then whoever has waited longest, and then those whose turns are over.
    let rank = |Taker { turn, .. }: &Taker| match turn.is_on {
        true => (if now < turn.since + TURN { 0 } else { 2 }, now - turn.since),
        false => (1, turn.since),
    };
    all.sort_by(|a, b| rank(a).cmp(&rank(b)).then(worth(&b.demand).total_cmp(&worth(&a.demand))));
    let is_busy = |it: &Taker| it.turn.is_on || it.demand.reading > 0;
    let count = |is_it: &dyn Fn(&Taker) -> bool| all.iter().filter(|it| is_it(it)).count() as u32;
    let (lasting, most) = (count(&|it| !it.demand.is_brief), budget * 2 - budget.div_ceil(8));
    let yielded = count(&|it| it.demand.is_brief).min(budget.div_ceil(4));
    // A budget of one is not divided, so both kinds take their turns at it.
    let places = [(budget - yielded).max(1), most - lasting.min(1) * (budget - yielded)];
    let (mut on, mut may_begin) = ([0; 2], (budget * 2).saturating_sub(count(&is_busy)));
    for taker in all {
        let (kind, begins) = (usize::from(taker.demand.is_brief), u32::from(!is_busy(taker)));
        let Turn { is_on: was_on, is_extra, since, .. } = *taker.turn;
        let rollouts = u32::from(taker.demand.is_prefetch && !taker.demand.is_brief);
        let has_place = on[kind] < places[kind]
            && on[0] + on[1] < most
            && begins <= may_begin
            && rollouts <= for_rollouts;
        if has_place {
            for_rollouts -= rollouts;
            (on[kind], may_begin) = (on[kind] + 1, may_begin - begins);
        }
        let is_owed = if was_on { is_extra && now < since + TURN } else { since + LONGEST_WAIT <= now };
        if (has_place || is_owed) != was_on {
            *taker.turn = Turn { is_on: !was_on, is_extra: !has_place, since: now };
        }
    }
    budget + if on[0] > 0 { on[1].saturating_sub(yielded) } else { 0 }
}
