//! `forget`: a disk that has left this node.

use super::{Form, Socket};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    socket: Socket,
    #[command(flatten)]
    form: Form,
}

pub fn run(Args { socket, form }: Args) -> anyhow::Result<()> {
    socket.client().forget()?;
    Ok(form.print_if_json(serde_json::json!({}))?)
}
