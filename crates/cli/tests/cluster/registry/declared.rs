//! `apply`, and what ends a rollout.

use chainload_lab::{Data, Fault, Model, Shape, Tiers};

use super::{gate::Gate, rollouts::wanted, *};
use crate::{
    cli::{cached, printed},
    rollouts::start_joined,
};

fn apply(cluster: &Cluster, text: &str) -> Result<(i32, String)> {
    let file = cluster.log_dir.join("models.toml");
    std::fs::write(&file, text)?;
    outcome(cluster, 0, &["apply", file.to_str().unwrap(), "--timeout=60"])
}

/// Waits for no node.
fn declare(cluster: &Cluster, text: &str) -> Result<()> {
    let file = cluster.log_dir.join("models.toml");
    std::fs::write(&file, text)?;
    printed(cluster, 0, &["apply", file.to_str().unwrap(), "--detach"]).map(drop)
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
    let tag = |model| tag(&cluster, model);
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
fn an_eviction_that_every_node_refuses_changes_nothing_for_new_ones() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    cluster.start_agents([0])?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let reader = cluster.load(0, &model)?;
    reader.served()?;
    assert_eq!(outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?.0, 76);
    cluster.start_agents([1])?;
    wait_until("it is staged", || cached(&cluster, 1, &model)["ready"] == true)?;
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
    let tag = |model| tag(&cluster, model);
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
fn evict_finds_nothing_of_one_that_has_yielded_and_it_still_comes_back() -> Result<()> {
    let (cluster, [higher, lower]) = tight_node()?;
    apply(&cluster, &pinned(&[&higher, &lower]))?;
    assert_eq!(outcome(&cluster, 0, &["evict", &lower.reference])?.0, 66);
    assert!(printed(&cluster, 0, &["evict", &lower.reference, "--fleet"])?.contains("not cached"));
    let (code, said) = outcome(&cluster, 0, &["evict", &higher.reference])?;
    assert!(code == 76 && said.contains("chainload apply") && !said.contains("unpin"), "{said}");
    assert!(printed(&cluster, 0, &["status"])?.contains("fit beside"));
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

fn tag(cluster: &Cluster, model: &Model) {
    let mut tag = cluster.command();
    assert!(
        tag.args(["tag", &model.reference, "prod", "--store"])
            .arg(cluster.store_dir())
            .status()
            .unwrap()
            .success()
    );
}

fn llama(cluster: &Cluster, folder: &str, bytes: u64) -> Model {
    Shape::of(bytes).write(&cluster.store_dir().join(folder)).unwrap();
    cluster.publish_folder(folder, "llama", 64 << 10).unwrap()
}

#[test]
fn status_says_when_a_declared_tag_has_gone_back_and_its_next_move_is_followed() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1]))?;
    let [first, second, third] = ["a", "b", "c"].map(|it| llama(&cluster, it, 1000));
    let shell = |script| {
        Command::new("sh").args(["-c", script]).current_dir(cluster.store_dir()).status().unwrap().success()
    };
    tag(&cluster, &first);
    assert!(shell("cp -a .chainload backup"));
    tag(&cluster, &second);
    assert_eq!(apply(&cluster, "[[models]]\nmodel = 'llama:prod'")?.0, 0);
    assert!(shell("mv .chainload lost"));
    wait_until("it says so", || outcome(&cluster, 0, &["status"]).unwrap().1.contains("cannot follow"))?;
    assert!(shell("mv backup .chainload"));
    wait_until("it says so", || outcome(&cluster, 0, &["status"]).unwrap().1.contains("a later move"))?;
    assert_eq!(wanted(&cluster, 0), [&*second.reference]);
    tag(&cluster, &third);
    wait_until("it has followed", || cached(&cluster, 0, &third)["ready"] == true)?;
    wait_until("all is well", || !outcome(&cluster, 0, &["status"]).unwrap().1.contains("TROUBLE"))
}

