//! An absent node is named, holds nothing up, and obeys when it returns.

use super::*;

#[test]
fn commands_name_an_absent_node_which_obeys_once_it_is_back_at_any_address() -> Result<()> {
    for registry in [Registry::Etcd, Registry::Embedded] {
        let cluster = start_joined(Spec { registry, ..Spec::new(BINARY, &[1, 1]) })?;
        let [pinned, unpinned, evicted] = [(); 3].map(|()| held_by(&cluster, &[0, 1]).unwrap());
        let staged = cluster.publish("staged", Shape::of(1000))?;
        printed(&cluster, 1, &["pin", &unpinned.reference])?;
        stop(&cluster, 1)?;
        for (verb, model) in [("evict", &evicted), ("pin", &pinned), ("unpin", &unpinned)] {
            let (code, said) = outcome(&cluster, 0, &[verb, &model.reference, "--fleet"])?;
            assert!(code == 0 && said.contains("on return") && said.contains("node-1-0"), "{verb}: {said}");
        }
        let (code, said) = outcome(&cluster, 0, &["prefetch", &staged.reference, "--timeout=50"])?;
        assert!(code == 0 && said.contains("on return: node-1-0"), "{said}");

        let start = || start_with(&cluster, 1, &[("--listen", "127.0.0.1:0"), ("--advertise", "")]);
        let (back, has) = (start()?, |model| cached(&cluster, 1, model));
        wait_until("it has obeyed", || {
            has(&evicted).is_null() && has(&pinned)["pinned"] == true && has(&unpinned)["pinned"] == false
        })?;
        wait_until("it has staged it", || has(&staged)["ready"] == true)?;
        assert!(!outcome(&cluster, 0, &["status"])?.1.contains("absent"));

        // Each order is carried out once, so later loads and local commands stand, through a restart too.
        cluster.load(1, &evicted)?.served()?;
        printed(&cluster, 1, &["unpin", &pinned.reference])?;
        drop(back);
        let (_back, marker) = (start()?, held_by(&cluster, &[1])?);
        printed(&cluster, 1, &["evict", &marker.reference, "--nodes=node-1-0"])?;
        assert_eq!([&has(&evicted)["ready"], &has(&pinned)["pinned"]], [true, false]);
    }
    Ok(())
}

#[test]
fn an_absent_node_is_named_though_the_registry_lost_its_mark_while_the_asked_agent_was_down() -> Result<()> {
    // Node 2 sees it leave.
    let cluster = Cluster::without_agents(with_etcd(&[3]))?;
    cluster.start_agents([1, 2])?;
    wait_until("both have joined", || [1, 2].into_iter().all(|node| is_connected(&cluster, node)))?;
    let model = held_by(&cluster, &[1, 2])?;
    stop(&cluster, 1)?;
    wait_until("it is absent", || outcome(&cluster, 2, &["status"]).is_ok_and(|it| it.1.contains("absent")))?;
    let key = format!("/chainload/recent/rack-0/node-0-1\t{}", flag(&cluster, 1, "--advertise"));
    etcd(&cluster, "kv/deleterange", &json!({"key": STANDARD.encode(key)}))?;
    let _agent = start_with(&cluster, 0, &[])?;
    wait_until("it has joined", || is_connected(&cluster, 0))?;
    let (_, said) = outcome(&cluster, 0, &["evict", &model.reference, "--fleet"])?;
    chainload_abilities::known_bug("F510", "not named", || {
        assert!(said.contains("node-0-1"), "not named: {said}")
    });
    Ok(())
}

#[test]
fn a_script_that_forgets_a_removed_node_succeeds_and_changes_nothing() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 1]))?;
    let forget = || outcome(&cluster, 0, &["forget", "--nodes=node-1-0"]);
    let (code, said) = forget()?;
    assert!(code == 1 && said.contains("running"), "{said}");
    stop(&cluster, 1)?;
    let (code, said) = forget()?;
    assert!(code == 0 && said.contains("nothing has changed"), "{said}");
    Ok(())
}

