//! An old order undoes nothing that was done on a node since, however late it arrives.

use super::*;

/// Returns once node 1 has looked at all orders. It takes pins first, and then evictions, newest first.
fn await_orders(cluster: &Cluster, marker: &Model) -> Result<()> {
    wait_until("it has obeyed", || cached(cluster, 1, marker).is_null())
}

/// Its eviction comes before every other order.
fn marker(cluster: &Cluster, scope: &str) -> Result<Model> {
    let marker = held_by(cluster, &[1])?;
    outcome(cluster, 0, &["evict", &marker.reference, scope])?;
    Ok(marker)
}

#[test]
fn a_new_label_brings_no_old_order_over_a_pin() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    stop(&cluster, 0)?;
    let _first_canary = start_with(&cluster, 0, &[("--labels", "canary=yes")])?;
    await_keys(&cluster, "members", 2)?;
    let (model, marker) = (held_by(&cluster, &[1])?, marker(&cluster, "--select=canary=yes")?);
    for verb in ["evict", "unpin"] {
        outcome(&cluster, 0, &[verb, &model.reference, "--select=canary=yes"])?;
    }
    printed(&cluster, 1, &["pin", &model.reference])?;
    stop(&cluster, 1)?;
    let _canary = start_with(&cluster, 1, &[("--labels", "canary=yes")])?;
    await_orders(&cluster, &marker)?;
    assert_eq!(cached(&cluster, 1, &model)["pinned"], true);
    Ok(())
}

#[test]
fn an_eviction_that_is_heard_late_spares_a_later_load() -> Result<()> {
    let cluster = Cluster::without_agents(with_etcd(&[2]))?;
    let gate = Gate::open(etcd_addr(&cluster))?;
    cluster.start_agents([0])?;
    let _cut_off = start_with(&cluster, 1, &[("--etcd", &gate.url)])?;
    await_keys(&cluster, "members", 2)?;
    wait_until("it is in touch", || is_connected(&cluster, 1))?;
    let (marker, model) = (held_by(&cluster, &[1])?, cluster.publish("later", Shape::of(1000))?);
    gate.shut();
    await_keys(&cluster, "members", 1)?;
    for model in [&marker, &model] {
        assert_eq!(evict_everywhere(&cluster, model)?.0, 0);
    }
    printed(&cluster, 1, &["run", &model.reference, "--", "true"])?;
    wait_until("its lease has ended", || cached(&cluster, 1, &model)["leased"] == false)?;
    gate.state().is_shut = false;
    await_orders(&cluster, &marker)?;
    assert_eq!(cached(&cluster, 1, &model)["ready"], true);
    Ok(())
}

#[test]
fn a_node_never_acts_on_a_command_that_it_refused_even_after_a_crash() -> Result<()> {
    let cluster = start_joined(with_etcd(&[2]))?;
    let [marker, pinned, leased, lacking] =
        ["a", "b", "c", "d"].map(|it| cluster.publish(it, Shape::of(1000)).unwrap());
    cluster.load(0, &lacking)?.served()?;
    cluster.load(1, &pinned)?.served()?;
    let reader = cluster.load(1, &leased)?;
    reader.served()?;
    printed(&cluster, 1, &["pin", &pinned.reference])?;
    // It waits for its lease, since nobody asks about it.
    let marker_reader = cluster.load(1, &marker)?;
    marker_reader.served()?;
    stop(&cluster, 1)?;
    assert_eq!(evict_everywhere(&cluster, &marker)?.0, 0);
    cluster.start_agents([1])?;
    await_keys(&cluster, "members", 2)?;
    for (verb, model, code) in [("evict", &pinned, 76), ("evict", &leased, 76), ("pin", &lacking, 66)] {
        assert_eq!(outcome(&cluster, 0, &[verb, &model.reference, "--fleet"])?.0, code, "{verb}");
    }
    cluster.nodes[1].kill_agent();
    cluster.start_agents([1])?;
    printed(&cluster, 1, &["unpin", &pinned.reference])?;
    cluster.load(1, &lacking)?.served()?;
    drop(reader);
    wait_until("its lease has ended", || cached(&cluster, 1, &leased)["leased"] != true)?;
    drop(marker_reader);
    await_orders(&cluster, &marker)?;
    assert_eq!([&pinned, &leased].map(|it| cached(&cluster, 1, it)["ready"] == true), [true; 2]);
    assert_eq!(cached(&cluster, 1, &lacking)["pinned"], false);
    Ok(())
}
