//! No fleet command passes over a live agent in silence.

use chainload_lab::{Fault, Model, Shape, Tiers};
use rustix::process::Signal;

use super::{gate::Gate, *};
use crate::{
    cli::{cached, command, json, printed},
    rollouts::start_joined,
};

pub fn held_by(cluster: &Cluster, nodes: &[NodeId]) -> Result<Model> {
    let model = cluster.publish("llama", Shape::of(100_000))?;
    nodes.iter().try_for_each(|&node| cluster.load(node, &model)?.served().map(drop))?;
    Ok(model)
}

/// Repeats it while the asked agent doubts its list, or a rollout is still at work, as on a busy machine.
pub fn evict_everywhere(cluster: &Cluster, model: &Model) -> Result<(i32, String)> {
    let mut last = Default::default();
    wait_until("the list is trusted", || {
        last = outcome(cluster, 0, &["evict", &model.reference, "--fleet"]).unwrap();
        !last.1.contains("only part") && !last.1.contains("kept: loading")
    })?;
    Ok(last)
}

/// Forgets every node, as `etcdctl` can.
fn delete_the_marks(cluster: &Cluster) -> Result<()> {
    let [key, end] = ["/chainload/recent/", "/chainload/recent0"].map(|key| STANDARD.encode(key));
    etcd(cluster, "kv/deleterange", &json!({"key": key, "range_end": end})).map(drop)
}

pub fn stop(cluster: &Cluster, node: NodeId) -> Result<()> {
    cluster.nodes[node].signal(Signal::TERM)?;
    wait_until("it has stopped", || cluster.nodes[node].exit_status().is_some())
}

/// Returns two nodes, of which the second holds the model, has been stopped, and can no longer reach etcd by this gate.
fn stopped_and_shut_out() -> Result<(Cluster, Model, Gate)> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([0])?;
    let mut second = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    let (model, state) = (held_by(&cluster, &[1])?, flag(&cluster, 1, "--state-dir"));
    let memory = |file| std::fs::read_to_string(format!("{state}/{file}")).unwrap_or_default();
    wait_until("it remembers", || memory("peers").contains("node-0-0") && !memory("fleet").is_empty())?;
    rustix::process::kill_process(rustix::process::Pid::from_child(&second.0), Signal::TERM)?;
    second.exit_code()?;
    gate.shut();
    Ok((cluster, model, gate))
}

#[test]
fn an_agent_that_has_lost_etcd_is_still_listed_and_commanded() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 2]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([0, 1])?;
    await_keys(&cluster, "members", 2)?;
    let cut_off = start_with(&cluster, 2, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "members", 3)?;
    let model = held_by(&cluster, &[2])?;
    gate.shut();
    await_keys(&cluster, "members", 2)?;
    assert!(printed(&cluster, 0, &["ls", "--fleet"])?.contains("1 of 3"));
    let (code, said) = outcome(&cluster, 0, &["prefetch", &model.reference, "--timeout=3"])?;
    assert_eq!(code, 124, "it cannot have heard of the rollout: {said}");
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert!(cached(&cluster, 2, &model).is_null());

    delete_the_marks(&cluster)?;
    assert!(printed(&cluster, 0, &["status"])?.contains("alive, but not registered"));
    drop(cut_off);
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    await_keys(&cluster, "roster", 2)
}

#[test]
fn an_agent_that_has_moved_to_another_etcd_neither_obeys_its_former_fleet_nor_commands_it() -> Result<()> {
    let (cluster, other) =
        (Cluster::without_agents(with_etcd(&[2]))?, Cluster::without_agents(with_etcd(&[1]))?);
    cluster.start_agents([0])?;
    let before = start_with(&cluster, 1, &[])?;
    await_keys(&cluster, "members", 2)?;
    let model = held_by(&cluster, &[0, 1])?;
    drop(before);
    let _moved = start_with(&cluster, 1, &[("--etcd", &flag(&other, 0, "--etcd"))])?;
    await_keys(&other, "members", 1)?;
    wait_until("both know where they are", || cluster.all().all(|node| is_connected(&cluster, node)))?;
    let evict = |from, node: NodeId| {
        let said =
            outcome(&cluster, from, &["evict", &model.reference, "--nodes", &cluster.nodes[node].name])?.1;
        ensure!(!cached(&cluster, node, &model).is_null(), "it was evicted: {said}");
        Ok(said)
    };
    assert!(evict(0, 1)?.contains("another fleet"));
    evict(1, 0).map(drop)
}