#[test]
fn an_agent_that_has_never_reached_etcd_is_not_vouched_for_and_keeps_what_it_has_loaded_until_it_is_told_again()
-> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    gate.shut();
    cluster.start_agents([0])?;
    let _unknown = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    let model = held_by(&cluster, &[1])?;
    let (code, said) = outcome(&cluster, 0, &["evict", &model.reference, "--nodes=node-0-0,node-0-1"])?;
    assert!(code == 1 && said.contains("the fleet has no node `node-0-1`"), "{said}");
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert!(code == 0 && said.contains("only registered nodes were checked"), "{said}");
    gate.state().is_shut = false;
    wait_until("it says so", || {
        outcome(&cluster, 0, &["status"]).unwrap().1.contains("did not see each other")
    })?;
    assert_eq!(cached(&cluster, 1, &model)["ready"], true);
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert!(cached(&cluster, 1, &model).is_null());
    Ok(())
}

#[test]
fn an_agent_that_has_lost_etcd_is_still_listed_and_obeys_once_it_has_it_again() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([0])?;
    let _cut_off = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "members", 2)?;
    let [model, kept] = [(); 2].map(|()| held_by(&cluster, &[1]).unwrap());
    // By now it knows which fleet it is of.
    super::super::rollouts::wanted(&cluster, 1);
    gate.shut();
    await_keys(&cluster, "members", 1)?;
    assert!(printed(&cluster, 0, &["ls", "--fleet"])?.contains("1 of 2"));
    assert!(printed(&cluster, 0, &["status"])?.contains("alive, but not registered"));
    assert!(matches!(evict_everywhere(&cluster, &model)?, (0, said) if said.contains("node-1-0")));
    printed(&cluster, 0, &["unpin", &kept.reference, "--fleet"])?;
    printed(&cluster, 1, &["pin", &kept.reference])?;
    gate.state().is_shut = false;
    wait_until("it has obeyed", || cached(&cluster, 1, &model).is_null())?;
    assert_eq!(cached(&cluster, 1, &kept)["pinned"], true, "an earlier order has undone a later pin");
    Ok(())
}

#[test]
fn a_selector_goes_by_the_labels_that_an_agent_could_not_register_even_if_etcd_is_then_emptied() -> Result<()>
{
    for is_emptied in [false, true] {
        let cluster = Cluster::without_agents(with_etcd(&[1, 1]))?;
        let gate = Gate::open(etcd_addr(&cluster))?;
        cluster.start_agents([0])?;
        let mut first = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
        await_keys(&cluster, "members", 2)?;
        let [selected, spared] = [(); 2].map(|()| held_by(&cluster, &[1]).unwrap());
        super::super::rollouts::wanted(&cluster, 1);
        rustix::process::kill_process(rustix::process::Pid::from_child(&first.0), Signal::TERM)?;
        first.exit_code()?;
        gate.shut();
        let _relabelled = start_with(&cluster, 1, &[("--etcd", &gate.url), ("--labels", "pool=new")])?;
        // It takes orders newest first.
        for (model, selector) in [(&selected, "--select=pool=new"), (&spared, "--select=pool!=new")] {
            outcome(&cluster, 0, &["evict", &model.reference, selector])?;
        }
        if is_emptied {
            cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
        }
        gate.state().is_shut = false;
        wait_until("it has obeyed", || cached(&cluster, 1, &selected).is_null())?;
        assert_eq!(cached(&cluster, 1, &spared)["ready"], true);
    }
    Ok(())
}

#[test]
fn an_absent_node_obeys_though_the_registrys_directory_is_lost() -> Result<()> {
    let cluster = start_joined(Spec { registry: Registry::Embedded, ..Spec::new(BINARY, &[2]) })?;
    let (model, folder) = (held_by(&cluster, &[1, 0])?, flag(&cluster, 0, "--registry-dir"));
    stop(&cluster, 1)?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    std::fs::rename(&folder, format!("{folder}-lost"))?;
    cluster.start_agents([1])?;
    wait_until("it has obeyed", || json(&cluster, 1, "ls").is_ok_and(|it| it == json!([])))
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
fn a_waiting_prefetch_ends_when_its_last_target_vanishes_and_names_it() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = start_joined(Spec { tiers, ..with_etcd(&[2]) })?;
    let [old, new] = ["old", "new"].map(|name| cluster.publish(name, Shape::of(2_000_000)).unwrap());
    let server = cluster.load(1, &old)?;
    server.served()?;
    std::thread::scope(|scope| {
        let watcher = scope.spawn(|| outcome(&cluster, 0, &["prefetch", &new.reference]));
        wait_until("it waits for room", || cluster.nodes[1].log().contains("load queued"))?;
        let down = cluster.strike(Fault::Crash, &[1])?;
        let (code, said) = watcher.join().unwrap()?;
        assert!(code == 0 && said.contains("1 of 1") && said.contains("on return: node-0-1"), "{said}");
        drop(server);
        down.heal()?;
        wait_until("it is staged", || cached(&cluster, 1, &new)["ready"] == true)
    })
}

