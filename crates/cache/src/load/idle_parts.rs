//! Removes the folders of parts that nobody uses. They are charged, but the planner can free only files.

use chainload_model::{Digest, Part};

use crate::{ledger::backend::StoredReplica, shared::Ledger};

/// A replica keeps the folders of this many parts besides those in use, so that their readers return out of turn.
pub(crate) const KEPT_PARTS: usize = 32;

/// Of those that `may_go`, but for the latest `kept` of each replica. Returns whether any has yet to lose its links, and so is due another sweep.
///
/// A version that a load waits for keeps none, or a reader that has leased it could wait for their room for ever.
pub(crate) fn sweep(ledger: &mut Ledger, kept: usize, may_go: impl Fn(Digest, &Part) -> bool) -> bool {
    let (Ledger { versions, queue, .. }, mut is_due_again) = (ledger, false);
    for entry in versions.values_mut().flat_map(|it| &mut it.entries).filter(|it| !it.is_shrinking()) {
        let (replica, digest) = (entry.replica.clone(), entry.replica.manifest.digest());
        let old = replica.parts().len().saturating_sub(if queue.wants(digest) { 0 } else { kept });
        // Without any, the copy would pass for what a cancelled load has left.
        let needs_one = old > 0 && !replica.is_complete() && !entry.is_leased();
        let last = entry.ready_parts().last().filter(|_| needs_one).cloned();
        for folder in replica.part_folders().skip(1).take(old) {
            let is_kept = !may_go(digest, &folder.part)
                || Some(&folder.part) == last.as_ref()
                || entry.claims().any(|it| *it.1 == folder.part)
                || folder.leases().are_held()
                || folder.gate.may_be_mounted();
            if is_kept {
                continue;
            }
            match replica.remove_folder(&folder) {
                true => entry.review_soon(),
                false => is_due_again = true,
            }
        }
    }
    is_due_again
}
