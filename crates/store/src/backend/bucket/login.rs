//! A store has one login, made on a thread of its own. The libraries read files that may be on a mount that
//! hangs, and their connections must outlive the runtime of whichever load asked first.

use std::{fmt, io, sync::Arc, thread, time::Duration};

use object_store::CredentialProvider;
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
    time::timeout,
};

/// Longer than the login's own request may be silent.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(45);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub enum LoginError {
    /// A person must act.
    Refused(String),
    Unavailable(String),
}

#[derive(Debug)]
struct OnThread<T> {
    provider: Provider<T>,
    thread: Handle,
    /// The thread ends when this is dropped.
    _life: oneshot::Sender<()>,
}

pub fn on_own_thread<T: fmt::Debug + Send + Sync + 'static>(
    provider: &Provider<T>,
) -> io::Result<Provider<T>> {
    let (runtime, (_life, end)) = (Builder::new_current_thread().enable_all().build()?, oneshot::channel());
    let thread = runtime.handle().clone();
    thread::Builder::new().name("login".into()).spawn(move || runtime.block_on(end))?;
    Ok(Arc::new(OnThread { provider: provider.clone(), thread, _life }))
}

#[async_trait::async_trait]
impl<T: fmt::Debug + Send + Sync + 'static> CredentialProvider for OnThread<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        // It goes on if its caller gives up, so that a slow login serves the next. The thread itself may be stuck.
        let provider = self.provider.clone();
        let login = self.thread.spawn(async move { timeout(LOGIN_TIMEOUT, provider.get_credential()).await });
        let hangs = |_| LoginError::hang();
        timeout(LOGIN_TIMEOUT, login).await.map_err(hangs)??.map_err(hangs)?
    }
}

impl LoginError {
    pub fn hang() -> Self {
        Self::Unavailable("logging in to the store hangs".into())
    }

    /// `is_final` judges what the library said.
    pub fn new(identity: &str, error: &dyn std::error::Error, is_final: impl FnOnce(&str) -> bool) -> Self {
        let causes = std::iter::successors(Some(error), |&error| error.source());
        let said = String::from_iter(causes.map(|cause| format!(": {cause}")));
        let kind = if is_final(&said) { Self::Refused } else { Self::Unavailable };
        kind(format!("the login with {identity} failed{said:.600}"))
    }
}

impl From<LoginError> for object_store::Error {
    fn from(error: LoginError) -> Self {
        Self::Generic { store: "login", source: error.into() }
    }
}
