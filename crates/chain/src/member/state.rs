//! What a member says of itself, to its planner and to an operator.

use super::Member;
use crate::{
    Status, Time, Want,
    talk::{Blame, FollowerState, Lines},
    timing::{DEAD, PENALTY, STALL},
};

impl Member {
    pub(super) fn state(&self, lines: &Lines) -> FollowerState {
        let load = self.load.as_ref();
        let running = load.filter(|load| load.is_running);
        let is_blaming = self.blame.is_some() && self.want != Want::Nothing;
        // To try once more what has failed already is no reason for others to wait.
        let is_retrying = self.blame.as_ref().is_some_and(|blame| blame.has_lapsed(lines.now));
        let has_no_hope = is_blaming && (is_retrying || !running.is_some_and(|load| load.head.is_checking()));
        let chunk = self.blame.as_ref().and_then(|blame| blame.failure().chunk());
        let chunk = chunk.filter(|&chunk| running.is_some_and(|load| load.needs.lacks(chunk)));
        // Its link and its storage are in use for another version.
        let is_busy = load.is_none() && self.traffic.in_flight > 0;
        let is_behind =
            is_busy || self.traffic.is_jammed || (self.traffic.is_trickling && self.traffic.in_flight > 0);
        // Once a load is about to fail for want of a reader, a slow lender is better than none.
        let is_fit = !is_behind || self.checked.is_some();
        // A refusal comes at once, so a read that lasts is hope after all.
        let is_doubted = self.blame.is_none() && self.want != Want::Nothing && lines.now < self.doubted_until;
        let is_reading = match (running, is_blaming) {
            (Some(load), true) => {
                load.head.is_borrowing(lines.now)
                    || load.downloader.awaits_silent_peer(lines)
                    || self.canvass.has_just_lost_a_supplier(&self.former_mates, lines)
            }
            (Some(load), false) if load.head.own_failures() > 0 => {
                load.head.may_pass_check(&load.needs, lines.now)
            }
            (Some(load), false) if is_doubted => load.head.is_unanswered_for(DEAD, lines.now),
            // Well before any load's clock runs out. Each change of state costs a new plan.
            (Some(load), false) => load.head.is_unanswered_for(PENALTY * 3 / 4, lines.now),
            (None, true) => self.manifest_fetcher.is_borrowing(lines.now),
            (None, false) => {
                let fetcher = &self.manifest_fetcher;
                self.want == Want::Manifest
                    && (fetcher.is_unanswered(is_doubted, lines.now) || fetcher.is_borrowing(lines.now))
            }
        };
        let can_lend =
            self.want == Want::Nothing && self.blame.is_none() && is_fit && self.lends_from <= lines.now;
        FollowerState {
            want: self.want,
            part: load.map(|load| load.needs.part.clone()).unwrap_or_default(),
            is_bystander: !self.is_sought,
            since: self.since,
            chunk_count: load.map(|load| load.needs.manifest.chunk_count()),
            chunk_bytes: load.map_or(0, |load| load.needs.mean_chunk_bytes() as u32),
            manifest_at: load.map(|_| lines.me),
            restoring: running.map(|load| load.needs.restoring.clone()).unwrap_or_default(),
            first: running.and_then(|load| load.needs.first.clone()).unwrap_or_default(),
            is_on_disk: self.uploader.is_on_disk,
            loaders: u32::from(running.is_some() && !is_blaming),
            prefetchers: u32::from(running.is_some() && self.traffic.is_prefetch),
            lenders: if can_lend { vec![lines.me] } else { Vec::new() },
            deposed: self.has_planned.then_some(lines.me).into_iter().collect(),
            was_fed: self.follower.state().was_fed,
            lost_planner: self.follower.lost_planner(),
            storage_failures: match self.want {
                Want::Manifest => self.manifest_fetcher.failures(lines.now),
                _ => running.map_or(0, |load| load.head.own_failures().max(load.head.is_hung(lines).into())),
            }
            .max(u32::from(is_doubted)),
            blame: Blame { by_any: is_blaming, by_all: has_no_hope, is_reading, chunk },
            accused: running.iter().flat_map(|l| l.downloader.accused(lines)).map(|feed| feed.from).collect(),
            one_way: load.and_then(|_| lines.one_way()),
            unanswered: running.and_then(|load| load.downloader.unanswered_mate(lines)),
            cut_off: self.cut_off_until.map(|(_, proof)| proof),
            detour: running.and_then(|load| self.follower.detour(load.stall_detector.progressed(), lines)),
            ..FollowerState::default()
        }
    }

    pub fn status(&self, now: Time) -> Status {
        let load = self.load.as_ref().filter(|load| load.is_running);
        let upstreams = load.map(|load| load.downloader.status(&self.traffic, now)).unwrap_or_default();
        let awaits_grant = self.follower.has_asked && self.plan.permit.heads > 0;
        let waiting_for = match (self.want, load) {
            (Want::Nothing, _) => None,
            (_, Some(load)) if load.head.is_unanswered_for(STALL, now) => Some("storage to answer"),
            (_, Some(load)) if load.is_fetching() && load.head.failures() == 0 => None,
            _ if self.follower.planner().is_none() => Some("a planner"),
            _ if self.blame.is_some() => Some("other nodes, because storage fails this one"),
            (_, None) => Some("the manifest"),
            (_, Some(load)) if load.head.failures() > 0 => Some("storage, which is failing"),
            (_, Some(load)) if load.has_cap() && (now < self.waits_until || awaits_grant) => {
                Some("storage, which --max-storage-rate holds back")
            }
            (_, Some(load)) if !load.needs.restoring.is_empty() => Some("this node's disk"),
            _ if upstreams.is_empty() => Some("its planner to name a source"),
            _ => Some("upstream nodes to have more"),
        };
        Status {
            rate: load.map_or(0, |load| load.rate(&self.traffic, now) as u64),
            waiting_for: waiting_for.map(str::to_owned),
            domain_planner: self.follower.planner(),
            upstreams,
            ..Status::default()
        }
    }
}
