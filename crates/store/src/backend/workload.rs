//! `object_store` reads a workload identity's token file on the caller's thread, and the file may be on a mount
//! that hangs. So such logins are made on a thread of their own.

use std::{
    env, fmt,
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use object_store::CredentialProvider;
use tokio::{
    runtime::{Builder, Handle},
    time::timeout,
};

const TOKEN_FILES: [&str; 3] =
    ["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "AZURE_FEDERATED_TOKEN_FILE"];
/// Longer than the login's own request may be silent.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(45);

static THREAD: LazyLock<Option<Handle>> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().ok()?;
    let handle = runtime.handle().clone();
    thread::Builder::new()
        .name("login".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))
        .ok()?;
    Some(handle)
});

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

#[derive(Debug)]
pub struct WorkloadLogin<T> {
    provider: Provider<T>,
    thread: &'static Handle,
}

impl<T: fmt::Debug + Send + Sync + 'static> WorkloadLogin<T> {
    /// `None` if there is no token file, or no thread to be had.
    pub fn around(provider: &Provider<T>) -> Option<Provider<T>> {
        TOKEN_FILES.iter().find_map(env::var_os)?;
        Some(Arc::new(Self { provider: provider.clone(), thread: THREAD.as_ref()? }))
    }
}

#[async_trait::async_trait]
impl<T: fmt::Debug + Send + Sync + 'static> CredentialProvider for WorkloadLogin<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let provider = self.provider.clone();
        let login = self.thread.spawn(async move { provider.get_credential().await });
        let hangs =
            object_store::Error::Generic { store: "login", source: "logging in to the store hangs".into() };
        timeout(LOGIN_TIMEOUT, login).await.map_err(|_| hangs)??
    }
}