#[test]
fn nor_does_one_that_has_moved_to_a_folder_to_no_registry_or_to_an_etcd_that_it_cannot_reach() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let before = start_with(&cluster, 1, &[])?;
    let (model, state) = (held_by(&cluster, &[0, 1])?, flag(&cluster, 1, "--state-dir"));
    let memory = || std::fs::read_to_string(format!("{state}/peers")).unwrap_or_default();
    wait_until("it remembers its mate", || memory().contains("node-0-0"))?;
    drop(before);
    let folder = tempfile::tempdir()?;
    let in_folder = [("--etcd", ""), ("--registry-dir", folder.path().to_str().unwrap())];
    for flags in [&[("--etcd", "http://127.0.0.1:1")][..], &[("--etcd", "")], &in_folder] {
        let _moved = start_with(&cluster, 1, flags)?;
        for (from, to) in [(0, 1), (1, 0)] {
            // By now it has fallen back on the peers that it remembers.
            std::thread::sleep(std::time::Duration::from_secs(from as u64 * 2));
            let name = &cluster.nodes[to].name;
            let (code, said) = outcome(&cluster, from, &["evict", &model.reference, "--nodes", name])?;
            assert!(code == 1 && !cached(&cluster, to, &model).is_null(), "{flags:?}: {said}");
        }
    }
    // Its former fleet lets go of it as of any other that has left.
    let _moved = start_with(&cluster, 1, &in_folder)?;
    wait_until("it knows where it is", || is_connected(&cluster, 1))?;
    await_keys(&cluster, "members", 1)?;
    delete_the_marks(&cluster)?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert!(!cached(&cluster, 1, &model).is_null());
    await_keys(&cluster, "roster", 1)
}

#[test]
fn a_silent_agent_fails_a_command_after_its_lease_too_and_so_does_one_that_has_left() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 1]))?;
    let model = held_by(&cluster, &[1])?;
    let pause = cluster.strike(Fault::Freeze, &[1])?;
    await_keys(&cluster, "members", 1)?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert!(code == 1 && said.contains("node-1-0"), "{said}");
    pause.heal()?;
    wait_until("it is back", || cluster.nodes[1].log().matches("registered in etcd").count() > 1)?;
    stop(&cluster, 1)?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert!(code == 1 && said.contains("node-1-0"), "{said}");
    delete_the_marks(&cluster)?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    await_keys(&cluster, "roster", 1)
}

#[test]
fn every_command_names_an_agent_that_is_restarting_and_succeeds_once_it_is_back_at_any_address() -> Result<()>
{
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = start_joined(Spec { registry, ..Spec::new(BINARY, &[1, 1]) })?;
        let model = held_by(&cluster, &[0, 1])?;
        stop(&cluster, 1)?;
        for verb in ["pin", "unpin", "evict"] {
            let (code, said) = outcome(&cluster, 0, &[verb, &model.reference, "--fleet"])?;
            assert!(code == 1 && said.contains("node-1-0"), "{verb} with {registry:?}: {said}");
        }
        assert_eq!(outcome(&cluster, 0, &["evict", &model.reference, "--nodes=node-0-0"])?.0, 0);
        let _back = start_with(&cluster, 1, &[("--listen", "127.0.0.1:0"), ("--advertise", "")])?;
        wait_until("it has joined", || is_connected(&cluster, 1))?;
        assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
        assert!(cached(&cluster, 1, &model).is_null());
    }
    Ok(())
}