#[test]
fn a_declared_pin_is_kept_while_the_registry_is_away_and_gone_once_apply_has_returned() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1]))?;
    let (model, gate) = (cluster.publish("m", Shape::of(1000))?, gate::Gate::open(etcd_addr(&cluster))?);
    lost_members::stop(&cluster, 0)?;
    let agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    for scope in [&["--fleet"][..], &[]].repeat(3) {
        wait_until("it is applied", || apply(&cluster, &pinned(&[&model])).unwrap().0 == 0)?;
        assert_eq!(apply(&cluster, "models = []")?.0, 0);
        printed(&cluster, 0, &[&["evict", &model.reference], scope].concat())?;
    }
    assert_eq!(apply(&cluster, &pinned(&[&model]))?.0, 0);
    drop(agent);
    gate.shut();
    let _agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    let (code, said) = outcome(&cluster, 0, &["unpin", &model.reference])?;
    assert!(code == 1 && said.contains("it is declared"), "{said}");
    Ok(())
}

#[test]
fn an_apply_whose_time_runs_out_exits_with_124() -> Result<()> {
    let (cluster, [model, _]) = tight_node()?;
    let file = cluster.log_dir.join("models.toml");
    std::fs::write(&file, pinned(&[&model]))?;
    let _pause = cluster.strike(Fault::Freeze, &[0])?;
    assert_eq!(outcome(&cluster, 0, &["apply", file.to_str().unwrap(), "--timeout=2"])?.0, 124);
    Ok(())
}

#[test]
fn neither_a_cancel_nor_an_apply_that_is_refused_ends_anything() -> Result<()> {
    let (cluster, [good, lost]) = tight_node()?;
    assert_eq!(apply(&cluster, &pinned(&[&good]))?.0, 0);
    printed(&cluster, 0, &["prefetch", &good.reference])?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &good.reference, "--cancel"])?.0, 2);
    std::fs::remove_dir_all(cluster.store_dir().join("b"))?;
    assert_eq!(apply(&cluster, &pinned(&[&lost]))?.0, 65);
    assert_eq!(wanted(&cluster, 0), [&*good.reference; 2]);
    Ok(())
}

#[test]
fn a_declared_model_is_tried_again_once_the_store_is_whole_and_stays_evicted_once_it_is() -> Result<()> {
    let (cluster, [model, other]) = tight_node()?;
    let [folder, away] = ["a", "away"].map(|it| cluster.store_dir().join(it));
    std::fs::rename(&folder, &away)?;
    assert_eq!(apply(&cluster, &format!("[[models]]\nmodel = '{}'", model.reference))?.0, 65);
    std::fs::rename(&away, &folder)?;
    wait_until("it is staged", || gauge(&cluster, "ready") == "1")?;
    printed(&cluster, 0, &["evict", &model.reference])?;
    wait_until("it says so", || printed(&cluster, 0, &["status"]).unwrap().contains("withdrawn"))?;
    printed(&cluster, 0, &["prefetch", &other.reference])?;
    assert!(cached(&cluster, 0, &model).is_null());
    Ok(())
}

