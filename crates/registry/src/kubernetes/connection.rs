//! Requests to the API server, as its own clients make them.
//!
//! A request that ends with no answer, or with 401, takes the pooled connections with it, since they may all be dead.
//! The next reads the credentials afresh.

use std::{path::PathBuf, sync::Arc, time::Duration};

use http::{Request, Response, StatusCode, header::RETRY_AFTER};
use hyper::body::Incoming;
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use kube::{
    Client, Config,
    client::{Body, ConfigExt},
    config::Kubeconfig,
};
use parking_lot::Mutex;
use tower::{BoxError, ServiceBuilder, ServiceExt, util::BoxCloneService};

/// For all of a name's addresses together. One of three still has time to send a lost SYN again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

type Pool = BoxCloneService<Request<Body>, Response<Incoming>, BoxError>;

struct Connection {
    /// As at the start, since it tells one fleet from another. Only the files that it names are read again.
    kubeconfig: Option<Kubeconfig>,
    pool: Mutex<Option<Pool>>,
}

/// Discards the pool, unless it is forgotten.
struct Doubt<'a>(&'a Connection);

/// Also returns the server and the namespace, as text.
pub fn connect(kubeconfig: Option<PathBuf>) -> Result<(Client, String), BoxError> {
    let kubeconfig = kubeconfig.map(Kubeconfig::read_from).transpose()?;
    let config = read_config(kubeconfig.clone())?;
    let (pool, Config { cluster_url: server, default_namespace, .. }) = (Some(pool(&config)?).into(), config);
    let address = format!("{server} {default_namespace}");
    let connection = Arc::new(Connection { kubeconfig, pool });
    let service = tower::service_fn(move |request| connection.clone().send(request));
    Ok((Client::new(service, default_namespace), address))
}

impl Connection {
    /// Only 429 and 401 say that nothing was done. Any other write that is repeated may conflict with itself, and so
    /// seem not to have happened. The caller limits the time.
    async fn send(self: Arc<Self>, request: Request<Body>) -> Result<Response<Incoming>, BoxError> {
        let (head, body) = request.into_parts();
        let (body, mut was_refused) = (body.collect_bytes().await?, false);
        loop {
            let (pool, doubt) = (self.pool().await?, Doubt(&self));
            let answer = pool.oneshot(Request::from_parts(head.clone(), body.clone().into())).await?;
            if answer.status() != StatusCode::UNAUTHORIZED {
                std::mem::forget(doubt);
            } else if !std::mem::replace(&mut was_refused, true) {
                continue;
            }
            if answer.status() != StatusCode::TOO_MANY_REQUESTS {
                return Ok(answer);
            }
            let seconds =
                answer.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse::<u16>().ok());
            drop(answer);
            let pause = f64::from(seconds.unwrap_or(1)) + fastrand::f64() / 4.0;
            tokio::time::sleep(Duration::from_secs_f64(pause)).await;
        }
    }

    async fn pool(self: &Arc<Self>) -> Result<Pool, BoxError> {
        if let Some(pool) = self.pool.lock().clone() {
            return Ok(pool);
        }
        let kubeconfig = self.kubeconfig.clone();
        let make = move || pool(&read_config(kubeconfig)?);
        let made = tokio::task::spawn_blocking(make).await??;
        Ok(self.pool.lock().get_or_insert(made).clone())
    }
}

impl Drop for Doubt<'_> {
    fn drop(&mut self) {
        self.0.pool.lock().take();
    }
}

fn read_config(kubeconfig: Option<Kubeconfig>) -> Result<Config, BoxError> {
    let Some(kubeconfig) = kubeconfig else {
        return Ok(Config::incluster().map_err(|it| format!("outside a pod, give --kubeconfig ({it})"))?);
    };
    // It waits for nothing.
    let mut config =
        futures::executor::block_on(Config::from_custom_kubeconfig(kubeconfig, &Default::default()))?;
    // The library would send a final newline as part of the token.
    if let Some(file) = config.auth_info.token_file.take() {
        let token = std::fs::read_to_string(&file).map_err(|it| format!("cannot read {file}: {it}"))?;
        config.auth_info.token = Some(token.trim().into());
    }
    Ok(config)
}

/// It uses no proxy, since the environment's is for storage.
fn pool(config: &Config) -> Result<Pool, BoxError> {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let connector = config.rustls_https_connector_with_connector(connector)?;
    let client = legacy::Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(connector);
    let layers = ServiceBuilder::new()
        .layer(config.base_uri_layer())
        .option_layer(config.auth_layer()?)
        .layer(config.extra_headers_layer()?);
    Ok(layers.map_err(BoxError::from).service(client).boxed_clone())
}
