use chainload_client::ModelRef;

use super::Socket;

#[derive(clap::Args)]
pub struct Args {
    /// The exact version
    #[arg(value_name = "NAME@DIGEST")]
    model: ModelRef,
    #[command(flatten)]
    socket: Socket,
}

pub fn pin(args: Args) -> anyhow::Result<()> {
    Ok(args.socket.client().pin(&args.model)?)
}

pub fn unpin(args: Args) -> anyhow::Result<()> {
    Ok(args.socket.client().unpin(&args.model)?)
}
