//! A node that has moved to another registry is no longer of this fleet.

use super::*;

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
    let said = evict(0, 1)?;
    assert!(said.contains("no such order") || said.contains("fleet has no"), "{said}");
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
            assert!(code == code_for(&said) && !cached(&cluster, to, &model).is_null(), "{flags:?}: {said}");
        }
        assert_eq!(json(&cluster, 0, "status")?["nodes"][1], Value::Null, "{flags:?}: it is listed");
    }
    // Its former fleet lets go of it as of any other that has left.
    let _moved = start_with(&cluster, 1, &in_folder)?;
    wait_until("it knows where it is", || is_connected(&cluster, 1))?;
    await_keys(&cluster, "members", 1)?;
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    assert!(!cached(&cluster, 1, &model).is_null());
    Ok(())
}
