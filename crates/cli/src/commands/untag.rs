use chainload_store::Tag;

use super::StoreLocation;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// The tag to remove, such as llama:canary
    #[arg(value_name = "NAME:TAG")]
    tag: Tag,
    #[command(flatten)]
    store: StoreLocation,
}

pub fn run(Args { tag, store }: Args) -> anyhow::Result<()> {
    let was = store.with(async |store| store.untag(&tag).await)?;
    Ok(was.map_or(Ok(()), output::line)?)
}
