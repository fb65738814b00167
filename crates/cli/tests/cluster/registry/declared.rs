//! `apply`, and what ends a rollout.

use chainload_lab::{Model, Shape, Tiers};

use super::{rollouts::wanted, *};
use crate::{
    cli::{cached, printed},
    rollouts::start_joined,
};

fn apply(cluster: &Cluster, text: &str) -> Result<(i32, String)> {
    let file = cluster.log_dir.join("models.toml");
    std::fs::write(&file, text)?;
    outcome(cluster, 0, &["apply", file.to_str().unwrap(), "--timeout=60"])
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
    let (cluster, [declared, other]) = tight_node()?;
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
fn a_withdrawal_spares_a_lease_refuses_no_load_and_keeps_a_rollout_from_new_nodes() -> Result<()> {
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
    wait_until("the lease has ended", || cached(&cluster, 0, &model)["leased"] == false)?;
    assert!(printed(&cluster, 0, &["prefetch", &model.reference])?.contains("staged on 2 of 2"));
    Ok(())
}

fn pinned(models: &[&Model]) -> String {
    models.iter().map(|it| format!("[[models]]\nmodel = '{}'\npin = true\n", it.reference)).collect()
}

/// A node with room for one of the two.
fn tight_node() -> Result<(Cluster, [Model; 2])> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let models = ["a", "b"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
    Ok((cluster, models))
}

#[test]
fn a_senior_whose_store_lags_neither_holds_a_tag_back_nor_rolls_it_back() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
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
    let mirror = tempfile::tempdir()?;
    assert!(Command::new("cp").arg("-aT").arg(cluster.store_dir()).arg(mirror.path()).status()?.success());
    let _senior = start_with(&cluster, 0, &[("--store", mirror.path().to_str().unwrap())])?;
    let file = "[[models]]\nmodel = 'llama:prod'";
    wait_until("it has joined", || apply(&cluster, file).is_ok_and(|it| it.0 == 0))?;
    cluster.start_agents([1])?;
    tag(&second);
    wait_until("both have followed", || {
        [0, 1].iter().all(|&it| cached(&cluster, it, &second)["ready"] == true)
    })?;
    let (code, said) = apply(&cluster, file)?;
    assert!(code == 1 && said.contains("a later move"), "{said}");
    assert_eq!(wanted(&cluster, 1), [&*second.reference]);
    Ok(())
}

#[test]
fn a_node_with_another_store_does_not_move_the_fleets_tag() -> Result<()> {
    let [cluster, other] = [(); 2].map(|()| Cluster::without_agents(with_etcd(&[2])).unwrap());
    let tagged = |cluster: &Cluster, folder| {
        Shape::of(1000).write(&cluster.store_dir().join(folder)).unwrap();
        let model = cluster.publish_folder(folder, "llama", 64 << 10).unwrap();
        let mut tag = cluster.command();
        tag.args(["tag", &model.reference, "prod", "--store"]).arg(cluster.store_dir());
        assert!(tag.status().unwrap().success());
        model
    };
    let (ours, _) = (tagged(&cluster, "ours"), ["a", "b", "c"].map(|it| tagged(&other, it)));
    cluster.start_agents([0])?;
    wait_until("it has joined", || {
        apply(&cluster, "[[models]]\nmodel = 'llama:prod'").is_ok_and(|it| it.0 == 0)
    })?;
    let _stray = start_with(&cluster, 1, &[("--store", other.store_dir().to_str().unwrap())])?;
    wait_until("it has joined too", || wanted(&cluster, 1).len() == 1)?;
    let file = cluster.log_dir.join("models.toml");
    let (code, said) = outcome(&cluster, 1, &["apply", file.to_str().unwrap(), "--timeout=5"])?;
    assert!(code == 1 && said.contains("another store"), "{said}");
    assert_eq!(wanted(&cluster, 0), [ours.reference]);
    let next = tagged(&cluster, "next");
    wait_until("it has followed", || cached(&cluster, 0, &next)["ready"] == true)
}