#[test]
fn a_node_that_is_away_while_etcd_is_emptied_is_named_and_listings_warn() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 1]))?;
    let (model, state) = (held_by(&cluster, &[0, 1])?, flag(&cluster, 0, "--state-dir"));
    wait_until("it knows it", || {
        std::fs::read_to_string(format!("{state}/peers")).is_ok_and(|it| it.contains("node-1-0"))
    })?;
    let late = cluster.strike(Fault::Freeze, &[1])?;
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    await_keys(&cluster, "members", 1)?;
    for words in [&["status"][..], &["ls", "--fleet"], &["evict", &model.reference, "--fleet"]] {
        let (code, said) = outcome(&cluster, 0, words)?;
        assert_eq!(code, if words[0] == "evict" { 74 } else { 1 }, "{said}");
        assert!(said.contains("only part of the fleet") && said.contains("node-1-0"), "{said}");
    }
    late.heal()?;
    wait_until("it has obeyed", || cached(&cluster, 1, &model).is_null())
}

#[test]
fn a_running_node_that_is_cut_off_from_an_emptied_etcd_is_never_left_out_in_silence() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 1]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([0])?;
    let _cut_off = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "members", 2)?;
    let model = held_by(&cluster, &[1])?;
    gate.shut();
    await_keys(&cluster, "members", 1)?;
    let is_left_out = || {
        let (code, said) = outcome(&cluster, 0, &["ls", "--fleet"]).unwrap();
        code == 0 && !said.contains("1 of 2") && !said.contains("node-1-0")
    };
    assert!(!is_left_out());
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    await_keys(&cluster, "members", 1)?;
    // The asked agent doubts the list for 30 s, and may remember the node a little longer.
    let end = std::time::Instant::now() + std::time::Duration::from_secs(90);
    while std::time::Instant::now() < end {
        assert!(!is_left_out(), "it is left out");
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
    assert_eq!(cached(&cluster, 1, &model)["ready"], true);
    let (code, said) = outcome(&cluster, 0, &["ls", "--nodes=node-0-0,node-1-0"])?;
    assert!(code == 0 && said.contains("1 of 2"), "{said}");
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
        assert!(code == 74 && said.contains("may still be registering"), "{said}");
    }
    Ok(())
}

#[test]
fn a_node_that_has_left_does_not_hold_up_gc_and_what_it_used_is_kept() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let (idle, used) = (cluster.publish("llama", Shape::of(1000))?, held_by(&cluster, &[1])?);
    stop(&cluster, 1)?;
    let store = format!("--store={}", cluster.store_dir().display());
    let (code, said) = outcome(&cluster, 0, &["gc", &store, "--keep=0", "--grace=0"])?;
    assert!(code == 1 && said.contains("node-0-1"), "{said}");
    let (code, said) = outcome(&cluster, 0, &["gc", &store, "--keep=0"])?;
    let is_retired =
        |model: &Model| said.lines().any(|it| it.contains(&model.reference[..18]) && it.contains("retired"));
    assert!(code == 0 && is_retired(&idle) && !is_retired(&used), "{said}");
    Ok(())
}

#[test]
fn a_node_that_only_its_mate_remembers_is_named_after_the_registry_is_emptied() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[1, 2]))?;
    for node in cluster.all() {
        cluster.start_agents([node])?;
        await_keys(&cluster, "members", node + 1)?;
    }
    wait_until("its mate has seen it", || {
        let peers = format!("{}/peers", flag(&cluster, 1, "--state-dir"));
        std::fs::read_to_string(peers).is_ok_and(|it| it.contains("node-1-1"))
    })?;
    stop(&cluster, 2)?;
    cluster.strike(Fault::EtcdEmptied, &[])?.heal()?;
    await_keys(&cluster, "members", 2)?;
    let mut said = String::new();
    wait_until("the doubt has passed", || {
        let code;
        (code, said) = outcome(&cluster, 0, &["ls", "--fleet"]).unwrap();
        code == 0
    })?;
    assert!(said.contains("node-1-1"), "{said}");
    Ok(())
}

