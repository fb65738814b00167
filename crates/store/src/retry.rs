//! Trying again, for commands that a person waits on. Agents retry by their own rules.

use std::time::Duration;

use crate::StoreError;

/// Pauses of 0.1 s, doubling: about 6 s in all before a person is told.
const RETRIES: u32 = 6;
/// The hub counts requests in windows of five minutes.
const MAX_RATE_LIMIT_WAIT: Duration = Duration::from_secs(600);

pub async fn retrying<T, F>(attempt: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    for retry in 0..RETRIES {
        match attempt().await {
            Err(error @ StoreError::RateLimited { wait, .. }) if wait > MAX_RATE_LIMIT_WAIT => {
                return Err(error);
            }
            Err(StoreError::RateLimited { wait, .. }) => tokio::time::sleep(wait).await,
            Err(error) if !error.is_permanent() => {
                tokio::time::sleep(Duration::from_millis(100 << retry)).await
            }
            outcome => return outcome,
        }
    }
    attempt().await
}
