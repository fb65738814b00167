//! Answers to the question for a status, which are long or speak for others.

use chainload_wire::Listener;
use serde_json::{Value, json};

use super::{costly::framed, *};

fn member_at(addr: SocketAddr) -> Value {
    json!({"node": addr.port().to_string(), "domain": addr.port().to_string(), "addr": addr})
}

/// As a domain of its own, for as long as the file is open.
fn register(cluster: &Cluster, addr: SocketAddr) -> Result<fs::File> {
    let folder = flag(cluster, "--registry-dir")?.join("members").join(addr.port().to_string());
    fs::create_dir(&folder)?;
    fs::write(folder.join("1"), member_at(addr).to_string())?;
    let entry = fs::File::open(folder.join("1"))?;
    entry.lock()?;
    Ok(entry)
}

fn survey(cluster: &Cluster) -> Result<Value> {
    Ok(serde_json::from_slice(&cluster.cli(0, &["status", "--json"])?.stdout)?)
}

async fn answer_all(mut listener: Listener, answer: &'static [u8]) {
    loop {
        let mut line = listener.accept().await;
        tokio::spawn(async move { line.write_all(answer).await.and(until_hung_up_on(line).await) });
    }
}

/// Listens as a member, and answers every call with a status of 15 MiB.
fn answer_at_length(cluster: &Cluster, runtime: &Runtime, ports: usize) -> Result<Vec<SocketAddr>> {
    let mut status = survey(cluster)?["nodes"][0].take();
    status.as_object_mut().context("a status")?.remove("member");
    status["refusals"] = json!([["127.0.0.1:1", "x".repeat(15 << 20)]]);
    let tail = miniz_oxide::deflate::compress_to_vec(&serde_json::to_vec(&[status])?[2..], 1);
    let _entered = runtime.enter();
    let listen = |_| {
        let listener = Listener::bind(([127, 0, 0, 66], 0).into(), security(cluster)?)?;
        let addr = listener.local_addr();
        // Its name goes before the rest, in a block that is not compressed.
        let head = format!(r#"[{{"member":{},"#, member_at(addr));
        let lengths = [head.len() as u16, !(head.len() as u16)].map(u16::to_le_bytes);
        let bomb: &[u8] = framed(&[&[0], lengths.as_flattened(), head.as_bytes(), &tail].concat()).leak();
        runtime.spawn(answer_all(listener, bomb));
        Ok(addr)
    };
    (0..ports).map(listen).collect()
}

/// It asks for the status of 64 nodes that are all itself.
#[test]
fn answers_that_unpack_to_a_thousand_times_their_size_take_little_memory() -> Result<()> {
    let (cluster, runtime) = (pair()?, Builder::new_multi_thread().worker_threads(1).enable_all().build()?);
    let question = postcard::to_stdvec(&(0u8, answer_at_length(&cluster, &runtime, 1)?.repeat(64), false))?;
    let peer = Peer::at(66, &cluster)?;
    runtime.block_on(async { until_hung_up_on(peer.call(Some(Hello::Ask(question))).await?).await })?;
    let megabytes = peak_megabytes(&cluster)?;
    ensure!(megabytes < 300, "{megabytes} MB");
    Ok(())
}

/// It has registered 40 domains that are all itself, and an operator asks them.
#[test]
fn few_such_answers_to_an_operators_question_are_unpacked() -> Result<()> {
    let (cluster, runtime) = (pair()?, Builder::new_multi_thread().worker_threads(1).enable_all().build()?);
    let addrs = answer_at_length(&cluster, &runtime, 40)?;
    let _entries = addrs.into_iter().map(|addr| register(&cluster, addr)).collect::<Result<Vec<_>>>()?;
    let fleet = survey(&cluster)?;
    let [heard, silent] = ["nodes", "silent"].map(|list| fleet[list].as_array().map_or(0, Vec::len));
    ensure!(heard + silent == 42 && heard <= 2 + 4, "{heard} were heard, and {silent} not");
    Ok(())
}

#[test]
fn a_peer_cannot_answer_for_a_node_that_it_was_not_asked_about() -> Result<()> {
    let (cluster, runtime) = (pair()?, Builder::new_multi_thread().worker_threads(1).enable_all().build()?);
    let _entered = runtime.enter();
    let listener = Listener::bind(([127, 0, 0, 66], 0).into(), security(&cluster)?)?;
    let mut statuses = vec![survey(&cluster)?["nodes"][1].take(); 2];
    statuses[0]["advice"] = "forged".into();
    statuses[1]["member"] = member_at(listener.local_addr());
    statuses[1]["advice"] = "its own".into();
    let _entry = register(&cluster, listener.local_addr())?;
    let answer = miniz_oxide::deflate::compress_to_vec(&serde_json::to_vec(&statuses)?, 1);
    runtime.spawn(answer_all(listener, framed(&answer).leak()));
    let _frozen = cluster.strike(Fault::Freeze, &[1])?;
    wait_until("it answers", || {
        survey(&cluster).map(|fleet| fleet.to_string()).is_ok_and(|fleet| {
            assert!(!fleet.contains("forged"), "it spoke for another");
            fleet.contains("its own")
        })
    })
}