#[test]
fn a_listing_names_a_stopped_agent_and_fails_only_if_it_was_asked_for() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = start_joined(Spec { registry, ..Spec::new(BINARY, &[1, 1]) })?;
        stop(&cluster, 1)?;
        for words in [&["status"][..], &["ls", "--fleet"]] {
            let (code, said) = outcome(&cluster, 0, words)?;
            assert!(code == 0 && said.contains("not counted: node-1-0"), "{words:?}, {registry:?}: {said}");
        }
        for verb in ["status", "ls"] {
            assert_eq!(outcome(&cluster, 0, &[verb, "--nodes=node-0-0,node-1-0"])?.0, 1);
        }
    }
    Ok(())
}

#[test]
fn an_agent_that_is_restarted_and_cannot_register_is_still_commanded() -> Result<()> {
    let (cluster, model, gate) = stopped_and_shut_out()?;
    // Someone who watches finds it silent meanwhile.
    for _ in 0..3 {
        printed(&cluster, 0, &["status"])?;
    }
    let _shut_out = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert!(cached(&cluster, 1, &model).is_null());
    Ok(())
}

#[test]
fn an_agent_that_is_cut_off_from_an_etcd_that_is_then_emptied_is_still_of_its_fleet() -> Result<()> {
    let (cluster, model, gate) = stopped_and_shut_out()?;
    let _shut_out = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    await_keys(&cluster, "roster", 2)?;
    let (_, said) = outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?;
    assert!(cached(&cluster, 1, &model).is_null(), "{said}");
    Ok(())
}

#[test]
fn an_agent_that_is_restarted_under_another_name_and_cannot_register_is_missed_aloud() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 1]))?;
    let model = held_by(&cluster, &[1])?;
    stop(&cluster, 1)?;
    delete_the_marks(&cluster)?;
    std::fs::remove_dir_all(flag(&cluster, 1, "--state-dir")).ok();
    let _renamed = start_with(&cluster, 1, &[("--etcd", "http://127.0.0.1:1"), ("--node", "renamed")])?;
    let mut last = Default::default();
    wait_until("it has been heard", || {
        last = outcome(&cluster, 0, &["evict", &model.reference, "--fleet"]).unwrap();
        last.1.contains("renamed")
    })?;
    assert_eq!(last.0, 1, "{}", last.1);
    Ok(())
}

#[test]
fn an_agent_that_was_struck_off_and_comes_back_without_etcd_is_commanded_again() -> Result<()> {
    let (cluster, model, gate) = stopped_and_shut_out()?;
    delete_the_marks(&cluster)?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    await_keys(&cluster, "roster", 1)?;
    let _shut_out = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "roster", 2)?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert!(cached(&cluster, 1, &model).is_null());
    Ok(())
}

#[test]
fn an_agent_that_lets_anyone_in_enrols_nobody() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let start_insecure = |node, flags: &[_]| {
        let secured = agent_with(&cluster, node, flags);
        let mut args: Vec<_> = secured.get_args().collect();
        let at = args.iter().position(|&arg| arg == "--secret-file").unwrap();
        args.splice(at..at + 2, ["--insecure".as_ref()]);
        start(&cluster, node, cluster.command().args(args))
    };
    let (_member, second) = (start_insecure(0, &[])?, start_insecure(1, &[])?);
    await_keys(&cluster, "roster", 2)?;
    let (state, peer) = (flag(&cluster, 1, "--state-dir"), &cluster.nodes[0].name);
    let memory = || std::fs::read_to_string(format!("{state}/peers")).unwrap_or_default();
    wait_until("it knows an address", || memory().contains(peer))?;
    drop(second);
    let _stranger = start_insecure(1, &[("--etcd", "http://127.0.0.1:1"), ("--node", "stranger")])?;
    // It asks within 10 s.
    std::thread::sleep(std::time::Duration::from_secs(12));
    let [key, end] = ["/chainload/roster/", "/chainload/roster0"].map(|key| STANDARD.encode(key));
    assert_eq!(etcd(&cluster, "kv/range", &json!({"key": key, "range_end": end}))?["count"], "2");
    Ok(())
}

