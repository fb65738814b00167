//! `gc` keeps what a running fleet uses.

use anyhow::{Result, ensure};
use chainload_lab::{Cluster, Model, Shape, wait_until};
use rustix::process::Signal;
use serde_json::Value;

use crate::spec;

fn in_store(cluster: &Cluster, args: &[&str]) -> Result<String> {
    let store = format!("--store={}", cluster.store_dir().display());
    let output = cluster.cli(0, &[args, &[&store]].concat())?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn fates(cluster: &Cluster, models: &[Model], flags: &[&str]) -> Result<Vec<String>> {
    let args = ["gc", "--keep=0", "--grace=0", "--delete-files", "--json"];
    let verdicts: Vec<Value> = serde_json::from_str(&in_store(cluster, &[&args, flags].concat())?)?;
    let fate = |model: &Model| verdicts.iter().find(|it| it["model"] == model.reference)?["fate"].as_str();
    Ok(models.iter().filter_map(fate).map(Into::into).collect())
}

#[test]
fn what_is_tagged_leased_pinned_or_rolled_out_stays_and_the_rest_loads_until_it_is_freed() -> Result<()> {
    let cluster = Cluster::start(spec(&[2]))?;
    let publish = |name| cluster.publish(name, Shape::of(100_000));
    let models = Result::<Vec<_>>::from_iter(["tagged", "leased", "pinned", "wanted", "old"].map(publish))?;
    let [tagged, leased, pinned, wanted, old] = &models[..] else { unreachable!() };
    let must = |node, args: &[&str]| cluster.cli(node, args).map(|it| assert!(it.status.success(), "{it:?}"));
    wait_until("they have met", || {
        cluster.cli(0, &["status"]).is_ok_and(|it| it.stdout.starts_with(b"2 nodes"))
    })?;
    in_store(&cluster, &["tag", &tagged.reference, "prod"])?;
    let reader = cluster.load(1, leased)?;
    reader.served()?;
    must(1, &["run", &pinned.reference, "--", "true"])?;
    must(1, &["pin", &pinned.reference])?;
    must(0, &["prefetch", &wanted.reference])?;
    assert_eq!(fates(&cluster, &models, &[])?, ["keep", "keep", "keep", "keep", "retire"]);

    assert!(in_store(&cluster, &["versions", "old"])?.contains("(retired)"));
    let run = cluster.cli(0, &["run", &old.reference, "--", "true"])?;
    assert!(run.status.success() && cluster.nodes[0].log().contains("is retired"), "{run:?}");
    in_store(&cluster, &["gc", "--restore", &old.reference])?;
    assert_eq!(in_store(&cluster, &["untag", "tagged:prod"])?.trim(), tagged.reference);
    assert!(in_store(&cluster, &["tag-history", "tagged:prod"])?.contains(&tagged.reference));
    assert_eq!(fates(&cluster, &models, &[])?, ["retire", "keep", "keep", "keep", "retire"]);

    cluster.nodes[1].signal(Signal::STOP)?;
    let refusal = fates(&cluster, &models, &[]).unwrap_err().to_string();
    assert!(refusal.contains("nothing was freed") && refusal.contains("node-0-1"), "{refusal}");
    cluster.nodes[1].signal(Signal::CONT)?;
    wait_until("it answers", || cluster.cli(0, &["ls", "--fleet"]).is_ok_and(|it| it.status.success()))?;
    assert_eq!(fates(&cluster, &models, &[])?, ["free", "restore", "restore", "keep", "free"]);
    assert!(models.iter().map(|it| it.source.exists()).eq([false, true, true, true, false]));
    Ok(())
}
