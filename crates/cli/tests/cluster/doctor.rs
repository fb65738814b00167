//! `doctor` against real agents. Its verdicts on machines that we cannot make here are tested in the agent.

use std::fs;

use anyhow::{Context, Result};
use chainload_client::doctor::{Diagnosis, Finding, Verdict};
use chainload_lab::{Cluster, Shape, Spec, Tiers, wait_until};

use crate::BINARY;

fn diagnose(cluster: &Cluster, node: usize, args: &[&str]) -> Result<Diagnosis> {
    let output = cluster.cli(node, &[&["doctor", "--json"], args].concat())?;
    let diagnosis: Diagnosis =
        serde_json::from_slice(&output.stdout).with_context(|| format!("{output:?}"))?;
    let has_failed = diagnosis.findings.iter().any(|finding| finding.verdict == Verdict::Fail);
    assert_eq!(output.status.code(), Some(has_failed.into()));
    Ok(diagnosis)
}

pub fn finding(cluster: &Cluster, node: usize, args: &[&str], check: &str) -> Result<Finding> {
    let findings = diagnose(cluster, node, args)?.findings;
    findings
        .into_iter()
        .find(|finding| finding.check == check)
        .with_context(|| format!("no check of {check}"))
}

#[test]
fn a_sound_node_passes_and_its_estimate_follows_what_it_holds() -> Result<()> {
    let tiers = Tiers { ram: 8_000_000, disk: 8_000_000, accel: 0 };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[2]) })?;
    let model = cluster.publish("m", Shape::of(1_000_000))?;
    wait_until("they have met", || finding(&cluster, 0, &[], "peers").is_ok())?;

    let args = [&model.reference, "--link-speed", "10kB"];
    let Diagnosis { findings, estimate, .. } = diagnose(&cluster, 0, &args)?;
    assert!(findings.iter().all(|finding| finding.verdict != Verdict::Fail), "{findings:#?}");
    let checks = findings.iter().map(|finding| &*finding.check).filter(|&check| check != "cpu limit");
    let expected = "ram tier, huge pages, memory, cpu, link, disk tier, storage, etcd, peers, secret, load";
    assert_eq!(checks.collect::<Vec<_>>().join(", "), expected);
    let estimate = estimate.context("no estimate")?;
    assert_eq!((estimate.seconds, &*estimate.limited_by), (model.bytes as f64 / 10e3, "the link"));
    assert_eq!(cluster.cli(0, &["doctor", "--strict"])?.status.code(), Some(1), "loopback tells no speed");

    cluster.load(0, &model)?.served()?;
    assert_eq!(diagnose(&cluster, 0, &args)?.estimate.context("no estimate")?.seconds, 0.0);
    let large = cluster.publish("large", Shape::of(9_000_000))?;
    assert_eq!(finding(&cluster, 0, &[&large.reference], "load")?.verdict, Verdict::Fail);
    Ok(())
}

#[test]
fn each_broken_thing_fails_its_own_check() -> Result<()> {
    let (mut cluster, dir) = (Cluster::without_agents(Spec::new(BINARY, &[3]))?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(1_000_000))?;
    cluster.start_agents([0, 1])?;
    fs::write(dir.path().join("secret"), "another")?;
    let failures = |cluster: &Cluster, node, args: &[&str]| {
        let findings = diagnose(cluster, node, args).map(|it| it.findings).unwrap_or_default();
        findings.into_iter().filter(|it| it.verdict == Verdict::Fail).map(|it| it.check).collect::<Vec<_>>()
    };
    for (flag, check) in [
        (format!("--secret-file={}", dir.path().join("secret").display()), "peers"),
        ("--store=http://127.0.0.1:1".to_owned(), "storage"),
        (format!("--store={}", dir.path().join("mistyped").display()), "storage"),
    ] {
        cluster.spec.agent_args = vec![flag.clone()];
        cluster.start_agents([2])?;
        wait_until(&format!("{flag} fails {check}"), || failures(&cluster, 2, &[]) == [check])?;
    }

    let file = fs::read_dir(&model.source)?.flatten().find(|it| it.path().is_file()).context("no file")?;
    fs::write(file.path(), vec![7; file.metadata()?.len() as usize])?;
    assert!(finding(&cluster, 0, &[&model.reference], "storage")?.found.contains("has changed since"));

    cluster.spec.agent_args = vec!["--ram-size=1PB".into()];
    cluster.start_agents([2])?;
    assert_eq!(failures(&cluster, 2, &[]), ["ram tier", "memory"]);
    Ok(())
}

#[test]
fn an_etcd_that_is_down_fails_its_check() -> Result<()> {
    let agent_args = vec!["--etcd=http://127.0.0.1:1".into()];
    let registry = chainload_lab::Registry::Etcd;
    let cluster = Cluster::start(Spec { agent_args, registry, ..Spec::new(BINARY, &[1]) })?;
    assert_eq!(finding(&cluster, 0, &[], "etcd")?.verdict, Verdict::Fail);
    Ok(())
}
