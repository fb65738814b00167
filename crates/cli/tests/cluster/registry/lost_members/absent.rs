//! An absent node counts until it is back or forgotten.

use super::*;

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