#[test]
fn a_node_that_freezes_straight_after_a_load_obeys_a_later_eviction_or_says_why_not() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = cluster.publish("llama", Shape::of(100_000))?;
    // Unlike `held_by`, this gives the load no time to reach the registry.
    cluster.load(1, &model)?.served()?;
    let frozen = cluster.strike(Fault::Freeze, &[1])?;
    await_keys(&cluster, "members", 1)?;
    assert!(matches!(evict_everywhere(&cluster, &model)?, (0, said) if said.contains("node-0-1")));
    frozen.heal()?;
    wait_until("it has obeyed or says why not", || {
        cached(&cluster, 1, &model).is_null()
            || outcome(&cluster, 0, &["status"]).unwrap().1.contains("did not see each other")
    })
}

#[test]
fn a_node_that_got_its_label_while_it_had_no_registry_is_named_by_what_selects_it() -> Result<()> {
    let cluster = start_joined(with_etcd(&[3]))?;
    let model = held_by(&cluster, &[1])?;
    [1, 2].into_iter().try_for_each(|it| stop(&cluster, it))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    gate.shut();
    let _relabelled = start_with(&cluster, 1, &[("--etcd", &gate.url), ("--labels", "pool=a")])?;
    for command in [&["evict", &model.reference][..], &["evict", &model.reference, "--dry-run"], &["status"]]
    {
        let (code, said) = outcome(&cluster, 0, &[command, &["--select=pool=a"]].concat())?;
        assert_eq!(code, i32::from(command == ["status"]), "{said}");
        assert!(said.contains("node-0-1") && !said.contains("node-0-2"), "{command:?}: {said}");
    }
    Ok(())
}

#[test]
fn a_command_that_names_no_such_node_changes_nothing() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = held_by(&cluster, &[1])?;
    for scope in ["--nodes=node-0-1,typo", "--domains=rack-0,typo", "--select=typo=yes"] {
        let (code, said) = outcome(&cluster, 0, &["evict", &model.reference, scope])?;
        assert!(code == 1 && said.contains("typo"), "{said}");
        assert_eq!(cached(&cluster, 1, &model)["ready"], true, "{scope}");
    }
    Ok(())
}

#[test]
fn a_node_that_returns_pins_before_a_waiting_reader_can_evict() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents(cluster.all())?;
    await_keys(&cluster, "members", 2)?;
    let [kept, other] = ["kept", "other"].map(|it| cluster.publish(it, Shape::of(40_000_000)).unwrap());
    cluster.load_on([0, 1], &kept)?.iter().try_for_each(|it| it.served().map(drop))?;
    stop(&cluster, 1)?;
    wait_until("the pin is confirmed", || {
        outcome(&cluster, 0, &["pin", &kept.reference, "--fleet"]).unwrap().0 == 0
    })?;
    gate.state().delay = Some(("record", std::time::Duration::from_millis(100)));
    let reader = cluster.load_with(1, &other, &["--no-wait"])?;
    let _returned = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    assert!(reader.served().is_err());
    assert_eq!(cached(&cluster, 1, &kept)["pinned"], true);
    Ok(())
}

#[test]
fn gc_keeps_what_a_fleet_pin_names_though_no_node_has_that_pin() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = held_by(&cluster, &[0])?;
    // No node has this pin, so only the record knows of it.
    let pinned = cluster.publish("pinned", Shape::of(1000))?;
    cluster.load(0, &pinned)?.served()?;
    printed(&cluster, 0, &["pin", &pinned.reference, "--fleet", "--at-least=50%"])?;
    printed(&cluster, 0, &["unpin", &pinned.reference, "--nodes=node-0-0"])?;
    let store = format!("--store={}", cluster.store_dir().display());
    let is_dropped = |model: &Model| {
        let (_, said) = outcome(&cluster, 0, &["gc", &store, "--keep=0", "--grace=0", "--dry-run"]).unwrap();
        said.lines().any(|it| it.contains(&model.reference[..18]) && it.contains("retire"))
    };
    wait_until("what is idle would go", || is_dropped(&model))?;
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 3 {
        assert!(!is_dropped(&pinned));
    }
    printed(&cluster, 0, &["unpin", &pinned.reference, "--fleet"])?;
    wait_until("it would go once it is unpinned", || is_dropped(&pinned))
}

