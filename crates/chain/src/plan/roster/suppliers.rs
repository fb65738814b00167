//! A version that is whole somewhere needs only a few of its holders. In a large fleet the rest are *spared* a summons,
//! or each latecomer to an adapter would cost a call to every domain that has it.
//!
//! Nothing is read from storage while anyone is spared. Each that proves of no use has several more summoned, so if
//! none can supply the version, all are soon heard.

use std::collections::BTreeMap;

use super::{
    Roster,
    entry::{Entry, Reach},
};
use crate::{Addr, Part, Want, lot, talk::Lines, timing::ANSWER};

/// For each holder that is late, slow, in another site, or has only some of the version.
const REPLACEMENTS: usize = 3;
/// For a load that lasts.
const STANDBYS: usize = 2;

impl Roster {
    /// Takes those who need no summons out of the `absent`, and returns whether there were any.
    pub(super) fn spare(&mut self, absent: &mut BTreeMap<Addr, bool>, lines: &Lines) -> bool {
        let needy = self.present().filter(|it| is_needy(it)).count();
        self.needy_since = (needy > 0).then(|| self.needy_since.unwrap_or(lines.now));
        let strangers = absent.iter().filter(|&(_, has_followed)| !has_followed).map(|(&addr, _)| addr);
        let mut uncalled = Vec::from_iter(strangers.filter(|&addr| self.roll_call.is_uncalled(addr)));
        let more = if uncalled.is_empty() { 0 } else { self.shortage(needy, absent, lines) };
        if (1..uncalled.len()).contains(&more) {
            // Each load begins at another, or the same one would supply them all.
            let salt = self.present().filter(|it| is_needy(it)).fold(0, |all, it| all ^ it.lot());
            uncalled.sort_by_cached_key(|&addr| (!self.roll_call.is_prompt(addr), lot(addr, salt)));
        }
        uncalled.iter().skip(more).for_each(|addr| _ = absent.remove(addr));
        more < uncalled.len()
    }

    /// How many more must be summoned, for each of the `needy` to have a supplier.
    fn shortage(&self, needy: usize, absent: &BTreeMap<Addr, bool>, lines: &Lines) -> usize {
        let takers = || self.present().filter(|it| is_needy(it));
        let Some(site) = takers().next().map(|it| &it.state.site) else { return 0 };
        if takers()
            .any(|it| it.state.site != *site || it.reach == Reach::Proxied || !it.state.accused.is_empty())
        {
            return usize::MAX;
        }
        let can_supply = |it: &&Entry| it.holds(&Part::WHOLE) && it.can_feed() && it.state.site == *site;
        let (mut good, mut tried) = (self.present().filter(can_supply).count(), self.entries.len() - needy);
        for (&addr, _) in absent.iter().filter(|&(_, has_followed)| !has_followed) {
            let Some(is_coming) = self.roll_call.is_coming(addr, lines) else { continue };
            (good, tried) = (good + usize::from(is_coming), tried + 1);
        }
        let has_lasted = self.needy_since.is_some_and(|since| lines.waited_for_answer(since) > ANSWER);
        (needy + (tried - good) * REPLACEMENTS + usize::from(has_lasted) * STANDBYS).saturating_sub(good)
    }
}

fn is_needy(entry: &Entry) -> bool {
    entry.state.want != Want::Nothing && !(entry.holds(&Part::WHOLE) && entry.can_feed())
}

#[test]
fn a_fleet_that_has_lost_so_many_domains_that_it_is_small_spares_nobody() {
    let mut roster = Roster { is_anyone_spared: true, ..Roster::new(crate::Level::Fleet) };
    roster.call_roll(&[], 0, &mut Lines::new(([10, 0, 0, 1], 1).into(), crate::Time::ZERO));
    assert!(!roster.is_anyone_spared);
}
