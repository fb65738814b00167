//! Shares and labels.

use chainload_lab::{Fault, Shape, Tiers};

use super::*;
use crate::{cli::cached, rollouts::start_joined};

#[test]
fn a_share_excuses_a_frozen_node_and_still_names_it() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[2, 2]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    let _frozen = cluster.strike(Fault::Freeze, &[3])?;
    let version = &*model.reference;
    let expect = |words: &[&str], share: &str, expected| {
        let (code, said) = outcome(&cluster, 0, &[words, &["--at-least", share]].concat()).unwrap();
        assert!(code == expected && said.contains("node-1-1"), "{words:?} {share}: {code}, {said}");
    };
    expect(&["prefetch", version], "75%", 0);
    assert!((0..3).all(|node| cached(&cluster, node, &model)["ready"] == true));
    let commands = [&["status"][..], &["ls", "--fleet"], &["pin", version, "--fleet"]];
    std::thread::scope(|threads| {
        for words in commands {
            threads.spawn(move || expect(words, "75%", 0));
            threads.spawn(move || expect(words, "76%", if words[0] == "pin" { 74 } else { 1 }));
        }
    });
    Ok(())
}

#[test]
fn commands_and_rollouts_reach_just_the_selected_nodes_and_name_those_that_are_absent() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = Cluster::without_agents(Spec { registry, ..Spec::new(BINARY, &[2, 2]) })?;
        let start = |node, labels| {
            let agent = start_with(&cluster, node, &[("--labels", labels)])?;
            wait_until("it has joined", || is_connected(&cluster, node)).map(|()| agent)
        };
        let _agents = [start(0, "")?, start(1, "pool=a")?, start(2, "pool=a,canary=yes")?];
        let (last, model) = (start(3, "pool=b")?, cluster.publish("llama", Shape::of(100_000))?);
        let run = |verb, flags: &[&str]| outcome(&cluster, 0, &[&[verb, &*model.reference], flags].concat());
        let holds = |&node: &usize| outcome(&cluster, node, &["ls"]).unwrap().1.contains("ready");
        let holders = || Vec::from_iter(cluster.all().filter(holds));

        assert_eq!((run("prefetch", &["--select=pool=a"])?.0, holders()), (0, vec![1, 2]));
        assert!(matches!(run("evict", &["--select=pool=typo"])?, (1, said) if said.contains("no node with")));
        drop(last);
        assert_eq!((run("evict", &["--select=pool=a,canary!=yes"])?.0, holders()), (0, vec![2]));
        assert_eq!((run("evict", &["--select=pool=a", "--domains=rack-0"])?.0, holders()), (0, vec![2]));
        let (code, said) = run("evict", &["--select=pool=b"])?;
        let expected = if said.contains("absent") { 0 } else { 74 };
        assert!(code == expected && said.contains("node-1-1"), "{code}: {said}");

        assert_eq!(run("prefetch", &["--select=pool=a", "--domains=rack-1"])?.0, 0);
        let _relabelled = start(3, "pool=a")?;
        wait_until("it has joined the rollout", || holders() == [2, 3])?;
        assert_eq!((run("evict", &["--select=pool=a"])?.0, holders()), (0, vec![]));
    }
    Ok(())
}

#[test]
fn a_node_whose_labels_are_unknown_fails_a_command_that_selects() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    let key = format!("/chainload/recent/rack-0/node-0-1\t{}", flag(&cluster, 1, "--advertise"));
    etcd(&cluster, "kv/deleterange", &json!({"key": STANDARD.encode(key)}))?;
    let (code, said) = outcome(&cluster, 0, &["evict", &model.reference, "--select=pool!=a"])?;
    assert!(code == 74 && said.contains("labels of node-0-1"), "{said}");
    let (code, said) =
        outcome(&cluster, 0, &["prefetch", &model.reference, "--select=pool!=a", "--timeout=100"])?;
    assert!(code == 1 && said.contains("labels of node-0-1"), "{said}");
    Ok(())
}

#[test]
fn each_stage_of_a_pipeline_is_staged_with_its_own_part_of_a_version_that_fits_no_node() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, disk: 3_000_000, ..Tiers::default() };
    let cluster = Cluster::without_agents(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    let _agents = [0, 1].map(|at| start_with(&cluster, at, &[("--labels", &format!("stage={at}"))]).unwrap());
    wait_until("both have joined", || cluster.all().all(|node| is_connected(&cluster, node)))?;
    let model = cluster.publish("llama", Shape::of(6_000_000))?;
    let run =
        |node, verb, flags: &[&str]| outcome(&cluster, node, &[&[verb, &*model.reference], flags].concat());
    let stages = [
        ["--select=stage=0", "--only=*1.bin", "--tier=ram"],
        ["--select=stage=1", "--only=*2.bin", "--tier=disk"],
    ];
    assert!(matches!(run(0, "prefetch", &["--only=*.gguf"])?, (2, said) if said.contains("*.gguf")));
    for flags in stages {
        let (code, said) = run(0, "prefetch", &flags)?;
        assert!(code == 0 && said.contains("staged on 1 of 1"), "{said}");
    }
    let _away = cluster.strike(Fault::NoStorage, &[])?;
    for (node, [_, only, _]) in stages.into_iter().enumerate() {
        assert_eq!(run(node, "run", &[only, "--", "true"])?.0, 0);
    }
    assert_eq!(run(0, "evict", &[])?.0, 0);
    assert!(outcome(&cluster, 0, &["status"])?.1.contains("staged on 0 of 1 nodes, 1 failed"));
    Ok(())
}
