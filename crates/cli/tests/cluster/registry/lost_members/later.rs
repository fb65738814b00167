//! An old order undoes nothing that was done on a node since, however late it arrives.

use super::*;

/// Returns once node 1 has looked at all orders, which it takes newest first.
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
    gate.shut();
    await_keys(&cluster, "members", 1)?;
    let (marker, model) = (marker(&cluster, "--fleet")?, cluster.publish("later", Shape::of(1000))?);
    assert_eq!(evict_everywhere(&cluster, &model)?.0, 0);
    printed(&cluster, 1, &["run", &model.reference, "--", "true"])?;
    wait_until("its lease has ended", || cached(&cluster, 1, &model)["leased"] == false)?;
    gate.state().is_shut = false;
    await_orders(&cluster, &marker)?;
    assert_eq!(cached(&cluster, 1, &model)["ready"], true);
    Ok(())
}
