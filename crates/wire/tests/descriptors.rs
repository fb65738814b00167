//! Alone in its process, because it uses up every file descriptor.

use std::fs::File;
use std::time::Duration;

use chainload_wire::{Dialer, Listener, Security};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::time::timeout;

#[tokio::test]
async fn the_listener_outlasts_a_shortage_of_descriptors() {
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), Security::default()).unwrap();
    let addr = listener.local_addr();
    let dialer = Dialer::new(Security::default(), None);
    let tcp = dialer.connect(addr).await.unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let mut hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    let caller = dialer.clone();
    let dial = tokio::spawn(async move { caller.introduce(tcp).await });
    timeout(Duration::from_millis(300), listener.accept()).await.unwrap_err();

    // The last eighth goes to no call, in either direction.
    hoard.truncate(hoard.len() - 8);
    timeout(Duration::from_millis(300), listener.accept()).await.unwrap_err();
    dialer.connect(addr).await.unwrap_err();

    drop(hoard);
    listener.accept().await;
    dial.await.unwrap().unwrap();
}
