//! What a domain has read from storage, and the one gate before it reads any of that again.
//!
//! A granted chunk counts as read unless it comes back unbegun. It is granted again only with two proofs: the fleet
//! planner's that no other domain can supply it, and our own that no member can. So what we do not know bars a read.

use chainload_model::ChunkSet;

use crate::{
    Cause, Note, Proof,
    talk::{Lines, Report},
};

/// A fleet planner gives one for each domain that has failed. Chunks whose proof is forgotten are declined.
const MAX_PROOFS: usize = 16;

/// Chunks that nobody can supply, by why not.
pub type Proofs = Vec<(Proof, ChunkSet)>;

#[derive(Default)]
pub struct Account {
    /// Granted, and not returned. They were probably read, though a lender says so only later, and the dead never do.
    used: ChunkSet,
    /// What members say that they have read.
    spent: ChunkSet,
    /// Those of them whose last read was refused.
    unread: ChunkSet,
    /// The fleet planner's. Each is good for one grant.
    proofs: Proofs,
}

impl Account {
    /// Their grant has ended, other than by their return.
    pub fn handle_used(&mut self, chunks: &ChunkSet) {
        self.used.add_all(chunks);
    }

    pub fn handle_joined(&mut self, spent: &ChunkSet) {
        self.spent.add_all(spent);
    }

    pub fn handle_report(&mut self, report: &Report, lines: &mut Lines) {
        let chunks = report.spent.without(&report.unread).without(&self.unread).intersection_len(&self.spent);
        if chunks > 0 {
            lines.note(Note::Reread { chunks });
        }
        // A refusal that comes with its claim changes nothing that we knew before.
        self.unread.remove_all(&report.spent.without(&report.unread));
        self.unread.add_all(&report.unread.without(&report.spent.common(&self.spent)));
        self.spent.add_all(&report.spent);
    }

    /// The fleet planner has granted these.
    pub fn handle_granted(&mut self, chunks: &ChunkSet, proof: Option<Proof>) {
        self.forget_proofs(chunks);
        match (self.proofs.iter_mut().find(|(known, _)| Some(*known) == proof), proof) {
            (Some((_, proven)), _) => proven.add_all(chunks),
            (None, Some(proof)) => self.proofs.push((proof, chunks.clone())),
            (None, None) => {}
        }
        self.proofs.drain(..self.proofs.len().saturating_sub(MAX_PROOFS));
    }

    /// Those of `chunks` that count as read.
    pub fn read(&self, chunks: &ChunkSet) -> ChunkSet {
        let mut read = chunks.common(&self.used);
        read.add_all(&chunks.common(&self.spent));
        read
    }

    /// What both the fleet planner and `ours` prove. A failure is named ahead of a drop.
    ///
    /// While our uplink `is_crawling`, a silence may be its queue, and is not reason enough.
    pub fn confirm(&self, ours: &Proofs, is_crawling: bool) -> Proofs {
        let pairs = ours.iter().flat_map(|own| self.proofs.iter().map(move |fleet| (own, fleet)));
        let pairs = pairs.filter(|((own, _), (fleet, _))| {
            !(is_crawling && matches!((own.cause(), fleet.cause()), (Cause::Dropped, Cause::Silent(_))))
        });
        let both = pairs.map(|((own, here), (fleet, there))| {
            (if own.cause() == Cause::Dropped { *fleet } else { *own }, here.common(there))
        });
        both.filter(|(_, chunks)| !chunks.is_empty()).collect()
    }

    /// Those of `chunks` that must not be granted.
    pub fn barred(&self, chunks: &ChunkSet, proofs: &Proofs) -> ChunkSet {
        proofs.iter().fold(self.read(chunks), |barred, (_, proven)| barred.without(proven))
    }

    /// A member is being granted these.
    pub fn spend(&mut self, chunks: &ChunkSet, proofs: &Proofs, lines: &mut Lines) {
        assert!(self.barred(chunks, proofs).is_empty(), "a chunk is read again only with a proof");
        for (proof, proven) in proofs.iter().filter(|(_, proven)| !proven.is_disjoint(chunks)) {
            lines.note(Note::Proven { proof: *proof, chunks: Some(proven.intersection_len(chunks)) });
        }
        self.forget_proofs(chunks);
    }

    fn forget_proofs(&mut self, chunks: &ChunkSet) {
        self.proofs.iter_mut().for_each(|(_, proven)| proven.remove_all(chunks));
        self.proofs.retain(|(_, proven)| !proven.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Time};

    #[test]
    fn a_chunk_is_granted_again_only_with_both_proofs_and_only_once_and_that_is_logged() {
        let dead = ([10, 0, 0, 2], 1).into();
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        lines.handle_stopped(dead);
        let proof = lines.known_failure(dead, Time::ZERO).unwrap();
        let (mut account, all, ours) =
            (Account::default(), ChunkSet::all(8), vec![(proof, (1..3).collect())]);
        account.handle_used(&(0..4).collect());
        let barred =
            |account: &Account| Vec::from_iter(account.barred(&all, &account.confirm(&ours, false)).iter());

        account.handle_granted(&all, None);
        assert_eq!(barred(&account), [0, 1, 2, 3]);
        account.handle_granted(&(2..8).collect(), Some(proof));
        assert_eq!(barred(&account), [0, 1, 3]);
        account.spend(&(2..3).collect(), &account.confirm(&ours, false), &mut lines);
        assert_eq!(barred(&account), [0, 1, 2, 3]);
        let logged = Note::Proven { proof, chunks: Some(1) };
        assert!(matches!(lines.actions.make_contiguous(), [Action::Note(note)] if *note == logged));
    }
}