#[test]
fn a_pin_gives_way_to_a_higher_model_in_every_tier_that_it_holds() -> Result<()> {
    for (tiers, [high_in, low_in]) in [
        (Tiers { accel: 0, ram: 3_000_000, disk: 9_000_000 }, ["tier = 'ram'", "tier = 'disk'"]),
        (Tiers { accel: 3_000_000, ram: 3_000_000, disk: 0 }, ["tier = 'accel'", ""]),
    ] {
        let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
        let [high, low] = ["a", "b"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
        assert_eq!(apply(&cluster, &format!("{}{high_in}", pinned(&[&low])))?.0, 0);
        apply(&cluster, &format!("{}{high_in}\n{}{low_in}", pinned(&[&high]), pinned(&[&low])))?;
        assert_eq!(cached(&cluster, 0, &high)["ready"], true, "{high_in}");
        wait_until("both are pinned", || {
            [&high, &low].iter().all(|it| cached(&cluster, 0, it)["pinned"] == true)
        })?;
    }
    Ok(())
}

#[test]
fn a_pin_gives_way_on_disk_whatever_coding_has_saved_on_copies_that_will_go() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 1_000_000, disk: 10_000_000 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [idle, high, low] = [("a", 8, Data::Bf16), ("b", 9, Data::Random), ("c", 1, Data::Random)]
        .map(|(name, mb, data)| cluster.publish(name, Shape { data, ..Shape::of(mb * 1_030_000) }).unwrap());
    let on_disk = |model| format!("{}tier = 'disk'\n", pinned(&[model]));
    assert_eq!(apply(&cluster, &on_disk(&low))?.0, 0);
    printed(&cluster, 0, &["prefetch", &idle.reference, "--tier=disk"])?;
    apply(&cluster, &(on_disk(&high) + &on_disk(&low)))?;
    assert_eq!(cached(&cluster, 0, &high)["tiers"]["disk"], high.bytes);
    Ok(())
}

#[test]
fn a_pin_does_not_give_way_to_a_model_that_would_not_fit_without_it() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 9_000_000, disk: 10_000_000 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [high, large, low] = [("a", 4, Data::Bf16), ("b", 8, Data::Random), ("c", 7, Data::Bf16)]
        .map(|(name, mb, data)| cluster.publish(name, Shape { data, ..Shape::of(mb * 1_000_000) }).unwrap());
    for model in [&low, &high] {
        printed(&cluster, 0, &["prefetch", &model.reference, "--tier=disk"])?;
    }
    let on_disk = unpinned(&large) + "tier = 'disk'\n";
    let (code, said) =
        apply(&cluster, &format!("{}tier = 'disk'\n{on_disk}{}", pinned(&[&high]), pinned(&[&low])))?;
    wait_until("both are pinned", || {
        [&high, &low].iter().all(|it| cached(&cluster, 0, it)["pinned"] == true)
    })?;
    assert!(code != 0 && said.contains("it does not fit beside a@"), "{said}");
    Ok(())
}

#[test]
fn a_coded_copy_counts_with_its_size_however_it_is_declared() -> Result<()> {
    for lines in [&["only = ['experts']\n", ""][..], &["only = ['part-0000[012356].bin']\n"]] {
        let tiers = Tiers { accel: 0, ram: 1_000_000, disk: 10_000_000 };
        let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
        let coded = cluster.publish("a", Shape { data: Data::Bf16, ..Shape::of(9_400_000) })?;
        let other = cluster.publish("b", Shape::of(3_000_000))?;
        let on_disk = |model, only: &str| format!("{}tier = 'disk'\n{only}", unpinned(model));
        let first = String::from_iter(lines.iter().map(|it| on_disk(&coded, it)));
        assert_eq!(apply(&cluster, &first)?.0, 0);
        declare(&cluster, &(first + &on_disk(&other, "")))?;
        wait_until("both are staged", || cached(&cluster, 0, &other)["tiers"]["disk"] == other.bytes)?;
    }
    Ok(())
}

#[test]
fn a_pin_does_not_give_way_to_a_model_whose_bytes_fit_but_not_its_pages() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 4_000_000, disk: 0 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let high = cluster.publish("a", Shape::of(2_000_000))?;
    let close = cluster.publish("b", Shape { files: 100, ..Shape::of(1_990_000) })?;
    let low = cluster.publish("c", Shape::of(100_000))?;
    assert_eq!(apply(&cluster, &unpinned(&high))?.0, 0);
    declare(&cluster, &(unpinned(&high) + &unpinned(&close)))?;
    wait_until("the second waits", || cluster.nodes[0].log().contains("load queued model=b@"))?;
    declare(&cluster, &(unpinned(&high) + &unpinned(&close) + &pinned(&[&low])))?;
    wait_until("the third is pinned", || cached(&cluster, 0, &low)["pinned"] == true)
}

