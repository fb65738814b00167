use chainload_model::ModelRef;

use super::StoreLocation;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// A published version
    #[arg(value_name = "NAME@DIGEST")]
    model: ModelRef,
    /// The tag to set or move, such as prod
    tag: String,
    #[command(flatten)]
    store: StoreLocation,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let label = args.tag.strip_prefix(&format!("{}:", args.model.name)).unwrap_or(&args.tag);
    Ok(output::line(args.store.with(async |store| store.tag(&args.model, label).await)?)?)
}
