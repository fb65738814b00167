use rustix::process::Signal;
use serde_json::json;

use crate::{
    server::{Etcd, backend},
    *,
};

#[tokio::test]
async fn peers_are_kept_while_etcd_is_down_even_across_a_restart() {
    let (mut etcd, state) = (Etcd::start().await, tempfile::tempdir().unwrap());
    let backend = backend([&etcd]);
    let (a1, _b1) = (join(&backend, "a1").await, join(&backend, "b1").await);
    let a2 = start(&backend, "a2", Some(state.path()));
    let (file, known) = (state.path().join("peers"), view(&["a1", "a2"], &["a1", "b1"]));
    until("the save", || {
        std::fs::read_to_string(&file).is_ok_and(|text| text == chainload_registry::memory::encode(&known))
    })
    .await;
    sees(&a1, &["a1", "a2"], &["a1", "b1"]).await;

    etcd.kill();
    until("the loss of etcd", || !a1.is_connected()).await;
    assert!(a1.roster().await.is_err());
    drop(a2);
    assert_eq!(first_view(&start(&backend, "a2", Some(state.path()))).await, known);

    let rotten = tempfile::tempdir().unwrap();
    let text = chainload_registry::memory::encode(&known);
    std::fs::write(rotten.path().join("peers"), text.replace("b1", "b7")).unwrap();
    let a3 = start(&backend, "a3", Some(rotten.path()));
    assert_eq!(first_view(&a3).await, View { is_guess: true, ..view(&["a3"], &["a3"]) });
    assert_eq!(first_view(&a1).await, known);

    etcd.spawn("http", &[]);
    sees(&a3, &["a1", "a3"], &["a1", "b1"]).await;
}

#[tokio::test]
async fn an_emptied_etcd_is_filled_again_and_nobody_is_forgotten_meanwhile() {
    let mut etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let (a1, a2, b1) = (join(&backend, "a1").await, join(&backend, "a2").await, join(&backend, "b1").await);
    sees(&a2, &["a1", "a2"], &["a1", "b1"]).await;
    etcd.empty();
    drop((a1, b1));
    sees(&a2, &["a2", "a1"], &["a2", "b1"]).await;
    assert_eq!(a2.roster().await.unwrap().registered, [peer("a2")]);
    let _a3 = join(&backend, "a3").await;
    sees(&a2, &["a2", "a3", "a1"], &["a2", "b1"]).await;
}

#[tokio::test]
async fn a_quick_restart_keeps_seniority_and_outlives_the_old_lease() {
    let etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let (a1, a2, b1) = (join(&backend, "a1").await, join(&backend, "a2").await, join(&backend, "b1").await);
    drop(a1);
    let a1 = join(&backend, "a1").await;
    assert_eq!(first_view(&a1).await, view(&["a1", "a2"], &["a1", "b1"]));
    // Its lease is younger than the first a1's, so it runs out no sooner.
    drop(join(&backend, "c1").await);
    sees(&b1, &["b1"], &["a1", "b1", "c1"]).await;
    sees(&b1, &["b1"], &["a1", "b1"]).await;
    sees(&a2, &["a1", "a2"], &["a1", "b1"]).await;
}