#[test]
fn an_agent_that_has_never_reached_etcd_fails_a_command_that_names_it() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let _misconfigured = start_with(&cluster, 1, &[("--etcd", "http://127.0.0.1:1")])?;
    let model = held_by(&cluster, &[1])?;
    let (code, said) = outcome(&cluster, 0, &["evict", &model.reference, "--nodes=node-0-0,node-0-1"])?;
    assert!(code == 1 && said.contains("the fleet has no") && said.contains("node-0-1"), "{said}");
    Ok(())
}

#[test]
fn an_agent_that_is_away_while_etcd_is_emptied_is_still_missed_once_the_others_are_back() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2, 1]))?;
    let (model, state) = (held_by(&cluster, &[0, 1, 2])?, flag(&cluster, 0, "--state-dir"));
    let memory = || std::fs::read_to_string(format!("{state}/peers")).unwrap_or_default();
    wait_until("it knows both", || memory().contains("node-0-1") && memory().contains("node-1-0"))?;
    let emptied = cluster.strike(Fault::EtcdEmptied, &[])?;
    let _away = cluster.strike(Fault::Crash, &[1, 2])?;
    emptied.heal()?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert!(code == 1 && said.contains("node-0-1,node-1-0"), "{said}");
    Ok(())
}

#[test]
fn so_is_one_that_had_left_before_etcd_was_emptied() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2, 1]))?;
    let (model, state) = (held_by(&cluster, &[0, 1, 2])?, flag(&cluster, 0, "--state-dir"));
    let known = || {
        let memory = std::fs::read_to_string(format!("{state}/peers")).unwrap_or_default();
        ["node-0-1", "node-1-0"].map(|name| memory.contains(name))
    };
    wait_until("it knows both", || known() == [true; 2])?;
    let _away = cluster.strike(Fault::Crash, &[1, 2])?;
    wait_until("both have lapsed", || known() == [false; 2])?;
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert!(code == 1 && said.contains("node-0-1,node-1-0"), "{said}");
    Ok(())
}

#[test]
fn but_not_one_that_had_been_dismissed() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let (model, state) = (held_by(&cluster, &[0, 1])?, flag(&cluster, 0, "--state-dir"));
    let is_known =
        || std::fs::read_to_string(format!("{state}/peers")).is_ok_and(|it| it.contains("node-0-1"));
    wait_until("it is known", is_known)?;
    let _away = cluster.strike(Fault::Crash, &[1])?;
    wait_until("it has lapsed", || !is_known())?;
    delete_the_marks(&cluster)?;
    // Nothing shows that its mate has looked at the marks, which it does every 15 s.
    std::thread::sleep(std::time::Duration::from_secs(17));
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert_eq!(code, 0, "{said}");
    Ok(())
}

/// What ten minutes do to the mark of the second node's agent.
fn age_its_mark(cluster: &Cluster, registry: Registry) -> Result<()> {
    if matches!(registry, Registry::Embedded) {
        let folder = format!("{}/recent/rack-1/node-1-0", flag(cluster, 0, "--registry-dir"));
        let mark = std::fs::read_dir(folder)?.next().context("it has no mark")??;
        return Ok(std::fs::File::open(mark.path())?.set_modified(std::time::UNIX_EPOCH)?);
    }
    let key = format!("/chainload/recent/rack-1/node-1-0\t{}", flag(cluster, 1, "--advertise"));
    let mark = etcd(cluster, "kv/range", &json!({"key": STANDARD.encode(key)}))?;
    etcd(cluster, "lease/revoke", &json!({"ID": mark["kvs"][0]["lease"]})).map(drop)
}

