//! Connects to one etcd URL. Its name may have many addresses, of which some are dead, and may be slow to look up.

use std::{collections::BTreeMap, io, net::SocketAddr, time::Duration};

use futures::future::{ready, select_ok};
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tonic::transport::{Channel, Endpoint};

use crate::error::root_cause;

/// A member or an address that has not accepted by now is raced against the next.
pub const HEAD_START: Duration = Duration::from_millis(250);
/// Long enough for a lost SYN to be sent again.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// With TLS, which a busy member answers as late as anything else.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A resolver waits 5 s for each name server that is down.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);

/// What each name last stood for.
static KNOWN: Mutex<BTreeMap<String, Vec<SocketAddr>>> = Mutex::new(BTreeMap::new());

pub async fn dial(endpoint: &Endpoint) -> Result<Channel, String> {
    let mut addresses = look_up(endpoint.uri().host().unwrap_or_default()).await?;
    // So that one which accepts and then fails is not always the first.
    fastrand::shuffle(&mut addresses);
    race(endpoint, addresses).await
}

async fn race(endpoint: &Endpoint, addresses: Vec<SocketAddr>) -> Result<Channel, String> {
    let attempts = addresses.into_iter().zip(0..).map(|(address, turn)| {
        Box::pin(async move {
            if turn > 0 {
                sleep(HEAD_START * turn).await;
            }
            let only_that = tower::service_fn(move |_: Name| ready(io::Result::Ok([address].into_iter())));
            let mut connector = HttpConnector::new_with_resolver(only_that);
            connector.enforce_http(false);
            connector.set_nodelay(true);
            connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
            let connected = timeout(HANDSHAKE_TIMEOUT, endpoint.connect_with_connector(connector)).await;
            connected.map_err(|_| "connecting timed out")?.map_err(|error| root_cause(&error))
        })
    });
    select_ok(attempts).await.map(|(channel, _)| channel)
}

/// Gives at least one. While lookups are slow or fail, the last answer stands, and a late one serves the next caller.
async fn look_up(name: &str) -> Result<Vec<SocketAddr>, String> {
    if let Ok(ip) = name.trim_matches(['[', ']']).parse() {
        return Ok(vec![SocketAddr::new(ip, 0)]);
    }
    let (known, name) = (KNOWN.lock().get(name).cloned(), name.to_owned());
    let lookup = tokio::spawn(async move {
        let found = chainload_watchdog::look_up(&name).await.map_err(|error| error.to_string())?;
        let found = Some(found).filter(|it| !it.is_empty()).ok_or("its name has no address")?;
        KNOWN.lock().insert(name, found.clone());
        Ok(found)
    });
    let found = timeout(if known.is_some() { HEAD_START } else { LOOKUP_TIMEOUT }, lookup)
        .await
        .ok()
        .and_then(Result::ok);
    found.unwrap_or(Err("looking up its name timed out".into())).or_else(|error: String| known.ok_or(error))
}

#[tokio::test]
async fn a_dead_address_hides_no_other_and_a_name_keeps_its_addresses_while_it_cannot_be_looked_up() {
    let alive = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (dead, port) = (tokio::net::TcpSocket::new_v4().unwrap(), alive.local_addr().unwrap().port());
    // Once its backlog is full, it drops every call.
    dead.bind(([127, 0, 0, 2], port).into()).unwrap();
    let dead = dead.listen(0).unwrap();
    let _waiting = tokio::net::TcpStream::connect(dead.local_addr().unwrap()).await.unwrap();
    let addresses = [dead, alive].map(|it| (it.local_addr().unwrap(), it));
    // It has an empty label, so no name server is asked.
    let endpoint = Endpoint::from_shared(format!("http://etcd..invalid:{port}")).unwrap();
    race(&endpoint, vec![addresses[0].0, addresses[1].0]).await.unwrap();
    dial(&endpoint).await.unwrap_err();
    KNOWN.lock().insert("etcd..invalid".into(), vec![addresses[1].0]);
    dial(&endpoint).await.unwrap();
}