#[test]
fn a_declared_pin_is_there_when_apply_returns_and_only_an_operators_outlasts_the_declaration() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1]))?;
    let models = ["before", "after", "never"].map(|name| cluster.publish(name, Shape::of(1000)).unwrap());
    let pins = |cluster: &Cluster| models.each_ref().map(|it| cached(cluster, 0, it)["pinned"] == true);
    cluster.load(0, &models[0])?.served()?;
    printed(&cluster, 0, &["pin", &models[0].reference])?;
    assert_eq!((apply(&cluster, &pinned(&models.each_ref()))?.0, pins(&cluster)), (0, [true; 3]));
    printed(&cluster, 0, &["pin", &models[1].reference])?;
    let (code, said) = outcome(&cluster, 0, &["unpin", &models[2].reference])?;
    assert!(code == 1 && said.contains("it is declared"), "{said}");
    cluster.nodes[0].kill_agent();
    cluster.start_agents([0])?;
    assert_eq!(apply(&cluster, "models = []")?.0, 0);
    wait_until("it has let go", || !pins(&cluster)[2])?;
    assert_eq!(pins(&cluster), [true, true, false]);
    Ok(())
}

#[test]
fn apply_fails_on_a_node_that_refuses_pins() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[1]))?;
    let (model, state) = (cluster.publish("m", Shape::of(1000))?, tempfile::tempdir_in("/dev/shm")?);
    let mut agent = agent_with(&cluster, 0, &[("--state-dir", state.path().to_str().unwrap())]);
    let _agent = start(&cluster, 0, agent.env_remove("CHAINLOAD_ALLOW_VOLATILE_PINS"))?;
    let (code, said) = apply(&cluster, &pinned(&[&model]))?;
    assert!(code == 1 && said.contains("cannot be pinned") && said.contains("a reboot would lose"), "{said}");
    Ok(())
}

#[test]
fn a_pinned_declaration_gives_way_to_a_higher_one_and_comes_back_after_it() -> Result<()> {
    let (cluster, [high, low]) = tight_node()?;
    assert_eq!(apply(&cluster, &pinned(&[&low]))?.0, 0);
    let (code, said) = apply(&cluster, &pinned(&[&high, &low]))?;
    assert!(code == 1 && said.contains("staged on 1 of 1") && said.contains("fit beside"), "{said}");
    assert!(cached(&cluster, 0, &high)["pinned"] == true && cached(&cluster, 0, &low).is_null());
    assert_eq!(apply(&cluster, &pinned(&[&low]))?.0, 0);
    assert!(cached(&cluster, 0, &low)["pinned"] == true && cached(&cluster, 0, &high).is_null());
    Ok(())
}

#[test]
fn a_pinned_declaration_outlasts_the_eviction_that_it_refuses() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    assert_eq!(apply(&cluster, &pinned(&[&model]))?.0, 0);
    assert_eq!(outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?.0, 76);
    cluster.start_agents([1])?;
    wait_until("a new node has pinned it", || cached(&cluster, 1, &model)["pinned"] == true)?;
    wait_until("both say so", || printed(&cluster, 0, &["status"]).is_ok_and(|it| it.contains("2 of 2")))
}

#[test]
fn one_that_has_yielded_refuses_an_eviction_too_since_it_would_come_back() -> Result<()> {
    let (cluster, [higher, lower]) = tight_node()?;
    apply(&cluster, &pinned(&[&higher, &lower]))?;
    assert_eq!(outcome(&cluster, 0, &["evict", &lower.reference, "--fleet"])?.0, 76);
    for model in [&lower, &higher] {
        let (code, said) = outcome(&cluster, 0, &["evict", &model.reference])?;
        assert!(code == 76 && said.contains("chainload apply") && !said.contains("unpin"), "{said}");
    }
    Ok(())
}

#[test]
fn a_declared_pin_keeps_only_its_part_and_an_operators_keeps_all() -> Result<()> {
    for has_operator in [false, true] {
        let (cluster, [other, _]) = tight_node()?;
        std::fs::create_dir(cluster.store_dir().join("staged"))?;
        for (name, bytes) in [("old", 1_500_000), ("new", 500_000)] {
            std::fs::write(cluster.store_dir().join("staged").join(name), vec![7; bytes])?;
        }
        let staged = cluster.publish_folder("staged", "staged", 100_000)?;
        for part in ["old", "new"] {
            assert_eq!(apply(&cluster, &format!("{}only = ['{part}']", pinned(&[&staged])))?.0, 0);
        }
        if has_operator {
            printed(&cluster, 0, &["pin", &staged.reference])?;
        }
        let (code, said) = outcome(&cluster, 0, &["run", &other.reference, "--no-wait", "--", "true"])?;
        assert_eq!(code, if has_operator { 75 } else { 0 }, "{said}");
        let held = cached(&cluster, 0, &staged)["tiers"]["ram"].clone();
        assert_eq!(held, if has_operator { 2_000_000 } else { 500_000 });
    }
    Ok(())
}
