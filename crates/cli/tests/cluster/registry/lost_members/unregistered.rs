//! A live agent that cannot register is still commanded, or missed aloud.

use super::*;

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
fn evict_does_not_pass_over_an_agent_that_has_never_reached_etcd() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    cluster.start_agents([0])?;
    let _misconfigured = start_with(&cluster, 1, &[("--etcd", "http://127.0.0.1:1")])?;
    let model = held_by(&cluster, &[1])?;
    let is_missed = evict_everywhere(&cluster, &model)?.0 == 0 && !cached(&cluster, 1, &model).is_null();
    chainload_abilities::known_bug("F5a", "missed in silence", || assert!(!is_missed, "missed in silence"));
    Ok(())
}
