//! Agents that share a name or an address are told apart.

use super::*;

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
fn either_of_two_agents_with_one_name_obeys_once_it_is_no_longer_frozen() -> Result<()> {
    // The first of a pair makes way for the second.
    let cluster = Cluster::without_agents(with_etcd(&[1, 2, 2]))?;
    cluster.start_agents([0, 1])?;
    await_keys(&cluster, "members", 2)?;
    let _second = start_with(&cluster, 2, &[("--node", &cluster.nodes[1].name)])?;
    let _first = start_with(&cluster, 3, &[("--node", &cluster.nodes[4].name)])?;
    await_keys(&cluster, "members", 4)?;
    cluster.start_agents([4])?;
    await_keys(&cluster, "members", 5)?;
    let model = held_by(&cluster, &[1, 4])?;
    let pause = cluster.strike(Fault::Freeze, &[1, 4])?;
    await_keys(&cluster, "members", 3)?;
    let (code, said) = evict_everywhere(&cluster, &model)?;
    assert_eq!(code, 0, "{said}");
    pause.heal()?;
    wait_until("both have obeyed", || [1, 4].iter().all(|&node| cached(&cluster, node, &model).is_null()))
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
        assert!(
            code == (if args[0] == "evict" { 74 } else { 1 }) && said.contains("have both registered"),
            "{said}"
        );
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
    assert!(code == 74 && said.contains("leads to node-0-1"), "{said}");
    assert_eq!(cached(&cluster, 1, &model)["ready"], true);
    Ok(())
}
