use chainload_model::ModelRef;

use super::StoreLocation;
use crate::progress::Meter;

#[derive(clap::Args)]
pub struct Args {
    model: ModelRef,
    /// The URL of the commit that it was copied from
    commit: Option<String>,
    #[command(flatten)]
    store: StoreLocation,
}

pub fn run(Args { commit, model, store }: Args) -> anyhow::Result<()> {
    let mut meter = Meter::new(&model.name);
    let on_wait = move || meter.show(0, 0, "waiting for another process's download");
    store.with(async |store| store.refetch(commit, &model, on_wait).await)
}
