use chainload_client::ModelRef;

use super::Socket;

#[derive(clap::Args)]
pub struct Args {
    /// The exact version. It must be neither leased nor pinned
    #[arg(value_name = "NAME@DIGEST")]
    model: ModelRef,
    #[command(flatten)]
    socket: Socket,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(args.socket.client().evict(&args.model)?)
}
