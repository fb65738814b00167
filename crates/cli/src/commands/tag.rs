use chainload_model::ShortRef;

use super::StoreLocation;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// A published version
    #[arg(value_name = "NAME@DIGEST")]
    model: ShortRef,
    /// The tag to set or move, such as prod
    tag: String,
    #[command(flatten)]
    store: StoreLocation,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let model = args.store.lengthen(&args.model)?;
    let label = args.tag.strip_prefix(&format!("{}:", model.name)).unwrap_or(&args.tag);
    Ok(output::line(args.store.with(async |store| store.tag(&model, label).await)?)?)
}
