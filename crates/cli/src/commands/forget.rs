//! `forget`: a disk that has left this node.

use super::Socket;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    socket: Socket,
}

pub fn run(Args { socket }: Args) -> anyhow::Result<()> {
    Ok(socket.client().forget()?)
}