#[test]
fn an_agent_fails_commands_however_long_it_is_away_until_it_is_forgotten_or_back_at_any_address() -> Result<()>
{
    for (registry, is_back) in
        [Registry::Etcd, Registry::Embedded].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let cluster = start_joined(Spec { registry, ..Spec::new(BINARY, &[1, 1]) })?;
        let (model, forget) =
            (held_by(&cluster, &[1])?, || outcome(&cluster, 0, &["forget", "--nodes=node-1-0"]));
        assert!(matches!(forget()?, (1, said) if said.contains("are running")));
        stop(&cluster, 1)?;
        age_its_mark(&cluster, registry)?;
        for _ in 0..2 {
            let (code, said) = outcome(&cluster, 0, &["status"])?;
            assert!(code == 0 && said.contains("10 minutes, and not counted: node-1-0"), "{said}");
            let (code, said) = evict_everywhere(&cluster, &model)?;
            assert!(code == 1 && said.contains("node-1-0") && said.contains("chainload forget"), "{said}");
            let (code, said) = outcome(&cluster, 0, &["unpin", &model.reference, "--fleet"])?;
            assert!(code == 1 && said.contains("node-1-0"), "{code}: {said}");
            let (code, said) =
                outcome(&cluster, 0, &["gc", &format!("--store={}", cluster.store_dir().display())])?;
            assert!(
                code == 1 && said.contains("nothing was freed or retired") && said.contains("node-1-0"),
                "{said}"
            );
        }
        if !is_back {
            assert_eq!([forget()?.0, forget()?.0, evict_everywhere(&cluster, &model)?.0], [0; 3]);
        }
        let _back = start_with(&cluster, 1, &[("--listen", "127.0.0.1:0"), ("--advertise", "")])?;
        wait_until("it has joined", || is_connected(&cluster, 1))?;
        assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
        assert!(cached(&cluster, 1, &model).is_null());
    }
    Ok(())
}

#[test]
fn nodes_that_nobody_has_forgotten_all_count_but_only_a_few_are_called() -> Result<()> {
    let cluster = start_joined(Spec { registry: Registry::Embedded, ..Spec::new(BINARY, &[1]) })?;
    let mute = std::net::TcpListener::bind("127.0.0.1:0")?;
    for node in (0..300).map(|it| format!("gone-{it}")) {
        let (folder, addr) =
            (format!("{}/recent/old/{node}", flag(&cluster, 0, "--registry-dir")), mute.local_addr()?);
        std::fs::create_dir_all(&folder)?;
        let mark = std::fs::File::create(format!("{folder}/{addr}"))?;
        serde_json::to_writer(&mark, &json!({"node": node, "domain": "old", "addr": addr}))?;
        mark.set_modified(std::time::UNIX_EPOCH)?;
    }
    let status = cluster.cli(0, &["status", "--json"])?.stdout;
    assert_eq!(String::from_utf8(status)?.matches("gone-").count(), 300);
    mute.set_nonblocking(true)?;
    assert!(mute.incoming().map_while(Result::ok).count() <= 64);
    Ok(())
}

#[test]
fn a_node_can_be_forgotten_as_soon_as_it_has_died() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 2]))?;
    let model = held_by(&cluster, &[0, 2])?;
    cluster.nodes[1].kill_agent();
    let said = printed(&cluster, 0, &["forget", "--domains=rack-1"])?;
    assert!(said.contains("node-1-0") && !said.contains("node-1-1"), "{said}");
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert!(cached(&cluster, 2, &model).is_null());
    Ok(())
}

#[test]
fn listings_warn_while_agents_return_to_an_emptied_etcd() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 1]))?;
    let _late = cluster.strike(Fault::Freeze, &[1])?;
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    await_keys(&cluster, "members", 1)?;
    for listing in [&["status"][..], &["ls", "--fleet"]] {
        assert!(printed(&cluster, 0, listing)?.contains("only part of the fleet"));
    }
    Ok(())
}

