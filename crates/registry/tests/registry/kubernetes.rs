//! What only the Kubernetes API needs. The rest is in `conformance`.

use chainload_registry::KubernetesConfig;
use k8s_openapi::api::core::v1::{ConfigMap, ResourceQuota};
use kube::{Api, api::Patch};
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{api_server::ApiServer, *};

/// Their joining costs seconds of processor time, which a single thread of a busy machine may not get in a minute.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn two_hundred_agents_in_one_domain_make_under_twenty_requests_a_second_and_none_expires() {
    let server = ApiServer::start().await;
    let (backend, began) = (server.fleet("fleet"), Instant::now());
    let agents = Vec::from_iter((0..200).map(|at| {
        let me = Peer { domain: "rack".into(), ..peer(&format!("a{at}")) };
        Registry::start(RegistryConfig { me, ..config(&backend, "a0") }).unwrap()
    }));
    let is_whole = |it: &Registry| it.view().borrow().as_ref().is_some_and(|it| it.members.len() == 200);
    until("the whole fleet", || agents.iter().all(is_whole)).await;
    println!("all had joined after {:.1?}", began.elapsed());
    let (views, began) = (Vec::from_iter(agents.iter().map(Registry::view)), Instant::now());
    let first = views[0].borrow().clone();
    let requests = async || -> f64 {
        let metrics = server.get("/metrics").await.unwrap();
        let counts = metrics.lines().filter(|it| it.starts_with("apiserver_request_total{"));
        counts.map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    // They learn the fleet's size from the second pulse after the last has joined.
    tokio::time::sleep_until(began + Duration::from_secs(10)).await;
    let (before, began) = (requests().await, Instant::now());
    sleep(Duration::from_secs(28)).await;
    let rate = (requests().await - before) / began.elapsed().as_secs_f64();
    println!("they made {rate:.1} requests a second");
    assert!(rate > 5.0 && rate < 20.0);
    assert!(views.iter().all(|it| *it.borrow() == first));
    assert!(!agents.iter().any(Registry::was_lately_forgotten));
}

#[tokio::test]
async fn an_outage_that_outlasts_a_heartbeat_keeps_every_view_and_expires_nobody() {
    let (mut server, state) = (ApiServer::start().await, tempfile::TempDir::new().unwrap());
    let backend = &server.fleet("fleet");
    let (a1, b1) = (join(backend, "a1").await, join(backend, "b1").await);
    let a2 = start(backend, "a2", Some(state.path()));
    sees(&a2, &["a1", "a2"], &["a1", "b1"]).await;
    server.signal(Signal::STOP);
    until("noticing", || ![&a1, &a2, &b1].iter().any(|it| it.is_connected())).await;
    assert!(a1.edit(|it| it.put("m".into(), json!(1), None)).await.is_err());
    drop(a2);
    let a2 = start(backend, "a2", Some(state.path()));
    assert_eq!(first_view(&a2).await, view(&["a1", "a2"], &["a1", "b1"]));
    server.kill();
    server.spawn().await;
    until("the return", || [&a1, &a2, &b1].iter().all(|it| it.is_connected())).await;
    // Two sweeps.
    sleep(Duration::from_secs(15)).await;
    assert_eq!(first_view(&a1).await, view(&["a1", "a2"], &["a1", "b1"]));
    assert!(![&a1, &a2, &b1].iter().any(|it| it.was_lately_forgotten()));
}

#[tokio::test]
async fn fleets_in_one_namespace_are_apart_and_deleted_objects_come_back() {
    let server = ApiServer::start().await;
    let (a1, other) = (join(&server.fleet("one"), "a1").await, join(&server.fleet("two"), "a2").await);
    put(&a1, "m", &json!(1)).await;
    a1.check_may_write().await.unwrap();
    let maps = Api::<ConfigMap>::default_namespaced(server.client().await);
    let one = kube::api::ListParams::default().labels("chainload/fleet=one");
    maps.delete_collection(&Default::default(), &one).await.unwrap();
    until("noticing", || a1.was_lately_forgotten()).await;
    let a3 = join(&server.fleet("one"), "a3").await;
    hears(&a3, &json!({"m": 1})).await;
    assert_eq!(a3.roster().await.unwrap().registered, ["a1", "a3"].map(peer));
    assert_eq!(other.roster().await.unwrap().registered, [peer("a2")]);
    assert_eq!(json!(other.read_wishes().await.unwrap()), json!({}));
}

#[tokio::test]
async fn a_bad_name_or_a_missing_kubeconfig_is_refused_at_once() {
    let dir = tempfile::TempDir::new().unwrap();
    for (fleet, words) in
        [("A", "name"), ("", "name"), ("a,b=c", "name"), ("a-", "name"), ("a.b-c", "absent")]
    {
        let kubeconfig = Some(dir.path().join("absent"));
        let backend = Backend::Kubernetes(KubernetesConfig { fleet: fleet.into(), kubeconfig });
        let error = Registry::start(config(&backend, "a1")).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
    }
}

/// With the status that its controller would give it.
async fn set_quota(server: &ApiServer, resource: &str, room: u32) {
    let quotas = Api::<ResourceQuota>::default_namespaced(server.client().await);
    _ = quotas.delete("it", &Default::default()).await;
    let (hard, used) = (json!({resource: (10 + room).to_string()}), json!({resource: "10"}));
    let quota = serde_json::from_value(json!({"metadata": {"name": "it"}, "spec": {"hard": hard}})).unwrap();
    quotas.create(&Default::default(), &quota).await.unwrap();
    let status = Patch::Merge(json!({"status": {"hard": hard, "used": used}}));
    quotas.patch_status("it", &Default::default(), &status).await.unwrap();
}

async fn until_the_alarm(registry: &Registry, cause: Option<&str>) {
    let began = Instant::now();
    loop {
        let alarm = registry.roster().await.unwrap().alarm;
        if alarm.as_ref().map_or(cause.is_none(), |it| cause.is_some_and(|cause| it.contains(cause))) {
            return;
        }
        assert!(began.elapsed() < DEADLINE, "the alarm is {alarm:?}");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn an_api_that_would_refuse_a_new_agent_raises_an_alarm() {
    let server = ApiServer::start().await;
    let a1 = join(&server.fleet("fleet"), "a1").await;
    for resource in ["configmaps", "count/leases.coordination.k8s.io"] {
        set_quota(&server, resource, 0).await;
        until_the_alarm(&a1, Some("exceeded quota")).await;
        set_quota(&server, resource, 5).await;
        until_the_alarm(&a1, None).await;
    }
    assert!(server.etcd.post("maintenance/alarm", r#"{"action": "ACTIVATE", "alarm": "NOSPACE"}"#));
    until_the_alarm(&a1, Some("space exceeded")).await;
}

#[tokio::test]
async fn a_member_needs_no_room_in_the_quota_to_return() {
    let server = ApiServer::start().await;
    drop(join(&server.fleet("fleet"), "a1").await);
    set_quota(&server, "configmaps", 0).await;
    let (maps, probe) = (
        Api::<ConfigMap>::default_namespaced(server.client().await),
        json!({"metadata": {"generateName": "it"}}),
    );
    while maps.create(&Default::default(), &serde_json::from_value(probe.clone()).unwrap()).await.is_ok() {}
    join(&server.fleet("fleet"), "a1").await;
}
