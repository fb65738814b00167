//! Fleet commands and rollouts, while etcd or the path to it is in trouble.

mod abandoned;
mod backups;
mod carried_over;
mod declared;
mod floods;
mod gate;
mod large_fleets;
mod listings;
mod logins;
mod lost_answers;
mod lost_members;
mod one_node;
mod out_of_touch;
mod precedence;
mod replacements;
mod rollouts;
mod scripted;

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use chainload_lab::{Cluster, NodeId, Registry, Spec, wait_until};
use serde_json::{Value, json};

use crate::{BINARY, cli::Background};

fn with_etcd(racks: &[usize]) -> Spec {
    Spec { registry: Registry::Etcd, ..Spec::new(BINARY, racks) }
}

fn flag(cluster: &Cluster, node: NodeId, name: &str) -> String {
    let command = cluster.agent_command(node);
    command.get_args().skip_while(|&arg| arg != name).nth(1).unwrap().to_string_lossy().into_owned()
}

fn etcd_addr(cluster: &Cluster) -> SocketAddr {
    flag(cluster, 0, "--etcd").trim_start_matches("http://").parse().unwrap()
}

/// A node's agent, with these flags in place of the cluster's.
fn agent_with(cluster: &Cluster, node: NodeId, flags: &[(&str, &str)]) -> Command {
    let usual = cluster.agent_command(node);
    let usual: Vec<_> = usual.get_args().skip(1).collect();
    let kept = usual.chunks(2).filter(|pair| flags.iter().all(|(name, _)| pair[0] != *name));
    let mut command = cluster.command();
    // An empty value leaves the flag out.
    let given = flags.iter().filter(|(_, value)| !value.is_empty());
    command.arg("agent").args(kept.flatten()).args(given.flat_map(|(name, value)| [name, value]));
    command
}

fn start(cluster: &Cluster, node: NodeId, command: &mut Command) -> Result<Background> {
    let agent = Background::start(command)?;
    wait_until("it answers", || {
        std::os::unix::net::UnixStream::connect(&cluster.nodes[node].socket).is_ok()
    })?;
    Ok(agent)
}

fn start_with(cluster: &Cluster, node: NodeId, flags: &[(&str, &str)]) -> Result<Background> {
    start(cluster, node, &mut agent_with(cluster, node, flags))
}

/// The body of the answer, which must be a success.
fn http(addr: SocketAddr, request: &str, body: &str) -> Result<String> {
    let (mut stream, mut answer) = (TcpStream::connect(addr)?, String::new());
    stream.set_read_timeout(Some(std::time::Duration::from_secs(100)))?;
    write!(stream, "{request} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len())?;
    stream.read_to_string(&mut answer)?;
    ensure!(answer.split(' ').nth(1) == Some("200"), "{request}: {answer}");
    Ok(answer.split_once("\r\n\r\n").context("no body")?.1.to_owned())
}

/// Calls etcd's JSON gateway.
fn etcd(cluster: &Cluster, method: &str, question: &Value) -> Result<Value> {
    Ok(serde_json::from_str(&http(
        etcd_addr(cluster),
        &format!("POST /v3/{method}"),
        &question.to_string(),
    )?)?)
}

fn put(cluster: &Cluster, key: &str, value: &Value, lease: &Value) -> Result<()> {
    let [key, value] = [key, &value.to_string()].map(|text| STANDARD.encode(text));
    etcd(cluster, "kv/put", &json!({"key": key, "value": value, "lease": lease})).map(drop)
}

/// The text of the record in etcd.
fn stored_record(cluster: &Cluster) -> Result<String> {
    let found = etcd(cluster, "kv/range", &json!({"key": STANDARD.encode("/chainload/record")}))?;
    Ok(String::from_utf8(STANDARD.decode(found["kvs"][0]["value"].as_str().unwrap_or_default())?)?)
}

fn store_record(cluster: &Cluster, text: &str) -> Result<()> {
    if cluster.agent_command(0).get_args().any(|it| it == "--etcd") {
        let [key, value] = ["/chainload/record", text].map(|it| STANDARD.encode(it));
        return etcd(cluster, "kv/put", &json!({"key": key, "value": value})).map(drop);
    }
    let folder = std::path::Path::new(&flag(cluster, 0, "--registry-dir")).join("record");
    std::fs::create_dir_all(&folder)?;
    std::fs::write(folder.join(".draft"), text)?;
    // Above any that an agent is writing.
    let numbers =
        std::fs::read_dir(&folder)?.flatten().filter_map(|it| it.file_name().to_str()?.parse::<u64>().ok());
    Ok(std::fs::rename(
        folder.join(".draft"),
        folder.join(format!("{:010}", numbers.max().unwrap_or(0) + 2)),
    )?)
}

/// Gives the agents these values, under their ids. They put the rest of the record back.
fn record_by_hand(cluster: &Cluster, wishes: impl IntoIterator<Item = Value>) -> Result<()> {
    let entry = |it: Value| (it["id"].as_str().unwrap().to_owned(), json!({"number": 1, "wish": it}));
    let entries = serde_json::Map::from_iter(wishes.into_iter().map(entry));
    store_sealed(cluster, u64::MAX, entries.into())
}

fn store_sealed(cluster: &Cluster, fleet: u64, entries: Value) -> Result<()> {
    let record = json!({"fleet": fleet, "addresses": [], "entries": entries, "floor": 0}).to_string();
    let secret = chainload_wire::Secret::read(flag(cluster, 0, "--secret-file").as_ref())?;
    let seals = chainload_wire::Security::new(Some(secret), None)?.seals(record.as_bytes());
    store_record(cluster, &format!("{} {record}", seals[0]))
}

fn await_keys(cluster: &Cluster, kind: &str, count: usize) -> Result<()> {
    let [key, end] = ["/", "0"].map(|last| STANDARD.encode(format!("/chainload/{kind}{last}")));
    let found = || etcd(cluster, "kv/range", &json!({"key": key, "range_end": end}));
    wait_until(&format!("etcd has {count} {kind}"), || {
        found().is_ok_and(|found| found["kvs"].as_array().map_or(0, Vec::len) == count)
    })
}

fn is_connected(cluster: &Cluster, node: NodeId) -> bool {
    let metrics = http(cluster.nodes[node].metrics_addr, "GET /metrics", "").unwrap_or_default();
    metrics.lines().any(|line| line.starts_with("chainload_registry_connected") && line.ends_with(" 1"))
}

/// The exit code, and all that was printed.
fn outcome(cluster: &Cluster, node: NodeId, args: &[&str]) -> Result<(i32, String)> {
    let output = cluster.cli(node, args)?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    Ok((output.status.code().with_context(|| format!("it ended with {}: {said}", output.status))?, said))
}

/// Runs a `prefetch` whose targets have yet to join.
fn start_for_nobody(cluster: &Cluster, node: NodeId, args: &[&str]) -> Result<()> {
    let (code, said) = outcome(cluster, node, args)?;
    ensure!(code == 1 && said.contains("staged on joining"), "{said}");
    Ok(())
}
