//! A store that is not mounted yet lacks every record and file, which says nothing of a version. So a load waits.
//!
//! That is done above the relay, to which the store has failed: it goes on borrowing from peers, and lending to them.

use std::time::{Duration, Instant};

use chainload_client::{Refusal, RefusalKind};
use chainload_store::{Store, UNMOUNTED};
use tokio::time::sleep;

const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// A peer that can help may have come.
const BETWEEN_TRIES: Duration = Duration::from_secs(10);

/// Repeats an attempt while its failure may be for want of the mount. Each is told when it was asked for.
pub(super) async fn once_mounted<T, F: Future<Output = Result<T, Refusal>>>(
    store: &Store,
    mut asked: Instant,
    waits_for: impl Fn(String),
    attempt: impl Fn(Instant) -> F,
) -> Result<T, Refusal> {
    let mut was_away = store.is_unseen();
    loop {
        let outcome = attempt(asked).await;
        let is_absent =
            |it: &Refusal| matches!(it.kind, RefusalKind::UnknownVersion | RefusalKind::BadSource);
        if !outcome.as_ref().is_err_and(is_absent) {
            return outcome;
        }
        // It may have come in the midst of the attempt.
        let mut is_away = store.may_be_unmounted().await;
        if !is_away && !was_away {
            return outcome;
        }
        let try_at = Instant::now() + BETWEEN_TRIES;
        while is_away && Instant::now() < try_at {
            waits_for(format!("the store {store}: {UNMOUNTED}"));
            sleep(BETWEEN_LOOKS).await;
            is_away = store.may_be_unmounted().await;
        }
        (was_away, asked) = (is_away, Instant::now());
    }
}
