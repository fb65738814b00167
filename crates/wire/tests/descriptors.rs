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
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let mut hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    // The dialer takes the last one.
    hoard.pop();
    let dial = tokio::spawn(async move { Dialer::new(Security::default(), None).dial(addr).await });
    timeout(Duration::from_millis(300), listener.accept()).await.unwrap_err();

    drop(hoard);
    listener.accept().await;
    dial.await.unwrap().unwrap();
}
