use chainload_client::AnyRef;
use chainload_store::retrying;

use super::{Form, StoreLocation};

#[derive(clap::Args)]
pub struct Args {
    /// A tag, such as llama:prod, a short digest, such as llama@9f2c41d07a3b, or a published hf:// or oci:// URL
    #[arg(value_name = "NAME:TAG")]
    tag: String,
    #[command(flatten)]
    store: StoreLocation,
    #[command(flatten)]
    form: Form,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let model = match args.tag.parse() {
        Ok(AnyRef::Version(short)) => {
            let model = args.store.lengthen(&short)?;
            args.store.with(async |store| retrying(|| store.record(&model)).await).map(|_| model)?
        }
        Err(bad) if args.tag.contains('@') => return Err(bad.into()),
        _ => args.store.with(async |store| store.resolve_movable(&args.tag).await)?,
    };
    Ok(args.form.print(serde_json::json!({"model": model}), &model)?)
}
