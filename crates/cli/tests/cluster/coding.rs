//! Weights travel coded, and arrive as they were published.

use anyhow::Result;
use chainload_lab::{Cluster, Data, Fault, Model, NodeId, Shape, Spec};
use serde_json::Value;

use crate::{MODEL_BYTES, all_served, assert_read_once, spec, under_way};

fn publish(cluster: &Cluster, data: Data) -> Result<Model> {
    cluster.publish("m", Shape { data, ..Shape::of(MODEL_BYTES) })
}

/// Loads on one node, and returns what its link took in, in models.
fn load(cluster: &Cluster, node: NodeId, model: &Model) -> Result<f64> {
    let before = cluster.received_bytes(node);
    cluster.load(node, model)?.served()?;
    Ok((cluster.received_bytes(node) - before) as f64 / model.bytes as f64)
}

#[test]
fn each_format_takes_its_share_of_the_wire_and_status_says_so() -> Result<()> {
    for (data, share) in [(Data::Bf16, 0.68), (Data::Fp8, 0.85), (Data::Random, 1.0)] {
        let cluster = Cluster::start(spec(&[2]))?;
        let model = publish(&cluster, data)?;
        load(&cluster, 0, &model)?;
        let taken = load(&cluster, 1, &model)?;
        assert!((share - 0.02..share + 0.1).contains(&taken), "{data} took {taken:.3}");

        let status: Value = serde_json::from_slice(&cluster.cli(1, &["status", "--json"])?.stdout)?;
        let in_models = |bytes: &Value| bytes.as_f64().expect("a number") / model.bytes as f64;
        let node = &status["nodes"][1];
        assert_eq!(in_models(&node["received"]["domain"]), 1.0, "{node}");
        assert!((taken - 0.02..taken).contains(&in_models(&node["wire_bytes"])), "{taken:.3}: {node}");
    }
    Ok(())
}

#[test]
fn coding_can_be_turned_off() -> Result<()> {
    let cluster = Cluster::start(Spec { agent_args: vec!["--coding".into(), "false".into()], ..spec(&[2]) })?;
    let model = publish(&cluster, Data::Bf16)?;
    load(&cluster, 0, &model)?;
    assert!(load(&cluster, 1, &model)? > 1.0);
    Ok(())
}

#[test]
fn lenders_code_what_they_read() -> Result<()> {
    let cluster = Cluster::start(spec(&[4]))?;
    let model = publish(&cluster, Data::Bf16)?;
    let taken = load(&cluster, 2, &model)?;
    let lent = 1.0 - cluster.reads(&model).bytes_by(2) as f64 / model.bytes as f64;
    assert!(lent > 0.0 && taken < 1.0 - 0.2 * lent, "{lent:.2} was lent, and the link took in {taken:.2}");
    Ok(())
}

#[test]
fn large_odd_chunks_cross_unthrottled_links() -> Result<()> {
    let cluster = Cluster::start(Spec::new(crate::BINARY, &[3]))?;
    let model = cluster
        .publish("m", Shape { bytes: 40_000_000, files: 2, chunk_bytes: 5_000_001, data: Data::Fp32 })?;
    all_served(&cluster.load_on(cluster.all(), &model)?)?;
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn codings_that_are_damaged_on_the_way_reach_no_reader() -> Result<()> {
    let cluster = load_beside_damage(Cluster::start(spec(&[4]).in_the_clear())?)?;
    assert!(cluster.nodes.iter().any(|node| node.log().contains("fails its checksum")));
    load_beside_damage(Cluster::start(spec(&[4]))?).map(drop)
}

fn load_beside_damage(cluster: Cluster) -> Result<Cluster> {
    let model = publish(&cluster, Data::Bf16)?;
    let loads = cluster.load_on(cluster.all(), &model)?;
    under_way(&cluster, 1, &model)?;
    let damaging = cluster.strike(Fault::Corrupt, &[1])?;
    all_served(&loads)?;
    drop((damaging, loads));
    Ok(cluster)
}
