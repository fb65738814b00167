use std::time::Duration;

use chainload_lab::{Cluster, Data};
use tokio::signal::unix::{SignalKind, signal};

use crate::lab_flags::{LabFlags, describe, size};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    lab: LabFlags,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Without a handler, a script's background job would go on ignoring Ctrl-C, as it inherits.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut interrupts = runtime.block_on(async { signal(SignalKind::interrupt()) })?;
    let mut is_interrupted_within =
        |time| runtime.block_on(async { tokio::time::timeout(time, interrupts.recv()).await.is_ok() });

    let mut spec = args.lab.spec(2)?;
    (spec.tiers.accel, spec.tiers.disk) = (spec.tiers.ram / 2, spec.tiers.ram * 2);
    let cluster = Cluster::start(spec)?;
    let model = cluster.publish("demo", args.lab.shape(Data::Bf16))?;
    let (first, last) = (&cluster.nodes[0], &cluster.nodes[cluster.nodes.len() - 1]);
    let binary = std::path::absolute(&cluster.spec.binary)?;
    println!(
        "{about} A model of {size} is published.

In another terminal:

  alias chainload='{binary}'
  export CHAINLOAD_SOCKET={socket}
  export CHAINLOAD_STORE={store}
  MODEL={model}

  chainload run $MODEL -- ls -lL {{}}     # cold the first time, warm the second
  chainload run $MODEL --socket {other} -- true     # another node gets it from this one
  chainload ls

To load a model of your own, copy its folder into $CHAINLOAD_STORE and run `chainload publish FOLDER --name NAME`.
A node holds {room}; --model-size makes more room. The agents' logs are in {logs}.

Ctrl-C stops the cluster and removes its files.",
        about = describe(&cluster.spec),
        size = size(model.bytes),
        binary = binary.display(),
        socket = first.socket.display(),
        store = cluster.store_dir().display(),
        model = model.reference,
        other = last.socket.display(),
        room = size(cluster.spec.tiers.accel + cluster.spec.tiers.ram),
        logs = cluster.log_dir.display(),
    );
    // People kill agents to see what happens, so that is news and no error.
    while !is_interrupted_within(Duration::from_secs(1)) {
        for (id, node) in cluster.nodes.iter().enumerate() {
            if let Some(status) = node.exit_status() {
                eprintln!("The agent of {} ended ({status}); restarting it.", node.name);
                cluster.start_agents([id])?;
            }
        }
    }
    Ok(())
}
