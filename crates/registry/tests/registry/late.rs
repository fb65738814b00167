//! A registry that loses nothing, but answers seconds late.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use chainload_registry::EtcdConfig;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::{
    api_server::ApiServer,
    server::{Etcd, backend},
    *,
};

/// A proxy that holds back what a server sends.
struct Delay {
    addr: SocketAddr,
    seconds: Arc<AtomicU64>,
}

impl Delay {
    async fn of(server: SocketAddr, seconds: u64) -> Self {
        let listener = TcpListener::bind((server.ip(), 0)).await.unwrap();
        let delay = Self { addr: listener.local_addr().unwrap(), seconds: Arc::new(seconds.into()) };
        let seconds = delay.seconds.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(Self::carry(near, server, seconds.clone()));
            }
        });
        delay
    }

    async fn carry(mut near: TcpStream, server: SocketAddr, seconds: Arc<AtomicU64>) {
        let Ok(mut far) = TcpStream::connect(server).await else { return };
        let ((mut asks, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let (hold, mut held) = mpsc::unbounded_channel();
        let take = async move {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(count @ 1..) = answers.read(&mut bytes).await {
                _ = hold.send((
                    Instant::now() + Duration::from_secs(seconds.load(Relaxed)),
                    bytes[..count].to_vec(),
                ));
            }
        };
        let give = async {
            while let Some((due, bytes)) = held.recv().await {
                sleep_until(due).await;
                _ = to_near.write_all(&bytes).await;
            }
        };
        tokio::select! {
            _ = tokio::io::copy(&mut asks, &mut to_far) => {}
            _ = async { tokio::join!(take, give) } => {}
        }
    }

    fn etcd(&self) -> Backend {
        Backend::Etcd(EtcdConfig { endpoints: vec![format!("http://{}", self.addr)], ..Default::default() })
    }
}

#[tokio::test]
async fn a_blank_agent_joins_an_etcd_that_is_five_seconds_late_and_can_use_it() {
    let etcd = Etcd::start().await;
    let a1 = join(&backend([&etcd]), "a1").await;
    put(&a1, "m", &json!(1)).await;
    let a2 = start(&Delay::of((etcd.ip, 12379).into(), 5).await.etcd(), "a2", None);
    assert_eq!(first_view(&a2).await, view(&["a1", "a2"], &["a1"]));
    let is_listed = async { while a2.roster().await.is_err() {} };
    tokio::time::timeout(DEADLINE, is_listed).await.unwrap();
    assert!(!a2.was_lately_forgotten());
}

#[tokio::test]
async fn a_lease_is_renewed_before_its_grant_is_heard_of() {
    let etcd = Etcd::start().await;
    let _a1 = join(&backend([&etcd]), "a1").await;
    let a2 = start(&Delay::of((etcd.ip, 12379).into(), 11).await.etcd(), "a2", None);
    assert_eq!(first_view(&a2).await, view(&["a1", "a2"], &["a1"]));
}

#[tokio::test]
async fn a_member_keeps_its_place_and_does_not_register_again_when_etcd_becomes_late() {
    let etcd = Etcd::start().await;
    let (delay, direct) = (Delay::of((etcd.ip, 12379).into(), 0).await, backend([&etcd]));
    let (a1, a2) = (join(&delay.etcd(), "a1").await, join(&direct, "a2").await);
    delay.seconds.store(6, Relaxed);
    // It hears of each 6 s late, so the two outlast its lease.
    let _b1 = join(&direct, "b1").await;
    sees(&a1, &["a1", "a2"], &["a1", "b1"]).await;
    let _c1 = join(&direct, "c1").await;
    sees(&a1, &["a1", "a2"], &["a1", "b1", "c1"]).await;
    assert_eq!(first_view(&a2).await.members, ["a1", "a2"].map(peer));
    assert!(!a1.was_lately_forgotten());
}

#[tokio::test]
async fn a_blank_agent_joins_an_api_server_that_is_five_seconds_late() {
    let server = ApiServer::start().await;
    let _a1 = join(&server.fleet("fleet"), "a1").await;
    let delay = Delay::of(server.addr(), 5).await;
    let a2 = start(&server.fleet_behind(delay.addr), "a2", None);
    assert_eq!(first_view(&a2).await, view(&["a1", "a2"], &["a1"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_dead_and_only_they_expire_while_the_api_server_is_two_seconds_late() {
    let server = ApiServer::start().await;
    let delay = Delay::of(server.addr(), 0).await;
    let backend = server.fleet_behind(delay.addr);
    let mut agents = Vec::from_iter((0..40).map(|at| {
        let me = Peer { domain: "rack".into(), ..peer(&format!("a{at}")) };
        Registry::start(RegistryConfig { me, ..config(&backend, "a0") }).unwrap()
    }));
    let sees = |it: &Registry, count| it.view().borrow().as_ref().is_some_and(|it| it.members.len() == count);
    until("the whole fleet", || agents.iter().all(|it| sees(it, 40))).await;
    delay.seconds.store(2, Relaxed);
    agents.pop();
    // Its first heartbeat lasts 25 s, and it may have been the sweeper.
    let began = Instant::now();
    while !agents.iter().all(|it| sees(it, 39)) {
        assert!(began.elapsed() < Duration::from_secs(90), "the dead agent is still a member");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(!agents.iter().any(Registry::was_lately_forgotten));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_agent_leaves_within_45_seconds_while_the_api_server_is_five_seconds_late() {
    let server = ApiServer::start().await;
    let delay = Delay::of(server.addr(), 0).await;
    let a1 = join(&server.fleet_behind(delay.addr), "a1").await;
    let path = "/api/v1/namespaces/default/configmaps";
    let has = async |text: &str| server.get(path).await.unwrap().contains(text);
    let pause = || tokio::time::sleep(Duration::from_millis(200));
    while !has("fleet-pulse").await {
        pause().await;
    }
    let a2 = join(&server.fleet("fleet"), "a2").await;
    // Only its second heartbeat says that the fleet is small.
    let leases = "/apis/coordination.k8s.io/v1/namespaces/default/leases";
    while server.get(leases).await.unwrap().contains(r#""leaseDurationSeconds":25"#) {
        pause().await;
    }
    delay.seconds.store(5, Relaxed);
    drop(a2);
    let began = Instant::now();
    while has(r#"\"a2\""#).await {
        assert!(began.elapsed() < Duration::from_secs(45), "the dead agent is still a member");
        pause().await;
    }
    assert!(began.elapsed() > Duration::from_secs(10) && !a1.was_lately_forgotten());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_whose_first_heartbeat_has_yet_to_come_is_given_as_long_as_that_would_promise() {
    let server = ApiServer::start().await;
    let a1 = join(&server.fleet("fleet"), "a1").await;
    let began = Instant::now();
    drop(join(&server.fleet("fleet"), "a2").await);
    sees(&a1, &["a1", "a2"], &["a1"]).await;
    let leases =
        kube::Api::<k8s_openapi::api::coordination::v1::Lease>::namespaced(server.client().await, "default");
    leases.delete_collection(&Default::default(), &Default::default()).await.unwrap();
    sees(&a1, &["a1"], &["a1"]).await;
    assert!(began.elapsed() > Duration::from_secs(22), "it was swept out after {:?}", began.elapsed());
}
