use chainload_store::{Catalog, PublishedVersion, StoreError};
use clap::builder::BoolishValueParser;

use super::StoreLocation;
use crate::{
    output,
    units::{date, size},
};

#[derive(clap::Args)]
pub struct Args {
    /// Only this model's versions
    name: Option<String>,
    #[command(flatten)]
    store: StoreLocation,
    /// Print JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Catalog { versions, damage } = args.store.with(async |store| {
        // A new store is empty too, so that is no error.
        if let Err(doubt) = store.check_is_mounted().await {
            output::note(format_args!("warning: {doubt}"));
        }
        store.versions(args.name.as_deref()).await
    })?;
    if args.json {
        output::json(&versions)?;
    } else {
        let header = "VERSION\tTAGS\tSIZE\tFILES\tPUBLISHED\tFOLDER";
        output::line(output::table(header, versions.iter().map(row)))?;
    }
    let causes = String::from_iter(damage.iter().map(|cause| format!("\n  {cause}")));
    let (is_whole, gaps) = (damage.is_empty(), format!("this listing is not whole:{causes}"));
    if let Some(denial) = damage.into_iter().find(|it| matches!(it, StoreError::Denied { .. })) {
        return Err(anyhow::Error::new(denial).context(gaps));
    }
    anyhow::ensure!(is_whole, gaps);
    Ok(())
}

fn row(PublishedVersion { model, tags, record }: &PublishedVersion) -> String {
    let untagged = if record.retired_unix_seconds.is_some() { "(retired)" } else { "-" };
    let tags = if tags.is_empty() { untagged.into() } else { tags.join(",") };
    let published = date(record.published_unix_seconds);
    let places = [&record.location].into_iter().chain(&record.fallbacks);
    let mut folders = Vec::from_iter(places.map(|it| if it.folder.is_empty() { "." } else { &it.folder }));
    folders.dedup();
    let folder = folders.join(",");
    format!("{model}\t{tags}\t{}\t{}\t{published}\t{folder}", size(record.bytes), record.files)
}
