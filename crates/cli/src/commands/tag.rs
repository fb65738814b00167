use chainload_model::ShortRef;
use clap::builder::BoolishValueParser;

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
    // Saves a read or two of each file. Off, since servers would be sent to a version that they cannot start from. Turn it on
    // for one that was published so, or that only the nodes still hold. See journal/whole-checkpoints.md.
    /// Do not check that the version's files are still there, and make a whole checkpoint
    #[arg(long, env = "CHAINLOAD_ALLOW_INCOMPLETE", value_parser = BoolishValueParser::new())]
    allow_incomplete: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let model = args.store.lengthen(&args.model)?;
    let label = args.tag.strip_prefix(&format!("{}:", model.name)).unwrap_or(&args.tag);
    let tag = args
        .store
        .with(async |store| store.with_incomplete_allowed(args.allow_incomplete).tag(&model, label).await)?;
    Ok(output::line(tag)?)
}
