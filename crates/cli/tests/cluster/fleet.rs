//! `ls`, `pin`, `unpin` and `evict` on many nodes.

use std::{fmt::Write, thread};

use anyhow::{Context, Result};
use chainload_lab::{Cluster, Fault, Model, Registry, Shape, Spec, Tiers, wait_until};
use serde_json::{Value, json};

use crate::{
    BINARY, all_served,
    cli::{assert_fails, cached, printed},
    rollouts::start_joined,
};

const OPERATING: &str = include_str!("../../../../docs/guides/operating.md");

/// The exit code, and all that was printed, without progress.
fn outcome(cluster: &Cluster, args: &[&str]) -> Result<(i32, String)> {
    let output = cluster.cli(0, args)?;
    let said = String::from_utf8(output.stderr)?;
    let text = String::from_utf8(output.stdout)? + &said[said.find("error:").unwrap_or(said.len())..];
    Ok((output.status.code().context("a signal ended it")?, text))
}

/// Runs a transcript's commands, requires the same output but for digests and padding, and returns the exit codes.
fn replay(cluster: &Cluster, transcript: &str, old: &Model, new: &Model) -> Result<Vec<i32>> {
    let (mut seen, mut codes) = (String::new(), Vec::new());
    for command in transcript.lines().filter_map(|line| line.strip_prefix("$ chainload ")) {
        let filled = command.replace("$OLD", &old.reference).replace("$NEW", &new.reference);
        let (code, text) = outcome(cluster, &filled.split(' ').collect::<Vec<_>>())?;
        write!(seen, "$ chainload {command}\n{text}")?;
        codes.push(code);
    }
    for Model { reference, .. } in [old, new] {
        seen = seen.replace(reference, "llama@…").replace(&reference[.."llama@".len() + 12], "llama@…");
    }
    let words = |text: &str| text.split_whitespace().collect::<Vec<_>>().join(" ");
    assert_eq!(words(&seen), words(transcript));
    Ok(codes)
}

#[test]
fn the_documented_rollout_and_withdrawal_go_word_for_word() -> Result<()> {
    let blocks = OPERATING.split("```console\n").skip(1).filter_map(|rest| rest.split("```").next());
    let [roll_out, withdraw, finish] = blocks.collect::<Vec<_>>()[..] else { panic!("the page has changed") };
    let cluster = start_joined(Spec { registry: Registry::Etcd, ..Spec::new(BINARY, &[3, 3]) })?;
    let old = cluster.publish("llama", Shape::of(1_000_000))?;
    let mut servers = cluster.load_on([1, 0, 2, 3, 4, 5], &old)?;
    all_served(&servers)?;
    Shape::of(1_000_000).write(&cluster.store_dir().join("new"))?;
    let new = cluster.publish_folder("new", "llama", 64 << 10)?;
    assert_eq!(replay(&cluster, roll_out, &old, &new)?, [0, 0]);

    servers.truncate(1);
    let restarted = cluster.load_on([0, 2, 3, 4, 5], &new)?;
    all_served(&restarted)?;
    cluster.nodes[5].signal(rustix::process::Signal::TERM)?;
    wait_until("it has stopped", || cluster.nodes[5].exit_status().is_some())?;
    assert_eq!(replay(&cluster, withdraw, &old, &new)?, [76, 76]);
    all_served(&servers)?;

    cluster.start_agents([5])?;
    drop(servers);
    wait_until("it has obeyed", || cached(&cluster, 5, &old).is_null())?;
    wait_until("the lease has ended", || cached(&cluster, 1, &old)["leased"] == false)?;
    assert_eq!(replay(&cluster, finish, &old, &new)?, [0]);
    assert!(cluster.all().all(|node| cached(&cluster, node, &old).is_null()));
    all_served(&restarted)
}

#[test]
fn commands_reach_only_their_targets_and_evict_names_what_keeps_a_version() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[2, 2]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    let on = |action, flag| outcome(&cluster, &[action, &model.reference, flag]);
    assert_eq!(on("pin", "--fleet")?.0, 66);
    on("prefetch", "--nodes=node-0-0,node-0-1,node-1-0")?;
    printed(&cluster, 0, &["pin", &model.reference])?;
    assert_eq!(on("pin", "--nodes=node-1-0")?.0, 0);
    let listing: Value = serde_json::from_str(&printed(&cluster, 3, &["ls", "--fleet", "--json"])?)?;
    assert_eq!(listing["versions"][0]["pinned"], json!(["node-0-0", "node-1-0"]));

    let (code, said) = on("evict", "--domains=rack-1")?;
    assert!(code == 76 && said.contains("kept: pinned"), "{said}");
    assert_eq!(on("unpin", "--domains=rack-1")?.0, 0);
    assert_eq!(on("evict", "--domains=rack-1")?.0, 0);
    printed(&cluster, 1, &["evict", &model.reference, "--dry-run"])?;
    assert_fails(&cluster.cli(0, &["evict", &model.reference, "--dry-run"])?, 76, "pinned");
    assert!(on("ls", "--fleet")?.1.ends_with("Lacking it: node-1-0,node-1-1\n"));
    let mut narrowed = cluster.command();
    narrowed.args(["evict", &model.reference, "--fleet"]).env("CHAINLOAD_DOMAINS", "rack-1");
    assert_fails(&narrowed.output()?, 2, "--domains");
    for action in ["evict", "ls"] {
        let (code, said) = on(action, "--domains=rak-0")?;
        assert!(code == 1 && said.contains("no domain `rak-0`"), "{said}");
    }
    Ok(())
}

