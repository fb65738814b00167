//! Judging followers: who is slow, silent or cast out, and whose chunks are still counted on.

use std::{collections::BTreeMap, mem};

use chainload_model::ChunkSet;

use super::{
    entry::{Counted, Health},
    roster::Roster,
};
use crate::{
    Addr, Note, Time, Want, ms,
    talk::{Level, Lines},
};

/// Chains close around a follower this late. A mistake costs a reconnection.
const SILENT: Time = ms(450);
/// A word this overdue has probably queued behind chunks.
const LATE: Time = ms(250);
const LATELY: Time = ms(4000);
/// Its chunks and its grant are given up for lost. A mistake costs a second storage read.
const WRITTEN_OFF: Time = ms(2000);
/// A member this far below its neighbours for this long has failed. Everyone would be waiting for the
/// few chunks that only it has, or is reading.
const CRAWLING: f64 = 0.08;
const CRAWLING_FOR: Time = ms(1500);
const OUTCAST: Time = ms(20_000);
const BEAT: Time = ms(250);
/// Beats slow down as followers grow, so that a planner hears about 100 a second at most.
const BEAT_PER_FOLLOWER: Time = ms(10);

impl Roster {
    /// Judges everyone afresh, and writes off those long gone.
    pub fn tick(&mut self, lines: &mut Lines) {
        self.plans_this_tick = 0;
        self.cast_out(lines);
        self.poll_boycott(lines);
        let loaders = self.present().filter(|entry| entry.is_loading());
        let fastest = loaders.map(|entry| entry.speed.bytes_per_second).max().unwrap_or(0).max(1) as f64;
        let beat = BEAT.max(BEAT_PER_FOLLOWER * (self.entries.len() as u32).next_multiple_of(25));
        let has_healthy_loader = self.present().any(|entry| entry.is_loading() && entry.is_able());
        let mut gone = Vec::new();
        for entry in self.entries.values_mut() {
            let late = entry.closed_at.map_or_else(|| lines.overdue(entry.conn), |at| lines.waited(at));
            entry.late_at =
                (late > LATE).then_some(lines.now).or(entry.late_at).filter(|&at| lines.now < at + LATELY);
            let is_limited = entry.speed.is_limit && entry.is_loading();
            // A verdict is easier to earn than to shed, so that it does not flap.
            entry.yardstick =
                if entry.health == Health::Slow { entry.yardstick.max(fastest) } else { fastest };
            let share = entry.speed.bytes_per_second as f64 / entry.yardstick;
            let is_under =
                |limit, verdict| is_limited && share < limit + f64::from(entry.health == verdict) * 0.1;
            let health = match () {
                _ if late > SILENT || entry.closed_at.is_some() => Health::Silent,
                _ if entry.outcast_until.is_some() => Health::Outcast,
                _ if is_under(0.25, Health::Slow) => Health::Slow,
                _ if self.level == Level::Domain && is_under(0.68, Health::Halved) => Health::Halved,
                _ => Health::Good,
            };
            if mem::replace(&mut entry.health, health) != health {
                lines.note(Note::Judged { level: self.level, peer: entry.addr, verdict: health.name() });
                self.is_dirty = true;
            }
            let is_bystander = entry.standing.want == Want::Nothing && entry.have.is_empty();
            lines.set_beat(entry.conn, if is_bystander { beat.max(ms(1000)) } else { beat });
            // Its link may be full of other versions.
            let is_busy = entry.gauge.receiving.max(entry.gauge.unseen) as f64 > entry.yardstick / 4.0;
            let is_crawling = health == Health::Slow && share < CRAWLING && !is_busy;
            entry.crawling_since = is_crawling.then(|| entry.crawling_since.unwrap_or(lines.now));
            let has_failed = entry.crawling_since.is_some_and(|since| lines.waited(since) > CRAWLING_FOR);
            let counted = match health {
                _ if entry.outcast_until.is_some() => Counted::Nothing,
                // A slow domain's chunks are quicker read again, by another, than waited for.
                Health::Slow if self.level == Level::Fleet && has_healthy_loader => Counted::UnlessForgone,
                Health::Slow if has_failed && has_healthy_loader => Counted::Nothing,
                Health::Silent => entry.counted,
                _ => Counted::All,
            };
            if mem::replace(&mut entry.counted, counted) != counted {
                self.must_recount = true;
                let given_up = match counted {
                    Counted::All => ChunkSet::default(),
                    Counted::UnlessForgone => self.ledger.forgo(entry.addr),
                    Counted::Nothing => self.ledger.cancel(entry.addr),
                };
                entry.forgone.add_all(&given_up);
                self.lost.add_all(&given_up);
            }
            gone.extend((late > WRITTEN_OFF).then_some(entry.addr));
        }
        for peer in gone {
            lines.note(Note::Judged { level: self.level, peer, verdict: "written off" });
            self.remove(peer, lines);
        }
    }

    /// One accuser may be the faulty one itself, so it takes two. One alone secedes instead.
    /// A follower's word against itself is enough, if another can read storage in its place.
    fn cast_out(&mut self, lines: &mut Lines) {
        let now = lines.now;
        // How many accuse each, and whether any of them is well enough to be believed.
        let mut accusers = BTreeMap::<Addr, (usize, bool)>::new();
        let witnesses =
            || self.present().filter(|entry| entry.is_loading() && entry.health != Health::Outcast);
        for witness in witnesses() {
            for addr in &witness.standing.accused {
                let (count, is_credible) = accusers.entry(*addr).or_default();
                (*count, *is_credible) = (*count + 1, *is_credible || witness.is_able());
            }
        }
        let mut loaders = witnesses().filter(|entry| entry.is_able()).count();
        let has_reader =
            witnesses().any(|e| e.is_able() && !e.standing.is_choked && e.standing.storage_failures == 0);
        for entry in self.entries.values_mut() {
            let is_needed = loaders == 0 && entry.is_loading();
            entry.outcast_until.take_if(|until| *until < now || is_needed);
            let others = loaders.saturating_sub(entry.is_loading().into());
            let is_accused = accusers
                .get(&entry.addr)
                .is_some_and(|&(count, is_credible)| others > 0 && count >= 2 && is_credible);
            if entry.standing.is_choked && has_reader {
                entry.outcast_until = entry.outcast_until.max(Some(now));
            } else if is_accused && entry.outcast_until.is_none() && entry.health != Health::Silent {
                (entry.outcast_until, loaders) = (Some(now + OUTCAST), others);
                lines.note(Note::Judged {
                    level: self.level,
                    peer: entry.addr,
                    verdict: "unreachable or corrupt",
                });
            }
        }
    }
}