#[test]
fn a_command_fails_while_agents_return_to_an_etcd_whose_keys_were_deleted() -> Result<()> {
    for is_watching in [true, false] {
        let cluster = Cluster::without_agents(with_etcd(&[1, 1]))?;
        let gate = Gate::open(etcd_addr(&cluster))?;
        let _asked = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
        cluster.start_agents([1])?;
        await_keys(&cluster, "members", 2)?;
        let model = held_by(&cluster, &[0, 1])?;
        let _late = cluster.strike(Fault::Freeze, &[1])?;
        if !is_watching {
            gate.shut();
        }
        let [key, end] = ["/chainload/", "/chainload0"].map(|key| STANDARD.encode(key));
        etcd(&cluster, "kv/deleterange", &json!({"key": key, "range_end": end}))?;
        gate.state().is_shut = false;
        await_keys(&cluster, "members", 1)?;
        wait_until("it is back", || is_connected(&cluster, 0))?;
        let (code, said) = outcome(&cluster, 0, &["pin", &model.reference, "--fleet"])?;
        assert!(code == 1 && said.contains("may still be registering"), "{said}");
    }
    Ok(())
}

#[test]
fn a_waiting_prefetch_outlasts_the_restart_of_a_target() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = start_joined(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    let [old, new] = ["old", "new"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
    let server = cluster.load(1, &old)?;
    server.served()?;
    let (log, mut prefetch) =
        (cluster.log_dir.join("prefetch"), command(&cluster, 0, &["prefetch", &new.reference]));
    let mut watcher = Background(prefetch.stderr(std::fs::File::create(&log)?).spawn()?);
    let has_said = |text| std::fs::read_to_string(&log).unwrap().contains(text);
    wait_until("it has seen both", || has_said("1 of 2 nodes"))?;
    let down = cluster.strike(Fault::Crash, &[1])?;
    wait_until("it misses one", || {
        has_said("no answer from node-0-1") || watcher.0.try_wait().unwrap().is_some()
    })?;
    assert_eq!(watcher.0.try_wait()?, None, "it ended while a target lacked the version");
    drop(server);
    down.heal()?;
    assert_eq!(watcher.exit_code()?, 0);
    assert_eq!(cached(&cluster, 1, &new)["ready"], true);
    Ok(())
}

#[test]
fn a_full_etcd_drops_nobody_and_is_reported() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[3]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([1])?;
    await_keys(&cluster, "members", 1)?;
    let _heir = start_with(&cluster, 0, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "members", 2)?;
    let alarm = |action| {
        etcd(&cluster, "maintenance/alarm", &json!({"action": action, "alarm": "NOSPACE", "memberID": 1}))
    };
    alarm("ACTIVATE")?;
    // Its connection is new, and the seat is refused to it. The other's lease runs out after its own would have.
    gate.hang_up();
    wait_until("it has tried again", || gate.count("/chainload/seats/rack-0") > 1)?;
    cluster.nodes[1].kill_agent();
    await_keys(&cluster, "seats", 0)?;
    wait_until("it is still a member", || is_connected(&cluster, 0))?;
    await_keys(&cluster, "members", 1)?;
    for args in
        [&["status"][..], &["doctor"], &["unpin", &format!("m@{}", "0".repeat(64)), "--nodes=node-0-0"]]
    {
        let (code, said) = outcome(&cluster, 0, args)?;
        assert!(said.contains("NOSPACE") && code == 1, "{said}");
    }
    alarm("DEACTIVATE")?;
    await_keys(&cluster, "seats", 1)
}

