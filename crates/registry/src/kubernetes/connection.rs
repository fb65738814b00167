//! Requests to the API server, as its own clients make them.
//!
//! A request that ends with 401, or with no answer while no other has had one, takes the pooled connections with it,
//! since they may all be dead. The next reads the credentials afresh.

use std::{path::PathBuf, sync::Arc, time::Duration};

use http::{Request, Response, StatusCode, header::RETRY_AFTER};
use http_body_util::{BodyExt, Limited};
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
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tower::{BoxError, ServiceBuilder, ServiceExt, util::BoxCloneService};

use crate::patience::Patience;

/// For all of a name's addresses together. One of three still has time to send a lost SYN again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// For one try. A heartbeat that is lost leaves time for another.
const LEAST_PATIENCE: Duration = Duration::from_secs(8);
/// A busy server keeps a request in its queue for up to 15 s.
const MOST_PATIENCE: Duration = Duration::from_secs(24);
/// The rest after a 429 doubles, up to this. A longer one would cost a member its heartbeat.
const MOST_REST: Duration = Duration::from_secs(4);

type Pool = BoxCloneService<Request<Body>, Response<Incoming>, BoxError>;

pub struct Connection {
    /// As at the start, since it tells one fleet from another. Only the files that it names are read again.
    kubeconfig: Option<Kubeconfig>,
    pool: Mutex<Option<Pool>>,
    pub patience: Patience,
    /// When the server last said that it was busy.
    throttled: Mutex<Option<Instant>>,
    /// When the server last did what was asked, or said that it was busy.
    pub answered: watch::Sender<Option<Instant>>,
}

/// Discards the pool, unless the server has answered since then.
struct Doubt<'a>(&'a Connection, Instant);

/// Also returns the server and the namespace, as text.
pub fn connect(kubeconfig: Option<PathBuf>) -> Result<(Client, Arc<Connection>, String), BoxError> {
    let kubeconfig = kubeconfig.map(Kubeconfig::read_from).transpose()?;
    let config = read_config(kubeconfig.clone())?;
    let (pool, Config { cluster_url: server, default_namespace, .. }) = (Some(pool(&config)?).into(), config);
    let address = format!("{server} {default_namespace}");
    let patience = Patience::new(LEAST_PATIENCE, LEAST_PATIENCE * 2, MOST_PATIENCE);
    let (throttled, answered) = Default::default();
    let connection = Arc::new(Connection { kubeconfig, pool, patience, throttled, answered });
    let sender = connection.clone();
    let service = tower::service_fn(move |request| sender.clone().send(request));
    Ok((Client::new(service, default_namespace), connection, address))
}

impl Connection {
    /// How much longer than usual others' requests may be taking. A 429 falls by chance, so our own luck since one shows little.
    pub fn delay(&self) -> Duration {
        let is_throttling = self.throttled.lock().is_some_and(|at| at.elapsed() < MOST_PATIENCE * 2);
        if is_throttling { MOST_PATIENCE - LEAST_PATIENCE } else { self.patience.extra() }
    }

    /// Only 429 and 401 say that nothing was done. Any other write that is repeated may conflict with itself, and so
    /// seem not to have happened. The caller limits the time in all.
    async fn send(self: Arc<Self>, request: Request<Body>) -> Result<Response<Incoming>, BoxError> {
        let (head, body) = request.into_parts();
        let (body, mut was_refused, mut rest) = (body.collect_bytes().await?, false, Duration::ZERO);
        loop {
            let answer = self.try_once(Request::from_parts(head.clone(), body.clone().into())).await?;
            if answer.status() == StatusCode::UNAUTHORIZED {
                self.pool.lock().take();
                if !std::mem::replace(&mut was_refused, true) {
                    continue;
                }
            }
            if answer.status() != StatusCode::TOO_MANY_REQUESTS {
                return Ok(answer);
            }
            let seconds =
                answer.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse::<u16>().ok());
            // A connection is used again only once its answer has been read.
            _ = timeout(CONNECT_TIMEOUT, Limited::new(answer.into_body(), 1 << 16).collect()).await;
            self.patience.handle_wait(MOST_PATIENCE);
            *self.throttled.lock() = Some(Instant::now());
            rest = (rest * 2).min(MOST_REST).max(Duration::from_secs(seconds.unwrap_or(1).max(1).into()));
            sleep(rest.mul_f64(1.0 + fastrand::f64() / 2.0)).await;
        }
    }

    async fn try_once(self: &Arc<Self>, request: Request<Body>) -> Result<Response<Incoming>, BoxError> {
        let doubt = Doubt(self, Instant::now());
        let answer = timeout(self.patience.get(), async { self.pool().await?.oneshot(request).await }).await;
        self.patience.handle_wait(doubt.1.elapsed());
        let answer = answer.map_err(|_| "it does not answer")??;
        if answer.status().is_success() || answer.status() == StatusCode::TOO_MANY_REQUESTS {
            self.answered.send_replace(Some(Instant::now()));
        }
        std::mem::forget(doubt);
        Ok(answer)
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
        if *self.0.answered.borrow() < Some(self.1) {
            self.0.pool.lock().take();
        }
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

#[test]
fn quick_answers_after_a_429_do_not_end_the_allowance_for_others() {
    let patience = Patience::new(LEAST_PATIENCE, MOST_PATIENCE, MOST_PATIENCE);
    let (kubeconfig, pool, throttled, answered) = Default::default();
    let connection = Connection { kubeconfig, pool, patience, throttled, answered };
    (0..10).for_each(|_| connection.patience.handle_wait(Duration::ZERO));
    assert_eq!(connection.delay(), Duration::ZERO);
    *connection.throttled.lock() = Some(Instant::now());
    assert_eq!(connection.delay().as_secs(), 16);
}
