//! Finds when an earlier build started a rollout. It wrote only the end, but etcd knows for how long the lease was granted.

use futures::future::try_join_all;
use tonic::Status;

use super::{
    client::{Client, TIME_TO_LIVE},
    keys,
    messages::{KeyValue, LeaseId, LeaseTerms},
    wishes::Wishes,
};

/// Dates the rollouts under the `undated` keys. `entry` looks into the listing in which they were `found`.
pub async fn date_starts<'a>(
    client: &Client,
    found: &mut Wishes,
    entry: impl Fn(&str) -> Option<&'a KeyValue>,
    undated: Vec<String>,
) -> Result<(), Status> {
    let mut questions = Vec::new();
    for key in undated {
        let id = entry(&keys::of_rollout(&key)).map_or(0, |it| it.lease);
        questions.extend((id != 0).then_some(async move {
            client.call(TIME_TO_LIVE, LeaseId { id }).await.map(|it: LeaseTerms| (key, it.granted_seconds))
        }));
    }
    // A lease that has ended since the listing has no terms.
    for (key, seconds) in try_join_all(questions).await?.into_iter().filter(|it| it.1 > 0) {
        found.set_lifetime(key, seconds as u64);
    }
    Ok(())
}