#[test]
fn an_etcd_member_that_renews_leases_but_answers_nothing_else_is_left_for_a_better_one() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    // Its port is closed for now.
    let other = SocketAddr::from(([127, 0, 0, 9], etcd_addr(&cluster).port()));
    let _agent = start_with(&cluster, 0, &[("--etcd", &format!("{},http://{other}", gate.url))])?;
    wait_until("it has joined", || is_connected(&cluster, 0))?;
    // Long enough, as a rule, for its streams to begin. If not, they stall too.
    std::thread::sleep(std::time::Duration::from_secs(1));
    gate.state().is_stalled = true;
    wait_until("it notices", || !is_connected(&cluster, 0))?;
    let _sound = Gate::open_at(other, etcd_addr(&cluster))?;
    wait_until("it moves", || is_connected(&cluster, 0))
}

#[test]
fn two_agents_with_one_name_are_both_listed_and_commanded() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 2]))?;
    cluster.start_agents([0, 1])?;
    await_keys(&cluster, "members", 2)?;
    let _twin = start_with(&cluster, 2, &[("--node", &cluster.nodes[1].name)])?;
    wait_until("the clash is noticed", || cluster.nodes[1].log().contains("taken this node's name"))?;
    let model = held_by(&cluster, &[1, 2])?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert_eq!([1, 2].map(|node| cached(&cluster, node, &model).is_null()), [true; 2]);
    await_keys(&cluster, "members", 3)
}

#[test]
fn either_of_two_agents_with_one_name_fails_a_command_while_it_is_frozen() -> Result<()> {
    // The first of a pair makes way for the second.
    let cluster = Cluster::without_agents(with_etcd(&[1, 2, 2]))?;
    cluster.start_agents([0, 1])?;
    await_keys(&cluster, "members", 2)?;
    let _second = start_with(&cluster, 2, &[("--node", &cluster.nodes[1].name)])?;
    let _first = start_with(&cluster, 3, &[("--node", &cluster.nodes[4].name)])?;
    await_keys(&cluster, "members", 4)?;
    cluster.start_agents([4])?;
    await_keys(&cluster, "members", 5)?;
    let model = held_by(&cluster, &[0])?;
    let _pause = cluster.strike(Fault::Freeze, &[1, 4])?;
    await_keys(&cluster, "members", 3)?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert!(code == 1 && said.contains("node-1-0,node-2-1"), "{said}");
    Ok(())
}

#[test]
fn a_frozen_agent_whose_name_is_then_taken_fails_a_command_until_it_is_forgotten() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 2]))?;
    cluster.start_agents([0])?;
    let first = start_with(&cluster, 1, &[])?;
    await_keys(&cluster, "members", 2)?;
    rustix::process::kill_process(rustix::process::Pid::from_child(&first.0), Signal::STOP)?;
    await_keys(&cluster, "members", 1)?;
    let _second = start_with(&cluster, 2, &[("--node", &cluster.nodes[1].name)])?;
    await_keys(&cluster, "members", 2)?;
    let (code, said) = evict_everywhere(&cluster, &held_by(&cluster, &[0])?)?;
    assert!(code == 1 && said.contains("node-1-0"), "{said}");
    drop(first);
    assert_eq!(evict_everywhere(&cluster, &held_by(&cluster, &[0])?)?.0, 1);
    printed(&cluster, 0, &["forget", "--nodes=node-1-0"])?;
    let (code, said) = evict_everywhere(&cluster, &held_by(&cluster, &[0])?)?;
    assert_eq!(code, 0, "{said}");
    Ok(())
}

#[test]
fn two_agents_at_one_address_are_both_counted_and_reported() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let _other = start_with(&cluster, 1, &[("--advertise", &flag(&cluster, 0, "--advertise"))])?;
    await_keys(&cluster, "members", 2)?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    for args in [&["evict", &model.reference, "--fleet"][..], &["doctor"]] {
        let (code, said) = outcome(&cluster, 0, args)?;
        assert!(code == 1 && said.contains("have both registered"), "{said}");
    }
    assert_eq!(json(&cluster, 0, "status")?["silent"][0]["node"], "node-0-1");
    Ok(())
}

