mod api_client;
mod api_server;
mod conformance;
mod council;
mod directory;
mod kubernetes;
mod late;
mod outages;
mod security;
mod server;

use std::{net::SocketAddr, path::Path, time::Duration};

use chainload_model::Digest;
use chainload_registry::{Backend, Peer, Registry, RegistryConfig, View};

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
    View::new(peers(members), peers(seats))
}

fn config(backend: &Backend, node: &str) -> RegistryConfig {
    let (labels, security, state_dir) = Default::default();
    RegistryConfig { me: peer(node), labels, security, backend: backend.clone(), state_dir }
}

fn start(backend: &Backend, node: &str, state_dir: Option<&Path>) -> Registry {
    Registry::start(RegistryConfig { state_dir: state_dir.map(Into::into), ..config(backend, node) }).unwrap()
}

async fn join(backend: &Backend, node: &str) -> Registry {
    let registry = start(backend, node, None);
    until("joining", || registry.is_connected()).await;
    registry
}

async fn put(registry: &Registry, key: &str, value: &serde_json::Value) {
    registry.edit(|edit| edit.put(key.into(), value.clone(), None)).await.unwrap();
}

async fn hears(registry: &Registry, wishes: &serde_json::Value) {
    until("the record", || serde_json::json!(*registry.watch_wishes().borrow()) == *wishes).await;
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

/// Gives this thread, and those that it goes on to start, mounts that nobody else sees.
#[expect(unsafe_code, reason = "there is no safe way to unshare")]
fn has_own_mounts() -> bool {
    use rustix::{mount::MountPropagationFlags as Flags, thread::UnshareFlags};
    if !chainload_abilities::can_mount() {
        return false;
    }
    // SAFETY: this unshares no descriptors.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    rustix::mount::mount_change("/", Flags::PRIVATE | Flags::REC).unwrap();
    true
}
