//! Telling downstream nodes what we hold. They fetch it from the cache, at their own speed, so a
//! slow one holds up nobody above it.

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkId, ChunkSet};

use crate::{
    Time,
    lanes::Lane,
    ms,
    talk::{ConnId, Lines, Message, Progress},
};

/// How often a subscriber that is not waiting hears from us.
pub const BATCH: Time = ms(200);

#[derive(Default)]
pub struct Outlet {
    subscribers: BTreeMap<ConnId, Subscriber>,
    was_claiming: bool,
}

struct Subscriber {
    lane: Lane,
    is_eager: bool,
    unsent: ChunkSet,
    unsent_sole: ChunkSet,
    /// `None` until our first word, which goes out even if we have nothing, to say how far behind we are.
    sent_at: Option<Time>,
}

impl Outlet {
    pub fn subscribe(&mut self, conn: ConnId, lane: Lane, useful: &ChunkSet) {
        let is_eager = self.subscribers.get(&conn).is_none_or(|old| old.is_eager);
        let subscriber = Subscriber {
            lane,
            is_eager,
            unsent: lane.select(useful),
            unsent_sole: ChunkSet::default(),
            sent_at: None,
        };
        self.subscribers.insert(conn, subscriber);
    }

    pub fn set_eager(&mut self, conn: ConnId, is_eager: bool) {
        self.subscribers.entry(conn).and_modify(|subscriber| subscriber.is_eager = is_eager);
    }

    pub fn handle_closed(&mut self, conn: ConnId) {
        self.subscribers.remove(&conn);
    }

    pub fn offer(&mut self, chunk: ChunkId, is_sole: bool) {
        for subscriber in self.subscribers.values_mut().filter(|subscriber| subscriber.lane.contains(chunk)) {
            subscriber.unsent.insert(chunk);
            if is_sole {
                subscriber.unsent_sole.insert(chunk);
            }
        }
    }

    /// Offers cannot be taken back, so after losing chunks we make everyone subscribe again.
    pub fn hang_up(&mut self, lines: &mut Lines) {
        mem::take(&mut self.subscribers).into_keys().for_each(|conn| lines.close(conn));
    }

    /// `progress` is `None` once we have stopped loading, and then nothing is worth holding back.
    pub fn flush(&mut self, progress: Option<Progress>, lines: &mut Lines) {
        let is_claiming = progress.is_some_and(|progress| progress.claims_upload);
        let has_turned = mem::replace(&mut self.was_claiming, is_claiming) != is_claiming;
        for (&conn, subscriber) in &mut self.subscribers {
            let is_stale = subscriber.sent_at.is_none_or(|at| at + BATCH <= lines.now);
            let has_news =
                !subscriber.unsent.is_empty() && (subscriber.is_eager || progress.is_none() || is_stale);
            if has_news || has_turned || subscriber.sent_at.is_none() {
                subscriber.sent_at = Some(lines.now);
                let (chunks, sole) =
                    (mem::take(&mut subscriber.unsent), mem::take(&mut subscriber.unsent_sole));
                lines.send(conn, Message::Offer { chunks, sole, progress });
            }
        }
    }
}
