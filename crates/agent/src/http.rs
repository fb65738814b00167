//! `/metrics`, `/healthz` and `/readyz`. They run on the agent's one thread, so an answer shows that the
//! agent itself is not stuck.

use std::{convert::Infallible, future::ready, sync::Arc, time::Duration};

use hyper::{Request, Response, StatusCode, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpListener, time::timeout};

use crate::{Agent, accept, metrics};

/// Nobody is authenticated here, so connections are few, small and brief.
const MAX_CONNECTIONS: usize = 64;
const MAX_BUFFER_BYTES: usize = 16 << 10;
const CONNECTION_LIFE: Duration = Duration::from_secs(10);

const PLAIN: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn serve(agent: Arc<Agent>, listener: TcpListener) {
    let converse = |(stream, _)| {
        let agent = agent.clone();
        async move {
            let service = service_fn(|request| ready(Ok::<_, Infallible>(answer(&agent, &request))));
            let mut server = http1::Builder::new();
            server.keep_alive(false).max_buf_size(MAX_BUFFER_BYTES);
            let _ = timeout(CONNECTION_LIFE, server.serve_connection(TokioIo::new(stream), service)).await;
        }
    };
    accept::at_most(MAX_CONNECTIONS, || listener.accept(), converse).await;
}

fn answer<B>(agent: &Agent, request: &Request<B>) -> Response<String> {
    let (status, kind, body) = match request.uri().path() {
        "/metrics" => (StatusCode::OK, OPEN_METRICS, metrics::render(agent)),
        "/healthz" => (StatusCode::OK, PLAIN, "ok\n".into()),
        // An agent that has given up on the registry is ready too: it can still load.
        "/readyz" if agent.registry.view().borrow().is_some() => (StatusCode::OK, PLAIN, "ready\n".into()),
        "/readyz" => (StatusCode::SERVICE_UNAVAILABLE, PLAIN, "joining the fleet\n".into()),
        _ => (StatusCode::NOT_FOUND, PLAIN, "try /metrics, /healthz or /readyz\n".into()),
    };
    Response::builder().status(status).header(CONTENT_TYPE, kind).body(body).expect("the header is fixed")
}
