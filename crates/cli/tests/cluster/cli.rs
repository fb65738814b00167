//! Running `chainload` as a person would, for the tests of what they see.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Output, Stdio},
};

use anyhow::{Context, Result, ensure};
use chainload_lab::{Cluster, Model, NodeId, Shape, Spec, wait_until};
use serde_json::Value;

use crate::BINARY;

/// One node, with a small model published and not yet loaded.
pub fn one_node() -> Result<(Cluster, Model)> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let model = cluster.publish("llama", Shape::of(500_000))?;
    Ok((cluster, model))
}

pub fn command(cluster: &Cluster, node: NodeId, args: &[&str]) -> Command {
    let mut command = cluster.command();
    command.env("CHAINLOAD_SOCKET", &cluster.nodes[node].socket).args(args);
    command
}

/// What a command that must succeed prints. A listing may instead say that it is not whole.
pub fn printed(cluster: &Cluster, node: NodeId, args: &[&str]) -> Result<String> {
    let output = cluster.cli(node, args)?;
    let said = String::from_utf8_lossy(&output.stderr);
    let is_partial = output.status.code() == Some(1) && said.contains("listing is not known to be whole");
    ensure!(output.status.success() || is_partial, "{args:?} failed: {said}");
    Ok(String::from_utf8(output.stdout)?)
}

pub fn json(cluster: &Cluster, node: NodeId, subcommand: &str) -> Result<Value> {
    Ok(serde_json::from_str(&printed(cluster, node, &[subcommand, "--json"])?)?)
}

/// A version's entry in `ls`, or null.
pub fn cached(cluster: &Cluster, node: NodeId, model: &Model) -> Value {
    let versions = json(cluster, node, "ls").unwrap();
    let mut versions = versions.as_array().unwrap().iter();
    versions.find(|version| version["model"] == *model.reference).cloned().unwrap_or_default()
}

/// Checks the exit code and a phrase of the error, and that nothing went to standard output.
#[track_caller]
pub fn assert_fails(output: &Output, code: i32, phrase: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(code), "{said}");
    assert!(said.contains(phrase), "expected {phrase:?} in: {said}");
    assert_eq!(String::from_utf8_lossy(&output.stdout), "");
}

/// A `run` whose command would show on standard output that it had started.
pub fn try_run(cluster: &Cluster, node: NodeId, reference: &str, flags: &[&str]) -> Result<Output> {
    cluster.cli(node, &[&["run", reference], flags, &["--", "echo", "started"]].concat())
}

/// A process that is killed when the test ends, however it ends.
pub struct Background(pub Child);

impl Background {
    pub fn start(command: &mut Command) -> Result<Self> {
        Ok(Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?))
    }

    /// Its standard output, a line at a time.
    pub fn lines(&mut self) -> impl Iterator<Item = String> + use<> {
        BufReader::new(self.0.stdout.take().expect("it was piped")).lines().map_while(Result::ok)
    }

    pub fn exit_code(&mut self) -> Result<i32> {
        wait_until("it exits", || self.0.try_wait().is_ok_and(|status| status.is_some()))?;
        self.0.wait()?.code().context("a signal ended it")
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
