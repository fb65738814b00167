//! Which chunk to ask the chain for next, and when to hold back.
//!
//! An exporter's upload is full with its own ring and one lane. TCP shares it equally, so an importer
//! that takes more than its lane starves the exporter's successor, who then passes for a slow node.

use chainload_model::ChunkId;

use super::{intake::Intake, link::Link, needs::Needs};
use crate::{Time, ms, talk::Lines};

/// With less than this to get on with, a ring is about to run dry.
const THIN: Time = ms(100);
/// How much faster than its share a lane may flow, to catch up.
const OVERDRAFT: f64 = 1.1;

impl Intake {
    pub(super) fn fill_primaries(&mut self, needs: &mut Needs, lines: &mut Lines) {
        for place in 0..self.links.len() {
            while let Some(chunk) = self.next_from(&self.links[place], needs, lines) {
                self.fetch(place, chunk, needs, lines);
            }
        }
    }

    /// The chunk to ask the link for next.
    pub(super) fn pick(&self, link: &Link) -> Option<ChunkId> {
        if let Some(chunk) = link.sole.iter().find(|&chunk| link.ready.contains(chunk)) {
            return Some(chunk);
        }
        // What little a slow link carries should be what no other has.
        if link.bypassed.is_some() && link.is_primary() {
            let mut unique = self
                .urgency
                .lacks
                .first()
                .map_or_else(|| link.ready.clone(), |lack| link.ready.common(&lack.chunks));
            self.links
                .iter()
                .filter(|other| other.is_standby())
                .for_each(|other| unique.remove_all(&other.ready));
            if let Some(chunk) = unique.min() {
                return Some(chunk);
            }
        }
        let urgent = self.urgency.lacks.iter().find_map(|lack| link.pick(Some(&lack.chunks)));
        urgent.or_else(|| link.pick(None))
    }

    fn next_from(&self, link: &Link, needs: &Needs, lines: &Lines) -> Option<ChunkId> {
        let (now, scale) = (lines.now, self.pace.scale);
        let spare_chunks = 1.0 + if link.strikes == 0 { link.feed.lane.share() } else { 0.0 };
        let is_open = link.is_primary()
            && !link.ready.is_empty()
            && link.is_usable(lines)
            && self.has_room()
            && link.window.has_room(spare_chunks, now, scale)
            && (link.feed.in_domain || needs.jam.has_room());
        let chunk = is_open.then(|| self.pick(link))??;
        let can_wait = self.urgency.can_wait(chunk);
        let is_our_due = link.feed.in_domain || link.credit > 0.0 || self.may_overdraw(link, can_wait, lines);
        (is_our_due && (!can_wait || link.window.is_short(now, scale))).then_some(chunk)
    }

    /// Only while our own ring has little for us, of what is as urgent.
    fn may_overdraw(&self, import: &Link, can_wait: bool, lines: &Lines) -> bool {
        let scale = self.pace.scale;
        let ring = self.links.iter().filter(|link| link.is_primary() && link.feed.in_domain);
        let ready: u64 =
            ring.map(|link| if can_wait { link.ready.len() } else { self.urgency.backlog(link) }).sum();
        let most = |theirs: u64| (self.hope(lines) * OVERDRAFT).max(theirs as f64) * import.feed.lane.share();
        ready as f64 * scale.chunk <= self.pace.best * THIN.as_secs_f64()
            && import.progress.is_none_or(|theirs| import.window.rate(lines.now, scale) < most(theirs.rate))
    }
}
