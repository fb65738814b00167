//! Joins a whole fleet to an etcd in the same instant, and prints how long the views take.
//! Each agent has a thread and a connection of its own. Use an etcd that no real fleet does.
//!
//!     cargo run --release --example stampede -- ETCD_URL AGENTS DOMAINS IDLE_SECONDS

use std::{
    error::Error,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use chainload_registry::{Backend, EtcdConfig, Peer, Registry, RegistryConfig};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, agents, domains, idle] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: stampede ETCD_URL AGENTS DOMAINS IDLE_SECONDS".into());
    };
    let (agents, domains, idle): (usize, usize, u64) = (agents.parse()?, domains.parse()?, idle.parse()?);
    let gate = Barrier::new(agents);
    let agent = async |number: usize| {
        let addr = (std::net::Ipv4Addr::from(10 << 24 | number as u32), 7400).into();
        let me = Peer { node: format!("node-{number}"), domain: format!("rack-{}", number % domains), addr };
        let backend = Backend::Etcd(EtcdConfig { endpoints: vec![url.clone()], ..EtcdConfig::default() });
        let peers = (number % domains..agents).step_by(domains).count();
        gate.wait();
        let started = Instant::now();
        let registry = Registry::start(RegistryConfig {
            me,
            labels: Default::default(),
            security: Default::default(),
            backend,
            state_dir: None,
        })
        .expect("a good URL");
        let mut views = registry.view();
        _ = views.wait_for(Option::is_some).await;
        let first = started.elapsed();
        if !registry.is_connected() {
            // A panic would end only this agent, and its domain would wait for it for ever.
            eprintln!("a first view did not come from etcd");
            std::process::exit(1);
        }
        _ = views.wait_for(|view| view.as_ref().is_some_and(|view| view.members.len() == peers)).await;
        let whole = started.elapsed();
        tokio::time::sleep(Duration::from_secs(idle)).await;
        (first, whole)
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
    let (mut first, mut whole): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let (agent, runtime) = (&agent, &runtime);
        let threads: Vec<_> =
            (0..agents).map(|at| scope.spawn(move || runtime().block_on(agent(at)))).collect();
        threads.into_iter().map(|thread| thread.join().expect("an agent failed")).unzip()
    });
    for (what, waits) in [("first view", &mut first), ("whole domain", &mut whole)] {
        waits.sort();
        println!("{what}: median {:.2?}, slowest {:.2?}", waits[agents / 2], waits[agents - 1]);
    }
    Ok(())
}
