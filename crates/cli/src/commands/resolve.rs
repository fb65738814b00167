use chainload_store::Tag;

use super::StoreLocation;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// A tag, such as llama:prod
    #[arg(value_name = "NAME:TAG")]
    tag: String,
    #[command(flatten)]
    store: StoreLocation,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let tag: Tag = args.tag.parse()?;
    Ok(output::line(args.store.with(async |store| store.resolve(&tag).await)?)?)
}