#[test]
fn a_version_whose_load_is_queued_is_not_called_gone() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    let [served, queued] = ["a", "b"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
    let server = cluster.load(1, &served)?;
    server.served()?;
    let _waiting = cluster.load(1, &queued)?;
    wait_until("it is queued", || cluster.nodes[1].log().contains("load queued"))?;
    let (code, said) = outcome(&cluster, &["evict", &queued.reference, "--fleet"])?;
    assert!(code == 76 && said.contains("kept: loading"), "{said}");
    Ok(())
}

#[test]
fn a_node_that_only_starts_a_rollout_for_others_is_not_loading() -> Result<()> {
    let cluster = start_joined(Spec::new(BINARY, &[1, 1]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    let outage = cluster.strike(Fault::NoStorage, &[])?;
    let prefetch = ["prefetch", &model.reference, "--detach", "--nodes", &cluster.nodes[1].name];
    thread::scope(|scope| {
        scope.spawn(|| outcome(&cluster, &prefetch));
        wait_until("it looks for the manifest", || cluster.nodes[0].log().contains("following a planner"))?;
        let (code, said) = outcome(&cluster, &["evict", &model.reference, "--dry-run"])?;
        outage.heal()?;
        assert_eq!(code, 66, "{said}");
        Ok(())
    })
}

#[test]
fn a_paused_node_obeys_on_waking_and_no_success_is_claimed_without_etcd() -> Result<()> {
    let cluster = start_joined(Spec { registry: Registry::Etcd, ..Spec::new(BINARY, &[1, 2]) })?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let pause = cluster.strike(Fault::Freeze, &[1])?;
    assert_eq!(outcome(&cluster, &["pin", &model.reference, "--fleet"])?.0, 74);
    pause.heal()?;
    wait_until("all have pinned it", || {
        cluster.all().all(|node| cached(&cluster, node, &model)["pinned"] == true)
    })?;

    let _outage = cluster.strike(Fault::NoEtcd, &[])?;
    let (code, said) = outcome(&cluster, &["unpin", &model.reference, "--fleet"])?;
    assert!(code == 1 && said.contains("need the registry"), "{said}");
    Ok(())
}

#[test]
fn a_node_that_misses_one_call_is_called_again() -> Result<()> {
    let agent_args = vec!["--log-level=info,chainload_agent=debug".into()];
    let cluster = start_joined(Spec { agent_args, ..Spec::new(BINARY, &[2]) })?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    let pause = cluster.strike(Fault::Freeze, &[1])?;
    thread::scope(|scope| {
        let command = scope.spawn(|| outcome(&cluster, &["unpin", &model.reference, "--fleet"]));
        wait_until("the first call has failed", || cluster.nodes[0].log().contains("calling again"))?;
        pause.heal()?;
        let (code, said) = command.join().unwrap()?;
        assert!(code == 0 && said.contains(" 2 "), "{said}");
        Ok(())
    })
}

#[test]
fn no_success_is_claimed_while_agents_return_to_an_etcd_that_forgot_them() -> Result<()> {
    let cluster = start_joined(Spec { registry: Registry::Etcd, ..Spec::new(BINARY, &[1, 1]) })?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let registrations = || cluster.nodes[0].log().matches("registered in etcd").count();
    let (_late, before) = (cluster.strike(Fault::Freeze, &[1])?, registrations());
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    wait_until("the first is back", || registrations() > before)?;
    let (code, said) = outcome(&cluster, &["evict", &model.reference, "--fleet"])?;
    assert!(code == 74 && said.contains("only part of the fleet"), "{said}");
    Ok(())
}

#[test]
fn an_agent_that_lets_anyone_in_takes_no_commands_from_the_network() -> Result<()> {
    let cluster = Cluster::without_agents(Spec::new(BINARY, &[2]))?;
    let _agents = [0, 1].map(|node| {
        let secured = cluster.agent_command(node);
        let mut args: Vec<_> = secured.get_args().collect();
        let at = args.iter().position(|&arg| arg == "--secret-file").unwrap();
        args.splice(at..at + 2, ["--insecure".as_ref()]);
        crate::cli::Background::start(cluster.command().args(args)).unwrap()
    });
    let model = cluster.publish("llama", Shape::of(100_000))?;
    cluster.load(1, &model)?.served()?;
    let listed = || outcome(&cluster, &["ls", "--fleet"]).unwrap().1;
    wait_until("both have joined", || listed().contains("1 of 2"))?;
    let (code, said) = outcome(&cluster, &["evict", &model.reference, "--fleet"])?;
    assert!(code == 1 && said.contains("--insecure"), "{said}");
    assert_eq!(cached(&cluster, 1, &model)["ready"], true);
    Ok(())
}
