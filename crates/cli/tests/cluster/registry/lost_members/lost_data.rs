//! What the registry loses hides no node.

use super::*;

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