#[test]
fn a_command_is_refused_by_a_node_that_has_taken_the_address_of_its_target() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = held_by(&cluster, &[1])?;
    let value = STANDARD.encode(flag(&cluster, 1, "--advertise"));
    etcd(
        &cluster,
        "kv/put",
        &json!({"key": STANDARD.encode("/chainload/members/elsewhere/old"), "value": value}),
    )?;
    let (code, said) = outcome(&cluster, 0, &["evict", &model.reference, "--nodes=old"])?;
    assert!(code == 1 && said.contains("leads to node-0-1"), "{said}");
    assert_eq!(cached(&cluster, 1, &model)["ready"], true);
    Ok(())
}

#[test]
fn an_agent_of_the_same_name_at_another_socket_is_no_successor() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = Cluster::without_agents(Spec { registry, ..Spec::new(BINARY, &[2]) })?;
        cluster.start_agents([1])?;
        wait_until("it has joined", || is_connected(&cluster, 1))?;
        let model = held_by(&cluster, &[1])?;
        stop(&cluster, 1)?;
        let _namesake = start_with(&cluster, 0, &[("--node", "node-0-1")])?;
        assert!(matches!(evict_everywhere(&cluster, &model)?, (1, said) if said.contains("not answering")));
    }
    Ok(())
}

/// As 0.2.0's `status` does.
#[test]
fn to_strike_an_absent_node_off_the_roster_does_not_forget_it() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 1]))?;
    cluster.start_agents([1])?;
    await_keys(&cluster, "members", 1)?;
    let model = held_by(&cluster, &[1])?;
    stop(&cluster, 1).and_then(|()| age_its_mark(&cluster, Registry::Etcd))?;
    let [key, end] = ["/chainload/roster/", "/chainload/roster0"].map(|key| STANDARD.encode(key));
    etcd(&cluster, "kv/deleterange", &json!({"key": key, "range_end": end}))?;
    cluster.start_agents([0])?;
    assert!(matches!(evict_everywhere(&cluster, &model)?, (1, said) if said.contains("node-1-0")));
    Ok(())
}

#[test]
fn a_selector_goes_by_the_labels_that_an_agent_could_not_register() -> Result<()> {
    let (cluster, model, gate) = stopped_and_shut_out()?;
    let _relabelled = start_with(&cluster, 1, &[("--etcd", &gate.url), ("--labels", "pool=new")])?;
    for (selector, stays) in [("--select=pool!=new", true), ("--select=pool=new", false)] {
        let (code, said) = outcome(&cluster, 0, &["evict", &model.reference, selector])?;
        assert_eq!((code, !cached(&cluster, 1, &model).is_null()), (0, stays), "{selector}: {said}");
    }
    Ok(())
}

#[test]
fn an_absent_node_counts_though_the_registrys_directory_is_lost() -> Result<()> {
    let cluster = start_joined(Spec { registry: Registry::Embedded, ..Spec::new(BINARY, &[2]) })?;
    let (model, folder) = (held_by(&cluster, &[1, 0])?, flag(&cluster, 0, "--registry-dir"));
    stop(&cluster, 1)?;
    std::fs::rename(&folder, format!("{folder}-lost"))?;
    wait_until("its mark is back", || {
        outcome(&cluster, 0, &["status"]).is_ok_and(|it| it.1.contains("not counted: node-0-1"))
    })?;
    assert!(matches!(evict_everywhere(&cluster, &model)?, (1, said) if said.contains("node-0-1")));
    printed(&cluster, 0, &["forget", "--nodes=node-0-1"])?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    Ok(())
}

#[test]
fn evict_does_not_pass_over_an_agent_that_has_never_reached_etcd() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let _misconfigured = start_with(&cluster, 1, &[("--etcd", "http://127.0.0.1:1")])?;
    let model = held_by(&cluster, &[1])?;
    let is_missed = evict_everywhere(&cluster, &model)?.0 == 0 && !cached(&cluster, 1, &model).is_null();
    chainload_abilities::known_bug("F5a", "missed in silence", || assert!(!is_missed, "missed in silence"));
    Ok(())
}