#[test]
fn nor_to_one_that_does_not_fit_beside_the_pages_of_an_operators_pin() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 4_000_000, disk: 0 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let own = cluster.publish("a", Shape { files: 100, ..Shape::of(1_900_000) })?;
    let (close, low) =
        (cluster.publish("b", Shape::of(2_000_000))?, cluster.publish("c", Shape::of(300_000))?);
    cluster.load(0, &own)?.served()?;
    assert_eq!(outcome(&cluster, 0, &["pin", &own.reference])?.0, 0);
    assert_eq!(apply(&cluster, &pinned(&[&low]))?.0, 0);
    declare(&cluster, &(unpinned(&close) + &pinned(&[&low])))?;
    wait_until("the pin gives way", || cached(&cluster, 0, &low)["pinned"] != true)?;
    let is_staged = || cached(&cluster, 0, &close)["ready"] == true;
    let fits =
        outcome(&cluster, 0, &["run", &close.reference, "--no-wait", "--", "true"])?.0 == 0 || is_staged();
    chainload_abilities::known_bug("D510", "in vain", || assert!(fits, "in vain"));
    Ok(())
}

fn unpinned(model: &Model) -> String {
    format!("[[models]]\nmodel = '{}'\n", model.reference)
}

#[test]
fn an_operators_pin_has_its_room_whatever_its_place_in_the_file() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 10_500_000, disk: 0 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [small, kept, low] = [("a", 2), ("b", 4), ("c", 5)]
        .map(|(name, mb)| cluster.publish(name, Shape::of(mb * 1_000_000)).unwrap());
    printed(&cluster, 0, &["prefetch", &kept.reference])?;
    printed(&cluster, 0, &["pin", &kept.reference])?;
    assert_eq!(apply(&cluster, &pinned(&[&low, &kept]))?.0, 0);
    declare(&cluster, &pinned(&[&small, &low, &kept]))?;
    wait_until("the first is pinned", || cached(&cluster, 0, &small)["pinned"] == true)?;
    assert_eq!(cached(&cluster, 0, &kept)["ready"], true);
    Ok(())
}

#[test]
fn a_new_version_evicts_the_old_one_and_no_other_declared_model() -> Result<()> {
    // The old pin is released in a race with the new version's load, which one node in several lost.
    let tiers = Tiers { accel: 0, ram: 10_500_000, disk: 0 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[8]) })?;
    let (versions, adapter) =
        (["a", "b"].map(|it| llama(&cluster, it, 5_000_000)), cluster.publish("c", Shape::of(1_000_000))?);
    for version in versions.iter().cycle().take(5) {
        let (code, said) = apply(&cluster, &(pinned(&[version]) + &unpinned(&adapter)))?;
        assert_eq!(code, 0, "{said}");
    }
    for log in cluster.nodes.iter().map(|it| it.log()) {
        assert!(!log.contains("evicted model=c@"), "{log}");
    }
    Ok(())
}

