use chainload_store::Tag;

use super::StoreLocation;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// A tag, such as llama:prod, or a short digest, such as llama@9f2c41d07a3b
    #[arg(value_name = "NAME:TAG")]
    tag: String,
    #[command(flatten)]
    store: StoreLocation,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.tag.contains('@') {
        return Ok(output::line(args.store.lengthen(&args.tag.parse()?)?)?);
    }
    let tag: Tag = args.tag.parse()?;
    Ok(output::line(args.store.with(async |store| store.resolve(&tag).await)?)?)
}
