use super::StoreLocation;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// The tag to remove, such as llama:canary, or a published hf:// or oci:// URL
    #[arg(value_name = "NAME:TAG")]
    tag: String,
    #[command(flatten)]
    store: StoreLocation,
}

pub fn run(Args { tag, store }: Args) -> anyhow::Result<()> {
    let was = store.with(async |store| store.untag_movable(&tag).await)?;
    Ok(was.into_iter().try_for_each(output::line)?)
}
