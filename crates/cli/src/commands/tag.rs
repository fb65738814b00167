use chainload_model::AnyRef;
use chainload_store::Tag;
use clap::builder::BoolishValueParser;
use serde_json::json;

use super::{Form, StoreLocation};

#[derive(clap::Args)]
pub struct Args {
    /// A published version, or NAME:TAG for the one that another tag names now
    #[arg(value_name = "NAME@DIGEST", required_unless_present = "back")]
    model: Option<AnyRef>,
    /// The tag to set or move, such as prod
    #[arg(required_unless_present = "back")]
    tag: Option<String>,
    /// Move this tag to the version that it named before, and print that; straight after another --back it stays where it is
    #[arg(long, env = "CHAINLOAD_BACK", value_name = "NAME:TAG", conflicts_with_all = ["model", "tag"])]
    back: Option<Tag>,
    #[command(flatten)]
    store: StoreLocation,
    #[command(flatten)]
    form: Form,
    // Saves a read or two of each file. Off, since servers would be sent to a version that they cannot start from. Turn it on
    // for one that was published so, or that only the nodes still hold. See journal/whole-checkpoints.md.
    /// Do not check that the version's files are still there, and make a whole checkpoint
    #[arg(long, env = "CHAINLOAD_ALLOW_INCOMPLETE", value_parser = BoolishValueParser::new())]
    allow_incomplete: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (Some(model), Some(label)) = (&args.model, &args.tag) else {
        let tag = args.back.as_ref().expect("the parser demands one or the other");
        let model = args
            .store
            .with(async |store| store.with_incomplete_allowed(args.allow_incomplete).tag_back(tag).await)?;
        return Ok(args.form.print(json!({"tag": tag.to_string(), "model": model}), &model)?);
    };
    let model = args.store.find(model)?;
    let label = label.strip_prefix(&format!("{}:", model.name)).unwrap_or(label);
    let tag = args
        .store
        .with(async |store| store.with_incomplete_allowed(args.allow_incomplete).tag(&model, label).await)?;
    Ok(args.form.print(json!({"tag": tag.to_string(), "model": model}), &tag)?)
}
