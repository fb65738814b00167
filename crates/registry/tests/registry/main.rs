mod both;
mod council;
mod lives;
mod outages;
mod security;
mod server;

use std::{net::SocketAddr, path::Path, time::Duration};

use chainload_model::Digest;
use chainload_registry::{Backend, NewRollout, Peer, Registry, RegistryConfig, View};

/// Only a broken registry takes this long.
const DEADLINE: Duration = Duration::from_secs(60);

/// A node's domain is its name without the last character.
fn peer(node: &str) -> Peer {
    let [a, b, c, ..] = Digest::of(node.as_bytes()).0;
    Peer {
        node: node.into(),
        domain: node[..node.len() - 1].into(),
        addr: SocketAddr::from(([10, a, b, c], 7400)),
    }
}

fn view(members: &[&str], seats: &[&str]) -> View {
    let peers = |nodes: &[&str]| nodes.iter().map(|node| peer(node)).collect();
    View { members: peers(members), seats: peers(seats) }
}

fn start(backend: &Backend, node: &str, state_dir: Option<&Path>) -> Registry {
    let config = RegistryConfig {
        me: peer(node),
        labels: Default::default(),
        home: String::new(),
        backend: backend.clone(),
        state_dir: state_dir.map(Into::into),
    };
    Registry::start(config).unwrap()
}

async fn join(backend: &Backend, node: &str) -> Registry {
    let registry = start(backend, node, None);
    until("joining", || registry.is_connected()).await;
    registry
}

/// Starts a rollout that lives for an hour, and replaces no other.
async fn put(registry: &Registry, key: &str, value: &serde_json::Value) {
    let lifetime = Duration::from_secs(3600);
    let new = NewRollout { key, value: &|_| Some(value.clone()), lifetime, replaces: &|_| false };
    registry.start_rollout(new).await.unwrap();
}

async fn first_view(registry: &Registry) -> View {
    let mut views = registry.view();
    tokio::time::timeout(DEADLINE, views.wait_for(Option::is_some)).await.unwrap().unwrap().clone().unwrap()
}

async fn sees(registry: &Registry, members: &[&str], seats: &[&str]) {
    let (mut views, expected) = (registry.view(), Some(view(members, seats)));
    let arrived = tokio::time::timeout(DEADLINE, views.wait_for(|view| *view == expected)).await.is_ok();
    assert!(arrived, "expected {expected:?}, but the view is {:?}", *views.borrow());
}

async fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let began = tokio::time::Instant::now();
    while !condition() {
        assert!(began.elapsed() < DEADLINE, "gave up on {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
