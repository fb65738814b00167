mod uses;

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, anyhow, ensure};
use chainload_client::ShortRef;
use chainload_store::{Fate, Policy, Reason, Verdict};
use clap::builder::BoolishValueParser;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use self::uses::Asker;
use super::{Share, Socket, StoreLocation};
use crate::{
    output,
    units::{date, size},
};

#[derive(clap::Args)]
pub struct Args {
    /// Only this model's versions
    name: Option<String>,
    /// How many of each model's newest versions to keep
    #[arg(long, env = "CHAINLOAD_KEEP", value_name = "N", default_value_t = 3)]
    keep: usize,
    /// How long a version must have been retired before it is freed
    #[arg(long, env = "CHAINLOAD_GRACE", value_name = "DURATION", default_value = "7d", value_parser = parse_grace)]
    grace: Duration,
    // Frees nearly all of an upload's bytes. Off, since they may be the only copy. Turn it on where uploads are made only
    // to be served. See journal/gc.md.
    /// Also free uploaded versions, with their files. Files that were published in place are never deleted
    #[arg(long, env = "CHAINLOAD_DELETE_FILES", value_parser = BoolishValueParser::new())]
    delete_files: bool,
    // Lets it run where there is no agent. Off, since a version that servers use by its digest would be freed. Turn it on
    // where every version in use has a tag. See journal/gc.md.
    /// Do not ask the fleet what it uses
    #[arg(long, env = "CHAINLOAD_WITHOUT_FLEET", value_parser = BoolishValueParser::new())]
    without_fleet: bool,
    // Lets it run beside an agent with no registry. Off, since such an agent cannot know what other servers use. Turn it on
    // where one server has the store to itself. See journal/gc-vanished-nodes.md.
    /// Confirm that the agent here, which has no registry, is the only one that uses the store
    #[arg(long, env = "CHAINLOAD_SINGLE_AGENT", value_parser = BoolishValueParser::new())]
    single_agent: bool,
    /// Only undo this version's retirement
    #[arg(long, env = "CHAINLOAD_RESTORE", value_name = "NAME@DIGEST", conflicts_with = "name")]
    restore: Option<ShortRef>,
    /// Say what would be done, and change nothing
    #[arg(long, env = "CHAINLOAD_DRY_RUN", value_parser = BoolishValueParser::new())]
    dry_run: bool,
    #[command(flatten)]
    store: StoreLocation,
    #[command(flatten)]
    socket: Socket,
    #[command(flatten)]
    share: Share,
    /// Print JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(model) = &args.restore {
        ensure!(!args.dry_run, "--restore has no dry run");
        let model = args.store.lengthen(model)?;
        args.store.with(async |store| store.restore(&model).await)?;
        return Ok(if args.json {
            output::json(&serde_json::json!({"model": model}))
        } else {
            output::line(model)
        }?);
    }
    let policy = Policy {
        name: args.name.clone(),
        keep_newest: args.keep,
        in_use: BTreeSet::new(),
        grace: Some(args.grace),
        is_too_soon: false,
        deletes_files: args.delete_files,
        is_partial: false,
        heeds_objections: !args.without_fleet,
    };
    let mut is_known = Ok(());
    let mut is_reached = Ok(());
    let mut asker = Asker::default();
    let mut ask_fleet = |plan: &[Verdict], policy: &mut Policy| {
        // One doubt lasts for the run.
        if args.without_fleet || policy.grace.is_none() {
            return;
        }
        match asker.ask(&args.socket.client(), plan, args.grace) {
            Ok(uses) => {
                is_known = uses.ensure_whole(args.share);
                if uses.is_alone && !args.single_agent {
                    is_known = Err(anyhow!(
                        "this agent has no registry, so it cannot know what other servers use; \
                         give the agents a registry, or give --single-agent if there is no other"
                    ));
                }
                let is_upload = |it: &Verdict| it.fate == Fate::Free && it.version.record.has_upload();
                if uses.is_partial() && is_known.is_ok() && !policy.is_partial && plan.iter().any(is_upload) {
                    output::note("no upload is freed until every node answers");
                }
                policy.is_partial |= uses.is_partial();
                policy.in_use.extend(uses.versions);
                let is_due = |it: &Verdict| it.fate == Fate::Free;
                if uses.is_too_soon && !policy.is_too_soon && plan.iter().any(is_due) {
                    let keeper = if uses.is_alone { "agent" } else { "registry" };
                    output::note(format_args!(
                        "nothing is freed yet: the {keeper} has had every use for less than the grace"
                    ));
                }
                policy.is_too_soon |= uses.is_too_soon;
            }
            Err(error) => is_reached = Err(error),
        }
        policy.grace = policy.grace.filter(|_| is_known.is_ok() && is_reached.is_ok());
    };
    let verdicts = args.store.with(async |store| match args.dry_run {
        true => store.plan_gc_asking(&policy, &mut ask_fleet).await,
        false => store.gc_asking(&policy, &mut ask_fleet).await,
    })?;
    let has_changed = verdicts.iter().any(|it| matches!(it.fate, Fate::Retire | Fate::Free));
    if let Some(name) = &policy.name {
        ensure!(
            !verdicts.is_empty(),
            "{name} has no version in this store; `chainload versions` lists what has"
        );
    }
    if args.json {
        output::json(&verdicts)?;
    } else {
        let rows = verdicts.iter().map(|it| row(it, &args));
        output::line(output::table("VERSION\tSIZE\tPUBLISHED\tFOLDER\tFATE", rows))?;
        let unneeded = verdicts.iter().flat_map(|it| it.unneeded.folders.iter().chain(&it.unneeded.files));
        let paths = BTreeSet::from_iter(unneeded);
        if !paths.is_empty() {
            let need = if args.dry_run { "would need" } else { "needs" };
            output::line(format_args!(
                "\nNo version {need} these paths. They were published in place, so gc leaves them:"
            ))?;
            paths.into_iter().try_for_each(output::line)?;
        }
    }
    if !args.dry_run && !has_lost_its_reader() {
        args.store.with(async |store| store.end_gc(&verdicts).await)?;
    }
    is_reached
        .context("cannot ask the fleet what it uses; run this beside an agent, or give --without-fleet")?;
    let failures = verdicts.iter().filter(|it| it.error.is_some()).count();
    ensure!(failures == 0, "{failures} version(s) failed, as shown above; the next run tries again");
    is_known.context(if has_changed {
        "nothing more was freed or retired"
    } else {
        "nothing was freed or retired"
    })
}

