use super::{Form, StoreLocation};
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// The tag to remove, such as llama:canary, or a published hf:// or oci:// URL
    #[arg(value_name = "NAME:TAG")]
    tag: String,
    #[command(flatten)]
    store: StoreLocation,
    #[command(flatten)]
    form: Form,
}

pub fn run(Args { tag, store, form }: Args) -> anyhow::Result<()> {
    let was = store.with(async |store| store.untag_movable(&tag).await)?;
    let was = Vec::from_iter(was);
    form.print_if_json(serde_json::json!({"tag": tag, "models": was}))?;
    Ok(was.iter().filter(|_| !form.json).try_for_each(output::line)?)
}
