use std::{thread, time::Instant};

use anyhow::Context;
use chainload_client::Speedometer;
use chainload_model::{Manifest, ModelRef};
use chainload_store::{
    Claimed, DEFAULT_CHUNK_BYTES, Guarded, Job, Naming, Selection, Store, StoreError, is_source, retrying,
};
use clap::builder::BoolishValueParser;

use super::{Form, StoreLocation};
use crate::{
    output,
    progress::Meter,
    units::{parse_size, size, time_left},
};

#[derive(clap::Args)]
pub struct Args {
    /// The checkpoint's folder, or its one file, inside the store; or hf://ORG/REPO@REVISION, or oci://REGISTRY/REPO@DIGEST; or, with --pack or --base and no --name, a published NAME@DIGEST
    path: String,
    #[command(flatten)]
    store: StoreLocation,
    #[command(flatten)]
    form: Form,
    /// The model's name, such as meta/llama-3.1-8b
    #[arg(long, env = "CHAINLOAD_NAME", required_unless_present_any = ["pack", "base"])]
    name: Option<String>,
    /// Take only files that match, such as '*.safetensors'; may be repeated
    #[arg(long, env = "CHAINLOAD_INCLUDE", value_name = "GLOBS", value_delimiter = ',')]
    include: Vec<String>,
    /// Leave out files that match, besides .cache and .git; may be repeated
    #[arg(long, env = "CHAINLOAD_EXCLUDE", value_name = "GLOBS", value_delimiter = ',')]
    exclude: Vec<String>,
    /// The unit that is checked and relayed; part of the version [default: 4MiB]
    #[arg(long, env = "CHAINLOAD_CHUNK_SIZE", value_name = "SIZE", value_parser = parse_chunk_size)]
    chunk_size: Option<u32>,
    // Saves copying a folder into the store by hand; there is no gain to measure. Off, since models are published
    // where they lie, with no second copy. Turn it on for files that are only local, such as a compile cache,
    // and for a source that production should not depend on. See journal/compile-caches.md, and journal/local-users.md for its risks.
    /// Copy PATH into the store first: a local folder or file, or a model at a hub or a registry, whose layers are unpacked
    #[arg(long, env = "CHAINLOAD_UPLOAD", value_parser = BoolishValueParser::new())]
    upload: bool,
    // Many jobs that start together download one copy. Off, since publishing again is how a URL follows its branch.
    // Turn it on wherever each server publishes before it loads, as `run` does. See journal/first-run.md.
    /// With --upload, if the URL has been published already, only print its version. Of several such commands at once, one copies and the others wait
    #[arg(long, requires = "upload", requires = "name")]
    once: bool,
    // Lets a part of a checkpoint be a version. Off, since a fleet would stage it and then fail to start. Turn it on if
    // the part is meant, or the check is wrong. See journal/whole-checkpoints.md.
    /// Publish even if a shard is missing or cut short, or a download is unfinished
    #[arg(long, env = "CHAINLOAD_ALLOW_INCOMPLETE", value_parser = BoolishValueParser::new())]
    allow_incomplete: bool,
    // Loads read a third less from storage in BF16, and a sixth less in FP8. Off, since the copy takes that much room
    // again and publishing reads everything twice. Turn it on where storage is slower than the links. See journal/packs.md.
    /// Also keep a compressed copy in the store, from which loads read up to a third less
    #[arg(long, env = "CHAINLOAD_PACK", value_parser = BoolishValueParser::new())]
    pack: bool,
    // A node that holds the base fetches about 1% of a training step. Off, since only the publisher knows the base, and it
    // reads both versions once more. Turn it on for each checkpoint of a run. See journal/differences.md.
    /// Also keep the delta from this version, which is all that a node with that one then fetches
    #[arg(long, env = "CHAINLOAD_BASE", value_name = "NAME@DIGEST|NAME:TAG")]
    base: Option<String>,
    // Allows packs and differences. Off, since a rule for the files' path does not cover them.
    // Turn it on once the rules cover .chainload/packs/ too, or if the model is no secret. See journal/packs.md.
    /// Confirm that whoever may read .chainload/packs/ may read this model; --pack and --base need this
    #[arg(long, env = "CHAINLOAD_PACKS_GUARDED", value_parser = BoolishValueParser::new())]
    packs_guarded: bool,
    // Lets other users, and a bucket, have the copy of a private model. Off, since the source's rules do not cover that copy.
    // Turn it on once the store's rules guard chainload-uploads/. See journal/bugs/B2a-upload-of-a-private-source-is-public.md.
    /// Confirm that whoever may read chainload-uploads/ may read this model; otherwise a copy from a private source is yours alone, and a bucket refuses all that is private
    #[arg(long, env = "CHAINLOAD_UPLOADS_GUARDED", value_parser = BoolishValueParser::new())]
    uploads_guarded: bool,
    // Lets all the store's readers load a private model's manifest. Off, since that shows its file names and headers.
    // Turn it on once the store's rules guard .chainload/, or if those are no secret. See journal/stamps-and-private-manifests.md.
    /// Confirm that whoever may read .chainload/ may see this model's file names, hashes and headers; otherwise those are as private as its files, and a bucket refuses those of a model that needs credentials. A bucket remembers this for all files that lie in it
    #[arg(long, env = "CHAINLOAD_MANIFESTS_GUARDED", value_parser = BoolishValueParser::new())]
    manifests_guarded: bool,
}