#[tokio::test]
async fn an_agent_whose_entry_is_deleted_joins_again_at_the_back() {
    let etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let (a1, a2) = (join(&backend, "a1").await, join(&backend, "a2").await);
    // "/chainload/members/a/a1"
    assert!(etcd.post("kv/deleterange", r#"{"key":"L2NoYWlubG9hZC9tZW1iZXJzL2EvYTE="}"#));
    sees(&a1, &["a2", "a1"], &["a2"]).await;
    sees(&a2, &["a2", "a1"], &["a2"]).await;
}

#[tokio::test]
async fn an_etcd_that_is_past_its_quota_keeps_its_members_and_its_record() {
    let mut etcd = Etcd::start().await;
    let a1 = join(&backend([&etcd]), "a1").await;
    put(&a1, "m", &json!(1)).await;
    etcd.kill();
    until("the loss of etcd", || !a1.is_connected()).await;
    etcd.spawn("http", &["--quota-backend-bytes=1".into()]);
    until("its return", || a1.is_connected()).await;
    let roster = a1.roster().await.unwrap();
    assert!(roster.registered == [peer("a1")] && roster.alarm.is_some(), "{roster:?}");
    a1.edit(|it| it.end("m".into())).await.unwrap_err();
    assert_eq!(json!(a1.read_wishes().await.unwrap()), json!({"m": 1}));
}

#[tokio::test]
async fn a_rollout_whose_time_ran_out_while_etcd_was_down_is_ended_once_it_is_back() {
    let mut etcd = Etcd::start().await;
    let (a1, lifetime) = (join(&backend([&etcd]), "a1").await, Duration::from_secs(5));
    a1.edit(|it| it.put("m".into(), json!(1), Some(lifetime))).await.unwrap();
    etcd.kill();
    tokio::time::sleep(lifetime + Duration::from_secs(1)).await;
    etcd.spawn("http", &[]);
    hears(&a1, &json!({})).await;
}

#[tokio::test]
async fn an_etcd_that_has_gone_back_to_a_backup_is_doubted() {
    let mut etcd = Etcd::start().await;
    let a1 = join(&backend([&etcd]), "a1").await;
    let backup = etcd.back_up();
    until("its return", || etcd.post("kv/range", r#"{"key":"AA=="}"#)).await;
    for number in 0..10 {
        put(&a1, "m", &json!(number)).await;
    }
    a1.roster().await.unwrap();
    etcd.restore(backup);
    until("it is noticed", || a1.was_lately_forgotten()).await;
}

#[tokio::test]
async fn an_edit_is_put_back_though_etcd_is_restored_before_any_watch_has_shown_it() {
    let mut etcd = Etcd::start().await;
    let a1 = join(&backend([&etcd]), "a1").await;
    put(&a1, "m", &json!(1)).await;
    let backup = etcd.back_up();
    let b1 = join(&backend([&etcd]), "b1").await;
    sees(&a1, &["a1"], &["a1", "b1"]).await;
    drop(b1);
    put(&a1, "m", &json!(2)).await;
    etcd.restore(backup);
    hears(&join(&backend([&etcd]), "c1").await, &json!({"m": 2})).await;
}

#[tokio::test]
async fn a_silent_etcd_is_noticed() {
    let etcd = Etcd::start().await;
    let backend = backend([&etcd]);
    let a1 = join(&backend, "a1").await;
    etcd.signal(Signal::STOP);
    until("the silence", || !a1.is_connected()).await;
    etcd.signal(Signal::CONT);
    let _b1 = join(&backend, "b1").await;
    until("news", || a1.view().borrow().as_ref().unwrap().seats.contains(&peer("b1"))).await;
}

#[tokio::test]
async fn agents_move_to_another_member_when_theirs_dies() {
    let mut cluster = Etcd::cluster(3).await;
    let all = backend(&cluster);
    // Until the other two are needed, they do not accept: these agents can only be on the first.
    let gates = [1, 2].map(|at| SocketAddr::from((cluster[at].ip, 12381)));
    let mut endpoints = gates.map(|gate| format!("http://{gate}")).to_vec();
    endpoints.push(cluster[0].url("http"));
    let gated = Backend::Etcd(chainload_registry::EtcdConfig { endpoints, ..Default::default() });
    let (a1, a2) = (join(&gated, "a1").await, join(&gated, "a2").await);
    for gate in gates {
        tokio::spawn(forward(tokio::net::TcpListener::bind(gate).await.unwrap(), (gate.ip(), 12379).into()));
    }

    cluster[0].kill();
    let b1 = join(&all, "b1").await;
    sees(&a1, &["a1", "a2"], &["a1", "b1"]).await;
    sees(&a2, &["a1", "a2"], &["a1", "b1"]).await;
    put(&a1, "m", &json!(1)).await;
    assert_eq!(b1.read_wishes().await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_request_gets_past_any_one_frozen_member() {
    let cluster = Etcd::cluster(3).await;
    let a1 = join(&backend(&cluster), "a1").await;
    for member in &cluster {
        member.signal(Signal::STOP);
        put(&a1, "m", &json!(1)).await;
        member.signal(Signal::CONT);
    }
}

#[tokio::test]
async fn a_request_outlasts_a_long_election() {
    let mut cluster = Etcd::cluster(3).await;
    let a1 = join(&backend(&cluster), "a1").await;
    cluster[0].kill();
    cluster[1].kill();
    tokio::join!(
        async {
            // By now the survivor knows that it has no leader, and says so at once.
            tokio::time::sleep(Duration::from_secs(5)).await;
            put(&a1, "m", &json!(1)).await
        },
        async {
            tokio::time::sleep(Duration::from_secs(12)).await;
            cluster[1].spawn("http", &[]);
        }
    );
}

async fn forward(listener: tokio::net::TcpListener, to: SocketAddr) {
    while let Ok((mut near, _)) = listener.accept().await {
        let mut far = tokio::net::TcpStream::connect(to).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    }
}
