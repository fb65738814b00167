//! A domain as the fleet planner sees it: one follower, summed up from its members.

use std::collections::BTreeSet;

use chainload_model::ChunkSet;

use super::{
    domain::DomainPlanner,
    grants::recruiting::{MAX_LENDERS, Need},
};
use crate::{
    Addr, Cause, Directory, Part, PeakRates, Proof, Time, Want,
    health::{FALLEN, TRICKLE},
    talk::{Blame, FollowerState, Lines, LinkStats, MAX_FEW},
};

impl DomainPlanner {
    /// A loading domain is as fast as its fastest importer, and one that only holds as all its members together.
    pub(super) fn stats(&self) -> LinkStats {
        let all = || self.roster.present().map(|entry| &entry.stats);
        let most = |of: fn(&LinkStats) -> u64| all().map(of).max().unwrap_or(0);
        let importers =
            || self.layout.importers().filter_map(|addr| Some(&self.roster.entries.get(&addr)?.stats));
        let waiters = |domain: Addr| {
            let exits = self.border.exits_of(domain);
            all().filter(move |stats| exits.iter().any(|exit| stats.waiting_on == Some(exit.addr)))
        };
        let waiting_on = self.route.primaries().find(|&from| waiters(from).next().is_some());
        let total = all().fold(0, |sum: u64, stats| sum.saturating_add(stats.speed));
        let peaks = PeakRates {
            link: most(|stats| stats.peaks.link),
            uplink: most(|stats| stats.peaks.uplink),
            burst: most(|stats| stats.peaks.burst),
        };
        let has_backlog = importers().filter(|stats| stats.has_any_backlog).count() * 2 > importers().count();
        // A bystander with low peak rates never trickles, so it counts only towards the total.
        let mut involved = self.roster.present().filter(|entry| entry.is_loading() || !entry.have.is_empty());
        let is_excused = involved.any(|entry| entry.stats.speed > 0 && !entry.stats.is_trickling);
        let is_trickling = (total as f64) < peaks.uplink as f64 * TRICKLE && !is_excused;
        LinkStats {
            speed: importers().map(|stats| stats.speed).max().unwrap_or(total),
            potential: most(|stats| stats.potential),
            patience_ms: most(|stats| stats.patience_ms.into()) as u16,
            peaks,
            is_trickling,
            has_fallen: all().all(|stats| stats.has_fallen),
            is_stalled: is_trickling
                && (total as f64) < peaks.uplink as f64 * FALLEN
                && importers().any(|stats| stats.is_import_stalled),
            is_import_stalled: false,
            receiving: most(|stats| stats.receiving),
            has_backlog,
            has_any_backlog: has_backlog,
            waiting_on,
            crawl: None,
            is_far: all().any(|stats| stats.is_far),
            is_short_of_cpu: self.roster.is_overloaded(),
            may_be_sending: false,
            send_cap: LinkStats::highest_cap(all()),
        }
    }

    /// That of its quickest head, who asks most often and so gets most of what the domain is granted.
    pub(super) fn pace(&self) -> Option<Time> {
        let heads = self.layout.plans.iter().filter(|(_, plan)| plan.permit.heads > 0);
        heads.filter_map(|(addr, _)| self.roster.entries.get(addr)?.pace).min()
    }

    pub(super) fn storage_failures(&self) -> u32 {
        let want = self.want();
        let readers = self.roster.unblamed().filter(|state| state.want == want);
        readers.map(|state| state.storage_failures).min().unwrap_or(0)
    }

    pub(super) fn need(&self) -> Need {
        let members = || self.roster.present().map(|entry| &entry.state);
        let loaders = || self.roster.present().filter(|entry| entry.is_loading());
        let lacking = u64::from(self.roster.lacking());
        match () {
            _ if self.checked.is_some() || members().any(|it| it.blame.by_any) => Need::Everyone,
            _ if self.is_recruited || members().any(|it| it.storage_failures > 0) => {
                Need::Access(MAX_LENDERS)
            }
            _ if loaders().any(|it| self.roster.grants.is_reading(it.addr)) => {
                Need::Speed(lacking.saturating_sub(loaders().count() as u64))
            }
            _ => Need::Nobody,
        }
    }

    /// Loaders that can read storage. One whose link has fallen is left out, unless it may be another's that has.
    fn readers(&self) -> u32 {
        let all = || self.roster.in_need().filter(|entry| entry.state.loaders > 0);
        let fallen = all().filter(|entry| entry.health == crate::Health::Failed).count();
        (all().count() - usize::from(fallen == 1)) as u32
    }

