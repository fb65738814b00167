//! Who counts, when agents of 55530738 or with wrong clocks come and go.

use base64::{Engine, engine::general_purpose::STANDARD};
use chainload_registry::Trace;
use serde_json::json;

use crate::{
    server::{Etcd, backend},
    *,
};

/// With no value, it deletes.
fn write(etcd: &Etcd, key: &str, value: Option<&str>) {
    let entry = json!({"key": STANDARD.encode(format!("/chainload/{key}")), "value": value.map(|it| STANDARD.encode(it))});
    assert!(etcd.post(if value.is_some() { "kv/put" } else { "kv/deleterange" }, &entry.to_string()));
}

fn name_of(node: &str) -> String {
    let Peer { node, domain, addr } = peer(node);
    format!("{domain}/{node}\t{addr}")
}

/// As 55530738 does, or undoes with `forget`.
fn put_on_roster(etcd: &Etcd, node: &str, is_on: bool) {
    write(etcd, &format!("roster/{}", name_of(node)), is_on.then_some(&peer(node).addr.to_string()));
    write(etcd, &format!("recent/{}\tknown", name_of(node)), is_on.then_some("{}"));
}

async fn counts(registry: &Registry, node: &str) -> bool {
    registry.roster().await.unwrap().absent.iter().any(|it| it.0 == peer(node) && it.1 != Trace::Forgotten)
}

#[tokio::test]
async fn a_forgotten_node_counts_again_though_it_returns_with_a_slower_clock_or_on_55530738() {
    let etcd = Etcd::start().await;
    let (a1, _b1) = (join(&backend([&etcd]), "a1").await, join(&backend([&etcd]), "b1").await);
    for node in ["b2", "b3"] {
        put_on_roster(&etcd, node, true);
        write(&etcd, &format!("lives/{}", name_of(node)), Some(r#"{"began":9000000000000,"home":""}"#));
        assert!(counts(&a1, node).await);
        a1.forget(&[peer(node)]).await.unwrap();
        assert!(!counts(&a1, node).await);
    }
    join(&backend([&etcd]), "b2").await.leave().await;
    put_on_roster(&etcd, "b3", true);
    while a1.all_members().await.unwrap().contains(&peer("b2")) {}
    assert_eq!([counts(&a1, "b2").await, counts(&a1, "b3").await], [true; 2]);
}

#[tokio::test]
async fn a_node_that_55530738_forgets_stays_forgotten() {
    let (etcd, state) = (Etcd::start().await, tempfile::tempdir().unwrap());
    let remembers =
        || std::fs::read_to_string(state.path().join("registry")).is_ok_and(|it| it.contains("\"a2\""));
    let a1 = start(&backend([&etcd]), "a1", Some(state.path()));
    put_on_roster(&etcd, "a2", true);
    write(&etcd, "members/a/a2", Some(&peer("a2").addr.to_string()));
    until("it is known", remembers).await;
    // In this order, so that no look comes between the two.
    put_on_roster(&etcd, "a2", false);
    write(&etcd, "members/a/a2", None);
    until("it is let go", || !remembers()).await;
    assert!(!counts(&a1, "a2").await);
}
