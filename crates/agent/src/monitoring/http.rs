//! `/metrics`, `/healthz` and `/readyz`. They run on the agent's one thread, so an answer shows that the
//! agent itself is not stuck.

use std::{convert::Infallible, future::ready, io, net::SocketAddr, sync::Arc, time::Duration};

use chainload_wire::Crowd;
use hyper::{Request, Response, StatusCode, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    net::{TcpListener, TcpSocket},
    time::{sleep, sleep_until, timeout},
};

use super::metrics;
use crate::{ACCEPT_RETRY, agent::Agent};

/// Nobody is authenticated here, so connections are few, small and brief.
const MAX_CONNECTIONS: usize = 128;
/// Time to send a request before it can be displaced. It also holds a flood to 128 / 20 ms = 6,400 a second.
const GRACE: Duration = Duration::from_millis(20);
/// A probe at the back of a full queue waits 8,192 / 6,400 = 1.3 s.
const BACKLOG: u32 = 8192;
const MAX_BUFFER_BYTES: usize = 16 << 10;
const CONNECTION_LIFE: Duration = Duration::from_secs(10);

const PLAIN: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn bind(addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(addr)?;
    socket.listen(BACKLOG)
}

pub async fn serve(agent: Arc<Agent>, listener: TcpListener) {
    let mut crowd = Crowd::new(MAX_CONNECTIONS);
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        if let Some(added) = crowd.next_displaced().filter(|added| added.elapsed() < GRACE) {
            sleep_until(added + GRACE).await;
        }
        let agent = agent.clone();
        let task = tokio::spawn(async move {
            let service = service_fn(|request| ready(Ok::<_, Infallible>(answer(&agent, &request))));
            let mut server = http1::Builder::new();
            server.keep_alive(false).max_buf_size(MAX_BUFFER_BYTES);
            let _ = timeout(CONNECTION_LIFE, server.serve_connection(TokioIo::new(stream), service)).await;
        });
        crowd.add(peer.ip(), task.abort_handle());
    }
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