#[test]
fn a_declared_model_that_a_higher_one_displaces_comes_back_at_the_cost_of_others() -> Result<()> {
    let tiers = Tiers { accel: 0, ram: 9_000_000, disk: 0 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [high, low, other] = [("a", 3), ("b", 2), ("c", 5)]
        .map(|(name, mb)| cluster.publish(name, Shape::of(mb * 1_000_000)).unwrap());
    assert_eq!(apply(&cluster, &unpinned(&low))?.0, 0);
    let server = cluster.load(0, &other)?;
    server.served()?;
    declare(&cluster, &(unpinned(&high) + &unpinned(&low)))?;
    wait_until("the higher one is staged", || cached(&cluster, 0, &high)["ready"] == true)?;
    drop(server);
    wait_until("the lower one is back", || cached(&cluster, 0, &low)["ready"] == true)?;
    assert_eq!(cached(&cluster, 0, &high)["ready"], true);
    Ok(())
}

#[test]
fn a_tags_move_costs_no_other_model_its_pin() -> Result<()> {
    // The old pin is released in a race with the new version's plan, which one node in several loses.
    let tiers = Tiers { accel: 0, ram: 5_900_000, disk: 20_000_000 };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[8]) })?;
    let ([old, new], other) =
        (["a", "b"].map(|it| llama(&cluster, it, 2_000_000)), cluster.publish("c", Shape::of(2_000_000))?);
    tag(&cluster, &old);
    printed(&cluster, 0, &["prefetch", &new.reference, "--tier=disk"])?;
    assert_eq!(
        apply(&cluster, &format!("[[models]]\nmodel = 'llama:prod'\npin = true\n{}", pinned(&[&other])))?.0,
        0
    );
    let servers = cluster.all().map(|node| cluster.load(node, &old)).collect::<Result<Vec<_>>>()?;
    servers.iter().try_for_each(|it| it.served().map(drop))?;
    tag(&cluster, &new);
    for node in cluster.all() {
        let has = |model| cached(&cluster, node, model);
        wait_until("the old pin is released", || has(&old)["pinned"] == false)?;
        wait_until("the new one is decided", || {
            cluster.nodes[node].log().contains("load queued") || has(&new)["ready"] == true
        })?;
        assert!(has(&other)["pinned"] == true && has(&other)["ready"] == true);
    }
    Ok(())
}

#[test]
fn a_command_may_be_as_long_as_the_record() -> Result<()> {
    let (cluster, [model, _]) = tight_node()?;
    let nodes = Vec::from_iter((0..2000).map(|it| format!("ip-10-0-123-{it}.us-west-2.compute.internal")));
    assert_eq!(apply(&cluster, &format!("{}nodes = {nodes:?}", pinned(&[&model])))?.0, 0);
    start_for_nobody(&cluster, 0, &["prefetch", &model.reference, "--detach", "--nodes", &nodes.join(",")])
}

fn writes_of_the_record(cluster: &Cluster) -> Result<u64> {
    let found = etcd(cluster, "kv/range", &json!({"key": STANDARD.encode("/chainload/record")}))?;
    Ok(found["kvs"][0]["version"].as_str().context("there is no record")?.parse()?)
}

#[test]
fn many_declared_tags_share_their_surveys_and_their_moves_share_a_write() -> Result<()> {
    const TAGS: usize = 24;
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    let agent = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    let tag_all = || {
        let models =
            Vec::from_iter((0..TAGS).map(|it| cluster.publish(&format!("m{it}"), Shape::of(100)).unwrap()));
        models.iter().for_each(|it| tag(&cluster, it));
        models
    };
    tag_all();
    let text = String::from_iter((0..TAGS).map(|it| format!("[[models]]\nmodel = 'm{it}:prod'\n")));
    assert_eq!(apply(&cluster, &text)?.0, 0);
    let listings = || gate.state().sent.concat().windows(8).filter(|it| it == b"/members").count();
    let before = listings();
    assert_eq!(apply(&cluster, &text)?.0, 0);
    assert!(listings() - before < TAGS, "{} listings", listings() - before);

    let signal = |it| rustix::process::kill_process(rustix::process::Pid::from_child(&agent.0), it);
    signal(rustix::process::Signal::STOP)?;
    let (before, moved) = (writes_of_the_record(&cluster)?, tag_all());
    signal(rustix::process::Signal::CONT)?;
    wait_until("all are followed", || moved.iter().all(|it| cached(&cluster, 0, it)["ready"] == true))?;
    assert!(writes_of_the_record(&cluster)? - before < TAGS as u64 / 2);
    Ok(())
}

#[test]
fn a_local_pin_is_sent_to_no_other_agent() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = super::lost_members::held_by(&cluster, &[0])?;
    let before = writes_of_the_record(&cluster)?;
    printed(&cluster, 0, &["pin", &model.reference])?;
    printed(&cluster, 0, &["status"])?;
    let writes = writes_of_the_record(&cluster)? - before;
    chainload_abilities::known_bug("F310", "it rewrote the record", || {
        assert!(writes == 0, "it rewrote the record")
    });
    Ok(())
}
