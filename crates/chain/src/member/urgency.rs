//! Whose chunks to fetch first, when nodes are not level.
//!
//! Every node's upload is needed, so one that is behind, whether late or slow, must relay from its
//! first moment. Those ahead of it say what they lack, and it fetches that before what only it
//! lacks. The word is passed up until it reaches a node that is not behind. A latecomer thus joins
//! the chunks that are flowing now, and goes back for the rest when those above it have finished.

use std::collections::BTreeMap;

use chainload_model::ChunkId;

use super::{intake::Intake, link::Link, needs::Needs};
use crate::{
    Time, ms,
    talk::{ConnId, Lack, Lines, Message},
};

/// Bounds a message. The least urgent are merged into one.
const MAX_LACKS: usize = 12;
const FORGET: Time = ms(1500);

#[derive(Default)]
pub struct Urgency {
    heard: BTreeMap<ConnId, (Time, Vec<Lack>)>,
    /// Of nodes well ahead of us, most urgent first.
    pub lacks: Vec<Lack>,
    pub has_news: bool,
}

impl Urgency {
    pub fn handle_hurry(&mut self, conn: ConnId, lacks: Vec<Lack>, needs: &Needs, now: Time) {
        self.heard.insert(conn, (now, lacks));
        self.has_news = true;
        self.refresh(needs, now);
    }

    pub fn refresh(&mut self, needs: &Needs, now: Time) {
        self.heard.retain(|_, (at, _)| now < *at + FORGET);
        let mut heard: Vec<_> = self.heard.values().flat_map(|(_, lacks)| lacks).collect();
        heard.retain(|lack| needs.is_behind(needs.left(), lack.left));
        heard.sort_by_key(|lack| lack.left);
        self.lacks.clear();
        for lack in heard {
            let chunks = lack.chunks.common(&needs.wanted);
            let is_full = self.lacks.len() >= MAX_LACKS;
            match self.lacks.last_mut() {
                Some(last) if is_full || !needs.is_behind(lack.left, last.left) => {
                    last.chunks.add_all(&chunks)
                }
                _ if chunks.is_empty() => {}
                _ => self.lacks.push(Lack { left: lack.left, chunks }),
            }
        }
    }

    /// What the link has ready, of what matters most.
    pub fn backlog(&self, link: &Link) -> u64 {
        self.lacks.first().map_or_else(|| link.ready.len(), |lack| link.ready.intersection_len(&lack.chunks))
    }

    /// Whether others are waiting on us, and none of them for this chunk.
    pub fn can_wait(&self, chunk: ChunkId) -> bool {
        !self.lacks.is_empty() && !self.lacks.iter().any(|lack| lack.chunks.contains(chunk))
    }
}

impl Intake {
    /// Tells a primary that is behind what it should fetch first.
    pub(super) fn hurry(&self, link: &Link, needs: &Needs, lines: &mut Lines) {
        let (Some(conn), Some(progress), true) = (link.conn, link.progress, link.is_primary()) else {
            return;
        };
        let lacks = self.urgency.lacks.iter().map(|lack| (lack.left, &lack.chunks));
        let all = lacks.chain([(needs.left(), &needs.wanted)]);
        let mut ahead = all.filter(|&(left, _)| needs.is_behind(progress.left, left)).peekable();
        if ahead.peek().is_none() {
            return;
        }
        let mut awaited = link.awaited(needs);
        // Word of a chunk that is ours to import would go round a ring of latecomers for ever.
        if link.feed.in_domain {
            for import in self.links.iter().filter(|link| link.is_primary() && !link.feed.in_domain) {
                awaited.remove_all(&import.feed.lane.select(&awaited.without(&needs.covered)));
            }
        }
        let lacks = ahead.map(|(left, chunks)| Lack { left, chunks: chunks.common(&awaited) });
        let lacks: Vec<_> = lacks.filter(|lack| !lack.chunks.is_empty()).collect();
        if !lacks.is_empty() {
            lines.send(conn, Message::Hurry(lacks));
        }
    }
}

#[cfg(test)]
mod tests {
    use chainload_model::ChunkSet;

    use super::*;
    use crate::{
        Action,
        lanes::Lane,
        member::pace::Pace,
        talk::{Feed, Progress},
    };

    #[test]
    fn the_ring_is_not_hurried_for_what_we_must_import() {
        let mut needs = Needs::of_chunks(200);
        (needs.have, needs.wanted, needs.covered) =
            ((0..100).collect(), (100..200).collect(), (0..150).collect());
        let addr = |host: u8| ([10, 0, 0, host], 1).into();
        let lanes = Lane::split(&[1, 1]);
        let ring = Feed { from: addr(1), lane: Lane::ALL, in_domain: true, rank: 0 };
        let import = Feed { from: addr(2), lane: lanes[0], in_domain: false, rank: 0 };
        let (mut intake, mut lines) =
            (Intake::new(Pace::new(1024.0, Time::ZERO)), Lines::new(addr(0), Time::ZERO));
        intake.set_feeds(&[ring, import], &needs, &mut lines);

        let conn = intake.links.iter().find(|link| link.feed == ring).unwrap().conn.unwrap();
        let progress = Some(Progress { left: 200, rate: 0, claims_upload: false });
        let offer = Message::Offer { chunks: ChunkSet::default(), sole: ChunkSet::default(), progress };
        intake.handle_message(conn, offer, &needs, &mut lines);

        let Some(Action::Send(_, Message::Hurry(lacks))) = lines.actions.back() else { panic!("no hurry") };
        let expected = (100..200).filter(|&chunk| chunk < 150 || lanes[1].contains(chunk));
        assert_eq!(lacks[0].chunks, expected.collect());
    }
}