impl Args {
    fn with_store<T>(&self, work: impl AsyncFnOnce(Store) -> Result<T, StoreError>) -> anyhow::Result<T> {
        let guarded = Guarded {
            manifests: self.manifests_guarded,
            packs: self.packs_guarded,
            uploads: self.uploads_guarded,
        };
        self.store.with(async |store| {
            work(store.with_incomplete_allowed(self.allow_incomplete).with_guarded(guarded)).await
        })
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.pack || args.base.is_some() {
        args.with_store(async |store| store.check_can_keep_packs())?;
    }
    let base = args.base.as_deref().map(|base| find_base(&args.store, base)).transpose()?;
    let (model, job) = match (&args.name, args.path.parse()) {
        (Some(name), _) if args.once => publish_once(&args, name)?,
        (Some(name), _) => publish_by_commit(&args, name)?,
        (None, Ok(short)) if args.pack || base.is_some() => (args.store.lengthen(&short)?, Job::of(0)),
        (None, _) => {
            let advice = "give --name to publish files, or NAME@DIGEST to give a published version a compressed copy or a delta";
            return Err(StoreError::Invalid(advice.into()).into());
        }
    };
    let compared = base.map_or(Ok(()), |base| keep_difference(&args, &model, &base, &job));
    let packed = if args.pack { pack(&args, &model, &job) } else { Ok(()) };
    let is_spoilt = matches!(
        packed.as_ref().map_err(anyhow::Error::downcast_ref),
        Err(Some(StoreError::Changed(_) | StoreError::Shrunk(_) | StoreError::Missing(_)))
    );
    let state = if args.name.is_some() { "is published, but was" } else { "was" };
    let outcome = compared
        .with_context(|| format!("{model} is published, but its delta was not kept"))
        .and(packed.with_context(|| format!("{model} {state} not compressed")));
    // A version loads without those two, so a script may go on with it, unless it is the version that failed them.
    let stands = || !is_spoilt && args.with_store(async |store| store.restore(&model).await).is_ok();
    if outcome.is_ok() || args.name.is_some() && stands() {
        args.form.print(serde_json::json!({"model": model}), &model)?;
    }
    outcome
}

fn publish_once(args: &Args, name: &str) -> anyhow::Result<(ModelRef, Job)> {
    if !is_source(&args.path) {
        return Err(StoreError::Invalid("--once needs an hf:// or oci:// URL".into()).into());
    }
    let mut meter = Meter::new(name);
    let on_wait = move || meter.show(0, 0, "waiting for another process's download");
    let claim = match args.with_store(async |store| store.claim_url(&args.path, name, on_wait).await)? {
        Claimed::Published(model) => return Ok((model, Job::of(0))),
        Claimed::Ours(claim) => claim,
    };
    let (outcome, was_overtaken) = thread::scope(|scope| {
        let (working, done) = tokio::sync::oneshot::channel::<()>();
        let keeper = scope.spawn(|| args.with_store(async |store| Ok(claim.keep_during(&store, done).await)));
        let outcome = publish_by_commit(args, name);
        drop(working);
        (outcome, matches!(keeper.join(), Ok(Ok(true))))
    });
    // Whoever has taken over has cleared our copy away.
    let is_published =
        || matches!(args.with_store(async |it| it.published_from(&args.path).await), Ok(Some(_)));
    if outcome.is_err() && (was_overtaken || is_published()) { publish_once(args, name) } else { outcome }
}

/// A copy from the hub is published under its commit first, so that the store can say which one its branch was at.
fn publish_by_commit(args: &Args, name: &str) -> anyhow::Result<(ModelRef, Job)> {
    let url = &args.path;
    if !(args.upload && is_source(url)) {
        return publish(args, name, None);
    }
    let naming = args.with_store(async |store| store.begin_naming(url, args.once).await)?;
    let commit = match url.starts_with("hf://") {
        true => args.with_store(async |store| store.url_of_commit(url).await)?,
        false => naming.url().to_owned(),
    };
    if commit == naming.url() {
        return publish(args, name, Some(&naming));
    }
    let earlier = args.once.then(|| args.with_store(async |store| store.published_from(&commit).await));
    // Another name may have chosen other files, and keeps the commit's URL if so.
    let (model, job) = match earlier.transpose()?.flatten().filter(|it| it.name == name) {
        Some(model) => (model, Job::of(0)),
        None => publish(args, name, Some(&Naming::incidental(&commit)?))?,
    };
    let model =
        args.with_store(async |store| job.run(store.name_by_branch(&naming, &commit, &model)).await)?;
    Ok((model, job))
}

/// The steps that follow are part of its job, even before they know their own size.
fn publish(args: &Args, name: &str, to_copy: Option<&Naming>) -> anyhow::Result<(ModelRef, Job)> {
    let path = args.path.as_str();
    let selection = Selection::new(&args.include, &args.exclude)?;
    let chunk_bytes = args.chunk_size.unwrap_or(DEFAULT_CHUNK_BYTES);
    let upload = async |store: Store| {
        let Some(naming) = to_copy else {
            return store.upload(path.as_ref(), name, &selection, chunk_bytes).await;
        };
        let mut meter = Meter::new(name);
        let progress = paced(&mut meter, "copying");
        let upload = store.download(naming, name, &selection, chunk_bytes, progress).await;
        upload.inspect(|_| meter.finish("copied"))
    };
    let upload = args.upload.then(|| args.with_store(upload)).transpose()?;
    let mut meter = Meter::new(name);
    let mut bytes = 0;
    let (mut show, size) = (paced(&mut meter, "hashing"), &mut bytes);
    let progress = move |done, total| {
        *size = total;
        show(done, total);
    };
    let model = args.with_store(async |store| match &upload {
        Some(upload) => store.publish_upload(upload, name, &selection, progress).await,
        None => store.publish(path, name, &selection, chunk_bytes, progress).await,
    })?;
    meter.finish("published");
    for pattern in selection.unused_excludes() {
        output::note(format_args!(
            "warning: --exclude '{pattern}' left out no file; check that it is spelled right"
        ));
    }
    for (name, can_be_taken) in selection.left_out() {
        let advice = if can_be_taken {
            "an --include that names it would take it"
        } else {
            "no version can have that name"
        };
        output::note(format_args!("left out {name}; {advice}"));
    }
    if let empty @ [_, ..] = &selection.empty_folders()[..] {
        output::note(format_args!(
            "warning: left out {}, since a version has no empty folders; if an engine needs one, put a file in it",
            super::status::some_of(empty)
        ));
    }
    Ok((model, Job::of(bytes)))
}

/// Due before the hashing, so that a wrong base fails at once.
fn find_base(store: &StoreLocation, text: &str) -> anyhow::Result<ModelRef> {
    let find = || {
        let base = match text.parse() {
            Ok(short) => store.lengthen(&short)?,
            Err(_) => store.with(async |store| store.resolve_movable(text).await)?,
        };
        store.with(async |store| retrying(|| store.record(&base)).await).map(|_| base)
    };
    find().context("cannot use --base")
}

fn keep_difference(args: &Args, model: &ModelRef, base: &ModelRef, job: &Job) -> anyhow::Result<()> {
    let mut meter = Meter::new(&model.name);
    let (fetched, total) = args.with_store(async |store| {
        job.run(store.keep_difference(model, base, paced(&mut meter, "comparing"))).await
    })?;
    meter.finish("compared");
    if fetched < total {
        output::note(format_args!(
            "a node that holds {} fetches {} of {}",
            base.short(),
            size(fetched),
            size(total)
        ));
    } else {
        output::note(format_args!("it is too unlike {} for a delta to help", base.short()));
    }
    Ok(())
}

fn pack(args: &Args, model: &ModelRef, job: &Job) -> anyhow::Result<()> {
    let mut meter = Meter::new(&model.name);
    let (packed, raw) =
        args.with_store(async |store| job.run(store.pack(model, paced(&mut meter, "compressing"))).await)?;
    meter.finish("compressed");
    if packed < raw {
        output::note(format_args!(
            "with its compressed copy, a load reads {} instead of {}",
            size(packed),
            size(raw)
        ));
    } else {
        output::note("nothing in it shrinks, so no compressed copy was kept");
    }
    Ok(())
}

fn paced(meter: &mut Meter, doing: &str) -> impl FnMut(u64, u64) {
    let mut speed = Speedometer::default();
    move |done, total| {
        speed.record(done, Instant::now());
        let detail = match speed.bytes_per_second(Instant::now()) {
            0 => doing.into(),
            rate => format!(
                "{doing} at {}/s, {}",
                size(rate),
                time_left(total.saturating_sub(done).div_ceil(rate))
            ),
        };
        meter.show(done, total, &detail);
    }
}

fn parse_chunk_size(text: &str) -> Result<u32, &'static str> {
    let bytes = u32::try_from(parse_size(text)?).ok();
    bytes.filter(|bytes| (1..=Manifest::MAX_CHUNK_BYTES).contains(bytes)).ok_or("a chunk is 1 byte to 256MiB")
}
