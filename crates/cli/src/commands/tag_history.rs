use chainload_store::{Tag, TagMove};
use clap::builder::BoolishValueParser;

use super::StoreLocation;
use crate::{output, units::date};

#[derive(clap::Args)]
pub struct Args {
    /// A tag, such as llama:prod
    #[arg(value_name = "NAME:TAG")]
    tag: Tag,
    /// How many moves to show
    #[arg(long, env = "CHAINLOAD_MOVES", value_name = "N", default_value_t = 20)]
    moves: usize,
    #[command(flatten)]
    store: StoreLocation,
    /// Print JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let moves = args.store.with(async |store| store.history(&args.tag, args.moves).await)?;
    if args.json {
        return Ok(output::json(&moves)?);
    }
    let row = |TagMove { model, unix_seconds }: &TagMove| {
        format!("{}\t{}", date(*unix_seconds), model.as_ref().map_or("removed".into(), ToString::to_string))
    };
    Ok(output::line(output::table("SINCE\tVERSION", moves.iter().map(row)))?)
}
