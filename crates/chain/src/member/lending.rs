//! The account of what this agent has read from storage, and the reads that it makes for other domains.

use chainload_model::{ChunkId, ChunkSet};

use super::Member;
use crate::{Action, Note, talk::Lines};

impl Member {
    pub fn spent(&self) -> &ChunkSet {
        &self.spent
    }

    /// The chunk was read from storage here.
    pub fn spend(&mut self, chunk: ChunkId, lines: &mut Lines) {
        self.read_meter.has_read = true;
        if self.spent.insert(chunk) | self.unread.remove(chunk) {
            self.follower.news.spent.insert(chunk);
            self.follower.news.unread.remove(chunk);
        } else {
            lines.note(Note::Reread { chunks: 1 });
        }
    }

    pub fn handle_errand(&mut self, chunk: ChunkId, lines: &mut Lines) {
        if self.follower.planner().is_none() || self.spent.contains(chunk) {
            return lines.act(Action::Lend(chunk, false));
        }
        self.errands.insert(chunk);
        self.follower.news.errands.insert(chunk);
    }

    pub(super) fn answer_errands(&mut self, chunks: &ChunkSet, may_read: bool, lines: &mut Lines) {
        self.errands.common(chunks).iter().for_each(|chunk| lines.act(Action::Lend(chunk, may_read)));
        self.errands.remove_all(chunks);
    }

    /// It stays spent, which is the safe side for promise 5. But the next read of it is not reported as a second one.
    pub fn handle_refused(&mut self, chunk: ChunkId) {
        self.unread.insert(chunk);
        self.follower.news.unread.insert(chunk);
    }
}