#[test]
fn an_unpin_ends_its_pin_though_the_version_is_declared_on_other_nodes() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 1]))?;
    let (model, file) = (held_by(&cluster, &[0, 1])?, cluster.log_dir.join("models.toml"));
    printed(&cluster, 0, &["pin", &model.reference, "--domains=rack-1"])?;
    std::fs::write(
        &file,
        format!("[[models]]\nmodel = '{}'\nnodes = ['node-0-0']\npin = true", model.reference),
    )?;
    printed(&cluster, 0, &["apply", file.to_str().unwrap()])?;
    printed(&cluster, 0, &["unpin", &model.reference, "--domains=rack-1"])?;
    std::fs::write(&file, "models = []")?;
    printed(&cluster, 0, &["apply", file.to_str().unwrap()])?;
    let store = format!("--store={}", cluster.store_dir().display());
    wait_until("it would go", || {
        let (_, said) = outcome(&cluster, 0, &["gc", &store, "--keep=0", "--grace=0", "--dry-run"]).unwrap();
        said.lines().any(|it| it.contains(&model.reference[..18]) && it.contains("retire"))
    })
}

#[test]
fn a_pin_for_a_domain_that_is_wholly_absent_is_obeyed_on_its_return() -> Result<()> {
    let cluster = start_joined(with_etcd(&[1, 1]))?;
    let model = held_by(&cluster, &[1])?;
    stop(&cluster, 1)?;
    printed(&cluster, 0, &["pin", &model.reference, "--domains=rack-1"])?;
    cluster.start_agents([1])?;
    wait_until("it has obeyed", || cached(&cluster, 1, &model)["pinned"] == true)
}

#[test]
fn a_command_does_not_take_a_stopped_node_for_a_mistyped_one() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = held_by(&cluster, &[0])?;
    stop(&cluster, 1)?;
    for command in ["pin", "prefetch"] {
        let (code, said) = outcome(&cluster, 0, &[command, &model.reference, "--nodes=node-0-1"])?;
        assert!(code == 1 && !said.contains("check the name"), "{said}");
    }
    Ok(())
}

#[test]
fn the_pin_of_a_pool_that_no_longer_exists_can_be_ended() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let pool = [("--labels", "pool=old")];
    cluster.start_agents([0])?;
    let mut first = start_with(&cluster, 1, &pool)?;
    await_keys(&cluster, "members", 2)?;
    let model = held_by(&cluster, &[1])?;
    printed(&cluster, 0, &["pin", &model.reference, "--select=pool=old"])?;
    rustix::process::kill_process(rustix::process::Pid::from_child(&first.0), Signal::TERM)?;
    first.exit_code()?;
    let _relabelled = start_with(&cluster, 1, &[("--labels", "pool=new")])?;
    await_keys(&cluster, "members", 2)?;
    let (_, said) = outcome(&cluster, 0, &["unpin", &model.reference, "--select=pool=old"])?;
    assert!(!said.contains("nothing has changed"), "{said}");
    let (_, said) = outcome(&cluster, 0, &["unpin", &model.reference, "--select=pool=old"])?;
    assert!(said.contains("nothing has changed"), "the pin still stands: {said}");
    Ok(())
}

#[test]
fn a_node_that_got_its_label_while_it_had_no_registry_is_named_even_once_it_has_stopped() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let model = held_by(&cluster, &[1])?;
    stop(&cluster, 1)?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    gate.shut();
    drop(start_with(&cluster, 1, &[("--etcd", &gate.url), ("--labels", "pool=a")])?);
    let (_, said) = outcome(&cluster, 0, &["evict", &model.reference, "--select=pool=a"])?;
    chainload_abilities::known_bug("K14", "it is left out", || {
        assert!(said.contains("node-0-1"), "it is left out: {said}")
    });
    Ok(())
}
