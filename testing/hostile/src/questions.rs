//! Questions from a member to a live agent, and that member's answers when the agent passes one on.
//!
//! An input is a question, and then the answer. If that begins as JSON does it is deflated first, and the address
//! `0.0.0.0:0` in it becomes the member's, since a fuzzer would seldom get past either check.

use std::{cell::RefCell, net::SocketAddr};

use chainload_agent::Config;
use chainload_client::{
    command::{Action, Outcome},
    status::NodeStatus,
};
use chainload_model::ModelRef;
use chainload_registry::Backend;
use chainload_relay::Hello;
use chainload_wire::{Dialer, Listener, Secret, Security, frame};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec};
use tempfile::TempDir;
use tokio::{runtime::Runtime, time::timeout};

use crate::{Target, decoders::status_seeds, runtime, sample, sockets::HANG};

pub const QUESTIONS: Target = Target { name: "questions", seeds, run };

// The kinds of question, as the agent numbers them.
const STATUS: u32 = 0;
const COMMAND: u32 = 1;
/// An input that names more is cut short, which keeps runs quick and local ports from running out.
const MAX_OTHERS: usize = 3;

thread_local! {
    static RIG: RefCell<Rig> = Rig::new().into();
}

struct Rig {
    agent: SocketAddr,
    member: Listener,
    dialer: Dialer,
    runtime: Runtime,
    _root: TempDir,
}

impl Rig {
    fn new() -> Self {
        let (runtime, root) = (runtime(), TempDir::new().expect("a temporary directory"));
        let security = Security::new(Some(Secret::new(b"the secret of this cluster")), None).expect("no TLS");
        let config = Config {
            node: "n".into(),
            domain: "d".into(),
            labels: Default::default(),
            listen: ([127, 0, 0, 1], 0).into(),
            advertise: None,
            interfaces: Vec::new(),
            trust_proxy: false,
            metrics_listen: None,
            security: security.clone(),
            private_files: Vec::new(),
            reload_period: None,
            insecure: false,
            socket: root.path().join("socket"),
            socket_mode: 0o600,
            socket_group: None,
            admin_group: None,
            store: root.path().to_string_lossy().into(),
            sources: Some(Vec::new()),
            registry: Backend::Alone,
            state_dir: root.path().join("state"),
            tiers: sample::tiers(root.path()),
            restore_from_peers: false,
            reserved_bytes: None,
            scrub_period: Default::default(),
            relay: sample::relay_config(),
        };
        let (agent, member) = runtime.block_on(async {
            let member = Listener::bind(config.listen, security.clone()).expect("a port");
            (chainload_agent::serve_peers(&config).expect("the agent starts"), member)
        });
        Self { agent, member, dialer: Dialer::new(security, None), runtime, _root: root }
    }

    fn ask(&mut self, question: Vec<u8>, answer: &[u8]) -> Vec<u8> {
        let answer = &match str::from_utf8(answer) {
            Ok(json) if json.starts_with('[') => compress_to_vec(
                json.replace("0.0.0.0:0", &self.member.local_addr().to_string()).as_bytes(),
                1,
            ),
            _ => answer.to_vec(),
        };
        let ask = async {
            let mut connection = self.dialer.dial(self.agent).await?;
            frame::write(&mut connection, &Hello::Ask(question)).await?;
            frame::read(&mut connection, 16 << 20).await
        };
        let reply = async {
            loop {
                let mut connection = self.member.accept().await;
                _ = frame::read::<Hello>(&mut connection, 1 << 10).await;
                _ = frame::write(&mut connection, answer).await;
            }
        };
        self.runtime.block_on(async {
            tokio::select! {
                said = timeout(HANG, ask) => said.expect("the agent hangs").expect("the agent answers"),
                never = reply => never,
            }
        })
    }
}

fn run(bytes: &[u8]) -> bool {
    let Ok((mut question, answer)) = postcard::take_from_bytes::<Vec<u8>>(bytes) else { return false };
    let kind = postcard::from_bytes::<u32>(&question);
    let said = RIG.with_borrow_mut(|rig| {
        // The agent must call nobody but us, whatever addresses the bytes name.
        if let Ok(((STATUS, others), rest)) = postcard::take_from_bytes::<(u32, Vec<SocketAddr>)>(&question) {
            let others = vec![rig.member.local_addr(); others.len().min(MAX_OTHERS)];
            question = [&encode(&(STATUS, others)), rest].concat();
        }
        rig.ask(question, answer)
    });
    match kind {
        _ if said.is_empty() => return false,
        Ok(STATUS) => assert_eq!(unpack(&said).last().map(|own| &*own.member.node), Some("n")),
        Ok(COMMAND) => _ = serde_json::from_slice::<Outcome>(&said).expect("an outcome"),
        _ => panic!("a kind of question that has no seed was answered"),
    }
    true
}

/// Whatever the agent was told, what it passes on can be read.
fn unpack(answer: &[u8]) -> Vec<NodeStatus> {
    serde_json::from_slice(&decompress_to_vec(answer).expect("it inflates"))
        .expect("it is a list of statuses")
}

fn encode(question: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(question).expect("a Vec takes any length")
}

fn seeds() -> Vec<Vec<u8>> {
    let others: [SocketAddr; 2] = ["127.0.0.1:1", "[::1]:1"].map(|it| it.parse().expect("an address"));
    let model = ModelRef { name: "m".into(), digest: sample::manifest().digest() };
    let mut seeds = Vec::new();
    for action in [Action::Pin, Action::Unpin, Action::Evict, Action::EvictDryRun] {
        seeds.push(encode(&encode(&(COMMAND, 0u64, action, &model, "n", "d"))));
    }
    for answer in status_seeds() {
        for (with_versions, answer) in [(true, compress_to_vec(&answer, 6)), (false, answer)] {
            seeds.push([encode(&encode(&(STATUS, &others[..], with_versions))), answer].concat());
        }
    }
    seeds
}

#[test]
fn the_agent_passes_on_what_it_is_told_and_knows_no_other_question() {
    let is_ours = |seed: &Vec<u8>| String::from_utf8_lossy(seed).contains("0.0.0.0:0");
    let seed = status_seeds().into_iter().find(is_ours).unwrap();
    RIG.with_borrow_mut(|rig| {
        let question = encode(&(STATUS, vec![rig.member.local_addr()], false));
        assert_eq!(unpack(&rig.ask(question, &seed)).len(), 2);
        assert_eq!(rig.ask([encode(&(COMMAND + 1)), vec![0; 64]].concat(), b""), b"");
    });
}
