//! Keeps a login's key for as long as it is good. The libraries' own caches serve only their own clients.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use futures::future::BoxFuture;
use object_store::CredentialProvider;
use tokio::{sync::Mutex, time::timeout};

use super::LoginError;

/// A key is renewed this long before it ends. One with no end is read again this often, in case its file was rewritten.
const MARGIN: Duration = Duration::from_secs(300);
/// Between tries while the old key still serves.
const PAUSE: Duration = Duration::from_secs(30);
/// For a service that is silent, or a helper program that never ends.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Grant<T> {
    pub key: Arc<T>,
    pub end: Option<SystemTime>,
}

type LogIn<T> = Box<dyn Fn() -> BoxFuture<'static, Result<Grant<T>, LoginError>> + Send + Sync>;

pub struct Session<T> {
    log_in: LogIn<T>,
    /// With when to renew it.
    kept: Mutex<Option<(Grant<T>, Instant)>>,
}

impl<T> Session<T> {
    pub fn new<F>(log_in: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Grant<T>, LoginError>> + Send + 'static,
    {
        Self { log_in: Box::new(move || Box::pin(log_in())), kept: Mutex::default() }
    }
}

#[async_trait::async_trait]
impl<T: Send + Sync> CredentialProvider for Session<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let life = |grant: &Grant<T>| Some(grant.end?.duration_since(SystemTime::now()).unwrap_or_default());
        let mut kept = self.kept.lock().await;
        if let Some((grant, _)) = kept.as_ref().filter(|(_, renewal)| Instant::now() < *renewal) {
            return Ok(grant.key.clone());
        }
        let new = timeout(PATIENCE, (self.log_in)()).await.unwrap_or_else(|_| Err(LoginError::hang()));
        let old = kept.take().map(|(grant, _)| grant).filter(|grant| life(grant) != Some(Duration::ZERO));
        let grant = new.or_else(|error| old.ok_or(error))?;
        let rest = life(&grant).map_or(MARGIN, |life| life.saturating_sub(MARGIN).max(PAUSE.min(life / 2)));
        Ok(kept.insert((grant, Instant::now() + rest)).0.key.clone())
    }
}

impl<T> fmt::Debug for Session<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Session(..)")
    }
}

#[tokio::test]
async fn a_key_outlasts_a_failed_renewal_but_not_its_own_end() {
    let session = Session::<u8>::new(async || Err(LoginError::hang()));
    for (life, expected) in [(MARGIN / 2, Some(7)), (Duration::ZERO, None)] {
        let grant = Grant { key: 7.into(), end: Some(SystemTime::now() + life) };
        *session.kept.lock().await = Some((grant, Instant::now()));
        assert_eq!(session.get_credential().await.ok().map(|key| *key), expected);
    }
}