    fn blame(&self) -> Blame {
        let blames = || self.roster.present().map(|entry| entry.state.blame);
        let by_any = blames().any(|blame| blame.by_any);
        // Its own part has been read, so it will soon be free to lend.
        let will_lend = self.roster.present().any(|it| it.state.loaders > 0 && !self.roster.is_in_need(it));
        // What a member holds is written off when its link falls, but still comes.
        let is_coming = self.checked.is_some_and(|chunk| {
            let mut fallen = self.roster.present().filter(|it| it.health == crate::Health::Failed);
            !self.roster.held.contains(chunk) && fallen.any(|it| it.have.contains(chunk))
        });
        Blame {
            by_any,
            is_reading: will_lend || is_coming || blames().any(|blame| blame.is_reading),
            by_all: by_any && self.roster.roll_call.is_over() && self.roster.unblamed().next().is_none(),
            chunk: blames().filter_map(|blame| blame.chunk).filter(|&c| !self.roster.held.contains(c)).min(),
        }
    }

    pub(super) fn want(&self) -> Want {
        self.roster.present().map(|entry| entry.state.want).max().unwrap_or_default()
    }

    pub(super) fn state(&self, directory: &Directory, lines: &Lines) -> FollowerState {
        let members = || self.roster.present().map(|entry| &entry.state);
        let loaders = || members().filter(|state| state.want == Want::Chunks);
        let mut suspects: BTreeSet<_> = loaders().flat_map(|state| state.accused.iter().copied()).collect();
        // One who has left a faulty mate need not find that out again, now that the mate is another domain.
        if let Some(Cause::Faulty(mate)) = self.roster.why_alone.map(Proof::cause) {
            suspects.insert(mate);
        }
        let suspects = &suspects;
        let is_faulty = |domain: &Addr| {
            let exits = |are_bad| {
                self.border.exits_of(*domain).iter().filter(move |it| suspects.contains(&it.addr) == are_bad)
            };
            exits(true).any(|bad| !Part::union(exits(false).map(|good| &good.part)).covers(&bad.part))
        };
        let upstream = self.route.domains();
        let mut accused: Vec<_> = upstream.filter(is_faulty).chain(self.border.unreachable(lines)).collect();
        accused.sort();
        accused.dedup();
        let seniors = directory.members.iter().take_while(|&&addr| addr != lines.me);
        let part = Part::union(self.roster.relays().map(|it| &it.state.part)).or_whole();
        // Without its class, a slice seems to share a link with all the others, and so is sent around us.
        let prompt = self.roster.relays().filter(|it| it.is_able() && it.state.part != Part::WHOLE);
        let count = self.roster.chunk_count().unwrap_or(0);
        FollowerState {
            want: self.want(),
            part: Part::new(&part.select(ChunkSet::all(count)), count),
            classes: Part::classes(prompt.map(|it| &it.state.part)),
            is_bystander: false,
            site: directory.site.clone(),
            since: self.roster.since(),
            chunk_count: self.roster.chunk_count(),
            chunk_bytes: members().map(|state| state.chunk_bytes).max().unwrap_or(0),
            manifest_at: members().find_map(|state| state.manifest_at),
            // These reach the fleet planner as chunks that we hold.
            restoring: ChunkSet::default(),
            first: self.roster.grants.first.clone(),
            is_on_disk: members().any(|state| state.is_on_disk)
                && !self.roster.present().any(|entry| entry.is_complete() && !entry.state.is_on_disk),
            loaders: self.readers(),
            prefetchers: self.roster.in_need().filter(|it| it.state.prefetchers > 0).count() as u32,
            lenders: self
                .roster
                .present()
                .filter(|_| self.roster.roll_call.is_complete())
                .filter(|entry| entry.state.since.is_none() || !entry.holds(&Part::WHOLE))
                // What a slow lender has begun to read keeps its borrower waiting.
                .filter(|entry| entry.is_able() || self.checked.is_some())
                .flat_map(|entry| entry.state.lenders.clone())
                .take(if self.checked.is_some() { MAX_FEW } else { MAX_LENDERS })
                .collect(),
            deposed: seniors
                .chain(members().flat_map(|state| state.deposed.iter().chain(&state.lost_planner)))
                .copied()
                .filter(|&addr| addr != lines.me && self.roster.roll_call.is_complete())
                .collect(),
            lost_planner: None,
            was_fed: self.follower.state().was_fed,
            fed_by: self.follower.state().fed_by,
            storage_failures: self.storage_failures(),
            blame: self.blame(),
            accused,
            one_way: None,
            unanswered: None,
            cut_off: None,
            detour: loaders().next().and_then(|_| self.follower.detour(self.grew, lines)),
            slow: self
                .roster
                .in_need()
                .filter(|entry| entry.is_loading() && entry.health > crate::Health::Good)
                .count() as u32,
            trapped: self.roster.trapped(),
            forgone: self.roster.grants.forgone(),
            may_grant: self.roster.roll_call.is_complete(),
            is_incomplete: !self.roster.is_whole(lines),
        }
    }
}
