//! A domain as the fleet planner sees it: one follower, summed up from its members.

use chainload_model::ChunkSet;

use super::domain::DomainPlanner;
use crate::{
    Addr, Want,
    talk::{Blame, Gauge, Lines, Speed, Standing},
};

/// Enough to fill a link, when each lends a sixteenth of one.
const MAX_LENDERS: usize = 16;

impl DomainPlanner {
    /// A domain is as fast as its fastest node, and at its limit if most importers are kept waiting.
    pub(super) fn speed(&mut self) -> Option<Speed> {
        let speeds =
            || self.layout.imports.iter().filter_map(|lane| Some(self.roster.entries.get(&lane.addr)?.speed));
        let is_limit =
            speeds().filter(|speed| speed.is_importing || speed.is_limit).count() * 2 > speeds().count();
        let speed = Speed {
            bytes_per_second: speeds().map(|speed| speed.bytes_per_second).max()?,
            is_limit,
            is_importing: false,
        };
        let has_moved =
            speed.bytes_per_second.abs_diff(self.speed.bytes_per_second) > self.speed.bytes_per_second / 4;
        (has_moved || is_limit != self.speed.is_limit).then(|| self.speed = speed).map(|()| speed)
    }

    /// It waits on a domain that feeds it, if any member waits on one of that domain's exits.
    pub(super) fn gauge(&self) -> Gauge {
        let is_awaited = |addr| self.roster.entries.values().any(|e| e.gauge.waiting_on == Some(addr));
        let has_awaited_exit =
            |domain: &Addr| self.border.exits_of(*domain).iter().any(|exit| is_awaited(exit.addr));
        let (members, earlier) = (self.roster.gauge(), self.uplink.earlier.unwrap_or(0));
        Gauge {
            waiting_on: self.route.primaries.iter().copied().find(has_awaited_exit),
            record: members.uplink_record.max(self.uplink.seen),
            // Only a domain that knows nothing of its uplink may suppose that it is as wide as another's.
            transit: if earlier == 0 { members.transit } else { 0 },
            ..members
        }
    }

    pub(super) fn storage_failures(&self) -> u32 {
        let readers = self.roster.unblamed().filter(|standing| standing.want == self.want());
        readers.map(|standing| standing.storage_failures).min().unwrap_or(0)
    }

    fn blame(&self) -> Blame {
        let blames = || self.roster.present().map(|entry| entry.standing.blame);
        let by_any = blames().any(|blame| blame.by_any);
        Blame {
            by_any,
            by_all: by_any && self.roster.roll_call.is_over() && self.roster.unblamed().next().is_none(),
            chunk: blames().filter_map(|blame| blame.chunk).filter(|&c| !self.roster.held.contains(c)).min(),
        }
    }

    pub(super) fn want(&self) -> Want {
        self.roster.present().map(|entry| entry.standing.want).max().unwrap_or_default()
    }

    pub(super) fn standing(&self, site: &[String], lines: &Lines) -> Standing {
        let members = || self.roster.present().map(|entry| &entry.standing);
        let loaders = || members().filter(|standing| standing.want == Want::Chunks);
        let involved = || self.roster.present().filter(|entry| entry.is_loading() || !entry.have.is_empty());
        let accuses = |addr| loaders().any(|standing| standing.accused.contains(&addr));
        let is_faulty = |domain: &Addr| {
            let exits = self.border.exits_of(*domain);
            !exits.is_empty() && exits.iter().all(|exit| accuses(exit.addr))
        };
        let upstream = self.route.primaries.iter().chain(&self.route.standbys).copied();
        let mut accused: Vec<_> = upstream.filter(is_faulty).chain(self.border.unreachable(lines)).collect();
        accused.sort();
        accused.dedup();
        Standing {
            want: self.want(),
            site: site.into(),
            since: self.roster.since(),
            chunk_count: self.roster.chunk_count(),
            manifest_at: members().find_map(|standing| standing.manifest_at),
            // These reach the fleet planner as chunks that we hold.
            restoring: ChunkSet::default(),
            loaders: loaders().filter(|standing| standing.loaders > 0).count() as u32,
            lenders: self
                .roster
                .present()
                .filter(|entry| entry.standing.since.is_none() || !entry.is_complete())
                .flat_map(|entry| entry.standing.lenders.clone())
                .take(MAX_LENDERS)
                .collect(),
            storage_failures: self.storage_failures(),
            blame: self.blame(),
            accused,
            cut_off: false,
            is_choked: involved().next().is_some() && involved().all(|entry| entry.standing.is_choked),
        }
    }
}
