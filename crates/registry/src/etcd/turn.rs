//! Tells whether etcd's rollouts have gone back in time. No I/O.
//!
//! Each start or cancellation writes the next turn. An agent remembers the rollouts of the latest turn that it has seen,
//! and follows none from an earlier one.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Rollouts;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Turn {
    /// The key is not there.
    #[default]
    None,
    /// It says nothing that we can read.
    Unknown,
    /// The first turn draws the `series`, which the rest keep.
    Taken { series: u32, count: u64, date: Duration },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wishes {
    pub turn: Turn,
    pub rollouts: Rollouts,
}

impl Turn {
    pub fn next(self, date: Duration) -> Self {
        match self {
            Self::Taken { series, count, .. } => Self::Taken { series, count: count.saturating_add(1), date },
            Self::None | Self::Unknown => Self::Taken { series: fastrand::u32(..), count: 1, date },
        }
    }

    /// The count alone would undo a change that was made to a backup before anyone had brought it up to date.
    pub fn is_before(self, other: Self) -> bool {
        match (self, other) {
            (Self::Taken { series, count, date }, Self::Taken { series: same, count: more, date: later }) => {
                series == same && count < more && date <= later
            }
            _ => self == Self::None && other != Self::None,
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn agents_bring_back_the_last_change_that_one_of_them_saw_and_undo_no_later_one(
        history in proptest::collection::vec((0..7u8, 0..3usize), 0..50),
    ) {
        let (mut agents, [mut etcd, mut backup, mut last]) = <([Wishes; 3], [Wishes; 3])>::default();
        let look = |agent: &mut Wishes, etcd: &mut Wishes| match etcd.turn.is_before(agent.turn) {
            true => etcd.clone_from(agent),
            false => agent.clone_from(etcd),
        };
        for (now, (event, which)) in (0..).zip(history) {
            match event {
                0 => _ = etcd.rollouts.insert(which.to_string(), now.into()),
                1 => _ = etcd.rollouts.remove(&which.to_string()),
                2 => backup.clone_from(&etcd),
                3 => etcd = if which == 0 { Wishes::default() } else { backup.clone() },
                4 => agents[which].clone_from(&backup),
                _ => look(&mut agents[which], &mut etcd),
            }
            if event < 2 {
                etcd.turn = etcd.turn.next(Duration::from_secs(now));
                last.clone_from(&etcd);
            }
            let can_tell = |it: &Wishes| *it == last || it.turn.is_before(last.turn);
            let is_known = agents.contains(&last) && agents.iter().chain([&etcd]).all(can_tell);
            let mut settled = etcd.clone();
            agents.clone().iter_mut().for_each(|agent| look(agent, &mut settled));
            proptest::prop_assert!(settled == last || !(is_known || etcd == last));
        }
    }
}
