//! Which versions read at all. While there are no more of them than readers, all do. Otherwise they take turns.
//!
//! Brief ones, such as adapters, mostly wait for their plans, and hundreds of them would leave every model one reader. So
//! they take at most a quarter of the budget from lasting ones, and may go beyond it. What is left of twice the budget is
//! for reads that outlast their turns.
//!
//! Reads may hang, and versions may be many. Loads must finish all the same, so one that has waited long has a turn beyond the budget.

use std::time::Duration;

use crate::{Demand, order::worth};

/// Long beside a change of plan. While more versions wait than read, one that has brought a chunk ends sooner, so that all
/// of them have theirs within about this time.
const TURN: Duration = Duration::from_secs(4);
/// The longest that a version waits for a turn.
pub const LONGEST_WAIT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy)]
pub struct Turn {
    is_on: bool,
    /// This one is beyond the budget.
    is_extra: bool,
    has_read: bool,
    since: Duration,
}

pub struct Taker<'a> {
    pub demand: Demand,
    pub turn: &'a mut Turn,
}

impl Turn {
    pub fn new(now: Duration) -> Self {
        Self { is_on: false, is_extra: false, has_read: false, since: now }
    }

    pub fn handle_chunk(&mut self) {
        self.has_read = true;
    }

    pub fn is_on(self) -> bool {
        self.is_on
    }
}

/// Returns how many readers there are for those whose turn it is. A turn begins with one of the `free` slots, and lasting
/// prefetches take turns at `for_rollouts` of the places.
pub fn deal(all: &mut [Taker], budget: u32, mut free: u32, mut for_rollouts: u32, now: Duration) -> u32 {
    let lengths = [false, true].map(|is_brief| {
        let kind = || all.iter().filter(|it| it.demand.is_brief == is_brief);
        let on = kind().filter(|it| it.turn.is_on && !it.turn.is_extra).count() as u32;
        (TURN * on / (kind().count() as u32 - on).max(1)).min(TURN)
    });
    let is_over = |Taker { demand, turn }: &Taker| {
        turn.since + if turn.has_read { lengths[usize::from(demand.is_brief)] } else { TURN } <= now
    };
    // Those in mid-turn, then whoever has waited longest, and then those whose turns are over.
    let rank = |it: &Taker| match it.turn.is_on {
        true => (if is_over(it) { 2 } else { 0 }, now - it.turn.since),
        false => (1, it.turn.since),
    };
    all.sort_by(|a, b| rank(a).cmp(&rank(b)).then(worth(&b.demand).total_cmp(&worth(&a.demand))));
    let is_busy = |it: &Taker| it.turn.is_on || it.demand.reading > 0;
    let count = |is_it: &dyn Fn(&Taker) -> bool| all.iter().filter(|it| is_it(it)).count() as u32;
    let (lasting, most) = (count(&|it| !it.demand.is_brief), budget * 2 - budget.div_ceil(8));
    let yielded = count(&|it| it.demand.is_brief).min(budget.div_ceil(4));
    // A budget of one is not divided, so both kinds take their turns at it.
    let places = [(budget - yielded).max(1), most - lasting.min(1) * (budget - yielded)];
    let (mut on, mut kept) = ([0u32; 2], [0; 2]);
    for taker in all {
        let (kind, begins) = (usize::from(taker.demand.is_brief), u32::from(!is_busy(taker)));
        let Turn { is_on: was_on, is_extra, since, .. } = *taker.turn;
        let rollouts = u32::from(taker.demand.is_prefetch && !taker.demand.is_brief);
        // A place is kept for one that has yet to get a slot, or those that have theirs would pass it again and again.
        let mut has_place = kept[kind] < places[kind] && kept[0] + kept[1] < most && rollouts <= for_rollouts;
        if has_place {
            (kept[kind], for_rollouts) = (kept[kind] + 1, for_rollouts - rollouts);
            (has_place, free) = (begins <= free, free.saturating_sub(begins));
            on[kind] += u32::from(has_place);
        }
        let is_owed = if was_on { is_extra && !is_over(taker) } else { since + LONGEST_WAIT <= now };
        if (has_place || is_owed) != was_on {
            *taker.turn = Turn { is_on: !was_on, is_extra: !has_place, has_read: false, since: now };
        }
    }
    budget + if on[0] > 0 { on[1].saturating_sub(yielded) } else { 0 }
}
