//! `apply`, and orders that wait until they can be carried out.

use chainload_lab::{Model, Shape, Tiers};

use super::{rollouts::wanted, *};
use crate::{
    cli::{cached, printed},
    rollouts::start_joined,
};

fn apply(cluster: &Cluster, text: &str) -> Result<(i32, String)> {
    let file = cluster.log_dir.join("models.toml");
    std::fs::write(&file, text)?;
    outcome(cluster, 0, &["apply", file.to_str().unwrap()])
}

fn gauge(cluster: &Cluster, state: &str) -> String {
    let metrics = http(cluster.nodes[0].metrics_addr, "GET /metrics", "").unwrap();
    let line = metrics.lines().find(|it| it.starts_with("chainload_wanted_versions") && it.contains(state));
    line.and_then(|it| it.rsplit(' ').next()).unwrap_or_default().into()
}

#[test]
fn a_declared_tag_is_staged_pinned_and_followed_on_old_and_new_nodes_until_it_is_left_out() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[3]))?;
    cluster.start_agents([0])?;
    let _other = start_with(&cluster, 2, &[("--labels", "pool=cpu")])?;
    let [first, second] = ["first", "second"].map(|folder| {
        cluster.publish(folder, Shape::of(1000)).unwrap();
        cluster.publish_folder(folder, "llama", Shape::of(1000).chunk_bytes).unwrap()
    });
    let tag = |model: &Model| {
        let mut tag = cluster.command();
        tag.args(["tag", &model.reference, "prod", "--store"]).arg(cluster.store_dir());
        assert!(tag.status().unwrap().success());
    };
    tag(&first);
    let (code, said) =
        apply(&cluster, "[[models]]\nmodel = 'llama:prod'\nselect = ['pool!=cpu']\npin = true")?;
    assert!(code == 0 && said.contains("llama:prod: staged on 1 of 1"), "{said}");
    cluster.start_agents([1])?;
    let are_pinned = |model, so| [0, 1].iter().all(|&node| cached(&cluster, node, model)["pinned"] == so);
    wait_until("both have pinned it", || are_pinned(&first, true))?;
    tag(&second);
    wait_until("both have followed", || are_pinned(&second, true) && are_pinned(&first, false))?;

    let unpublished = format!("[[models]]\nmodel = 'llama@{:064}'", 0);
    for (text, code) in [("", 2), ("[[models]]\nmodel = 'llama:prod'\nnode = ['a']", 2), (&unpublished, 66)] {
        assert_eq!(apply(&cluster, text)?.0, code, "{text}");
    }
    assert_eq!(outcome(&cluster, 0, &["prefetch", &second.reference, "--cancel"])?.0, 2);
    assert_eq!(wanted(&cluster, 1), [&*second.reference]);
    assert_eq!(apply(&cluster, "models = []")?.0, 0);
    wait_until("both have let go", || are_pinned(&second, false))?;
    assert!(wanted(&cluster, 1).is_empty() && cached(&cluster, 2, &second).is_null());
    Ok(())
}

#[test]
fn a_declared_version_that_a_reader_displaces_is_missing_until_there_is_room_again() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [declared, other] =
        ["declared", "other"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
    assert_eq!(apply(&cluster, &format!("[[models]]\nmodel = '{}'", declared.reference))?.0, 0);
    assert_eq!(["ready", "missing"].map(|it| gauge(&cluster, it)), ["1", "0"]);
    let reader = cluster.load(0, &other)?;
    reader.served()?;
    assert_eq!(["ready", "missing"].map(|it| gauge(&cluster, it)), ["0", "1"]);
    drop(reader);
    wait_until("it is evicted", || {
        outcome(&cluster, 0, &["evict", &other.reference]).is_ok_and(|it| it.0 == 0)
    })?;
    wait_until("it is back", || gauge(&cluster, "ready") == "1")
}

#[test]
fn a_withdrawal_waits_for_a_lease_refuses_no_load_and_keeps_a_rollout_from_new_nodes() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    cluster.start_agents([0])?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let reader = cluster.load(0, &model)?;
    reader.served()?;
    assert_eq!(outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?.0, 76);
    cluster.start_agents([1])?;
    wait_until("it says so", || printed(&cluster, 1, &["status"]).is_ok_and(|it| it.contains("2 failed")))?;
    assert!(cached(&cluster, 1, &model).is_null());
    cluster.load(0, &model)?.served()?;
    reader.served()?;
    drop(reader);
    wait_until("it goes", || cached(&cluster, 0, &model).is_null())?;
    assert!(printed(&cluster, 0, &["prefetch", &model.reference])?.contains("staged on 2 of 2"));
    Ok(())
}