/// Paths that were printed to a closed pipe have not been listed.
fn has_lost_its_reader() -> bool {
    poll(&mut [PollFd::new(&std::io::stdout(), PollFlags::empty())], Some(&Timespec::default())) != Ok(0)
}

/// Elsewhere a bare number is seconds. Here whoever gives one means days.
fn parse_grace(text: &str) -> Result<Duration, &'static str> {
    humantime::parse_duration(text).map_err(|_| "give a duration with its unit, such as 7d or 12h")
}

fn row(
    Verdict { version, urls, fate, freed_bytes, error, hold, .. }: &Verdict,
    &Args { grace, dry_run: is_dry, delete_files, .. }: &Args,
) -> String {
    let (record, mood) = (&version.record, if is_dry { "would be " } else { "" });
    let why = |reason| match reason {
        Reason::Tagged => format!("tagged {}", version.tags.join(",")),
        Reason::Url => format!("published as {}", urls.join(",")),
        Reason::Doubt => "may be in use".into(),
        Reason::InUse => "in use".into(),
        Reason::Newest => "among the newest".into(),
    };
    let fate = match (*fate, error) {
        (_, Some(error)) => format!("failed: {error}"),
        (Fate::Keep(reason), _) => format!("kept: {}", why(reason)),
        (Fate::Restore(reason), _) => format!("{mood}restored: {}", why(reason)),
        (Fate::Wait, _) if let Some(hold) = hold => format!("retired: {hold}"),
        (Fate::Wait, _) if record.has_upload() && !delete_files => {
            "retired: only --delete-files frees an upload".into()
        }
        (Fate::Retire | Fate::Wait, _) => match record.retired_unix_seconds {
            Some(since) => format!("retired until {}", date(since.saturating_add(grace.as_secs()))),
            None => format!("{mood}retired"),
        },
        (Fate::Free, _) if is_dry => format!("{mood}freed"),
        (Fate::Free, _) => format!("freed {}", size(*freed_bytes)),
    };
    let folders = record.places().map(|it| if it.folder.is_empty() { "." } else { &it.folder });
    let mut named = BTreeSet::new();
    let folder = Vec::from_iter(folders.filter(|&it| named.insert(it))).join(",");
    let (model, published) = (version.model.short(), date(record.published_unix_seconds));
    format!("{model}\t{}\t{published}\t{folder}\t{fate}", size(record.bytes))
}
