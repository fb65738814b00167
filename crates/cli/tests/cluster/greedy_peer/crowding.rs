//! A member with several addresses, whose allowances add up to more than the victim's descriptors.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::*;

/// Makes `each` calls from each of `hosts` addresses, and makes them again when they are closed.
/// Meanwhile the victim must give a version to its neighbour, and get another from it.
fn share_despite(hosts: u8, each: usize, hello: impl Fn(&Peer) -> Hello) -> Result<()> {
    let cluster = pair()?;
    let (pid, maximum) =
        (cluster.nodes[0].pid().context("the agent runs")?, getrlimit(Resource::Nofile).maximum);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    prlimit(Some(pid), Resource::Nofile, Rlimit { current: Some(DESCRIPTORS), maximum })?;
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let closed = Arc::new(AtomicUsize::new(0));
    let peers = (66..66 + hosts).map(|host| Peer::at(host, &cluster)).collect::<Result<Vec<_>>>()?;
    for (turn, peer) in peers.into_iter().cycle().take(usize::from(hosts) * each).enumerate() {
        let (closed, mut bytes) = (closed.clone(), Vec::new());
        frame::encode(&hello(&peer), &mut bytes);
        runtime.spawn(async move {
            sleep(Duration::from_millis(turn as u64)).await;
            loop {
                if let Ok(mut connection) = peer.call(None).await {
                    _ = connection.write_all(&bytes).await;
                    _ = until_hung_up_on(connection).await;
                    closed.fetch_add(1, Relaxed);
                }
                sleep(Duration::from_millis(1000 + fastrand::u64(..1000))).await;
            }
        });
    }
    let (mut peak, process) = (Peak::default(), PathBuf::from(format!("/proc/{}", pid.as_raw_nonzero())));
    wait_until("they have all that they can get", || {
        closed.load(Relaxed) > DESCRIPTORS as usize / 2
            || peak.note(&process).is_ok() && peak.descriptors >= DESCRIPTORS as usize / 8 * 7 - 2
    })?;
    for (name, nodes) in [("given", [0, 1]), ("got", [1, 0])] {
        let model = cluster.publish(name, Shape::of(MODEL_BYTES))?;
        for node in nodes {
            cluster.load(node, &model)?.served()?;
        }
        let copies = cluster.reads(&model).bytes() as f64 / model.bytes as f64;
        ensure!(copies < 1.5, "of the version that is {name}, {copies:.2} copies were read");
    }
    cluster.check_agents()
}

#[test]
fn idle_connections_from_three_addresses_keep_no_peer_out() -> Result<()> {
    share_despite(3, 1000, |_| Hello::Lend)
}

#[test]
fn nor_do_those_from_many() -> Result<()> {
    share_despite(20, 150, |_| Hello::Lend)
}

#[test]
fn nor_do_streams_with_threads() -> Result<()> {
    share_despite(12, 64, |peer| Hello::Chunks { version: made_up(), by: peer.victim, is_bulk: true })
}

#[test]
fn nor_do_questions_about_silent_nodes() -> Result<()> {
    let silent = TcpListener::bind("127.0.0.1:0")?;
    // The first kind of question asks for the status of these nodes.
    let question = postcard::to_stdvec(&(0u8, vec![silent.local_addr()?; 64], false))?;
    share_despite(8, 100, |_| Hello::Ask(question.clone()))
}
