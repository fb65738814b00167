//! A store has one login, made on a thread of its own. The libraries read files that may be on a mount that
//! hangs, and their connections must outlive the runtime of whichever load asked first.

use std::{fmt, io, sync::Arc, thread, time::Duration};

use object_store::CredentialProvider;
use tokio::{
    runtime::{Builder, Handle},
    sync::{Mutex, oneshot},
    time::{Instant, timeout},
};

use super::{LoginError, Outcome};

/// Longer than the login's own request may be silent.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(45);
/// Between logins that a refused key causes, and the longest that a read waits for one.
const RENEWAL_PAUSE: Duration = Duration::from_secs(5);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

pub struct Login<T> {
    provider: Arc<parking_lot::Mutex<Provider<T>>>,
    /// The libraries keep a key until it ends, so only a new provider gets another.
    begin: Arc<dyn Fn() -> Outcome<Provider<T>> + Send + Sync>,
    /// When the last renewal ended.
    renewed: Arc<Mutex<Option<Instant>>>,
    thread: Handle,
    /// The thread ends when this is dropped.
    _life: oneshot::Sender<()>,
}

#[async_trait::async_trait]
pub trait Renew: Send + Sync {
    /// For a request that began `since` and was refused. Gives whether there may be a newer key than the one that it used.
    async fn renew(&self, since: Instant) -> bool;
}

impl<T> Login<T> {
    pub fn new(
        first: Provider<T>,
        begin: impl Fn() -> Outcome<Provider<T>> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (runtime, (_life, end)) =
            (Builder::new_current_thread().enable_all().build()?, oneshot::channel());
        let thread = runtime.handle().clone();
        thread::Builder::new().name("login".into()).spawn(move || runtime.block_on(end))?;
        Ok(Self {
            provider: Arc::new(first.into()),
            begin: Arc::new(begin),
            renewed: Arc::default(),
            thread,
            _life,
        })
    }
}

#[async_trait::async_trait]
impl<T: Send + Sync + 'static> Renew for Login<T> {
    async fn renew(&self, since: Instant) -> bool {
        let (provider, begin, renewed) = (self.provider.clone(), self.begin.clone(), self.renewed.clone());
        let renewal = self.thread.spawn(async move {
            let mut renewed = renewed.lock().await;
            if renewed.is_none_or(|it| it < since && it.elapsed() > RENEWAL_PAUSE) {
                // The old key may still serve for other files, so it stays until there is a new one.
                let new = begin().ok();
                if let Some(new) = new
                    && let Ok(Ok(_)) = timeout(LOGIN_TIMEOUT, new.get_credential()).await
                {
                    *provider.lock() = new;
                }
                *renewed = Some(Instant::now());
            }
            *renewed > Some(since)
        });
        matches!(timeout(RENEWAL_PAUSE, renewal).await, Ok(Ok(true)))
    }
}

impl<T> fmt::Debug for Login<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Login(..)")
    }
}

#[async_trait::async_trait]
impl<T: fmt::Debug + Send + Sync + 'static> CredentialProvider for Login<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        // It goes on if its caller gives up, so that a slow login serves the next. The thread itself may be stuck.
        let provider = self.provider.lock().clone();
        let login = self.thread.spawn(async move { timeout(LOGIN_TIMEOUT, provider.get_credential()).await });
        let hangs = |_| LoginError::hang();
        timeout(LOGIN_TIMEOUT, login).await.map_err(hangs)??.map_err(hangs)?
    }
}
