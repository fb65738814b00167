//! `run` takes the leases, starts the command, and stays as its [`supervisor`], which ends the command if its files
//! never come, or prove spoilt.

mod compile_cache;
mod early;
pub mod first_use;
mod held;
mod hub_hook;
mod hub_links;
mod messages;
mod node;
mod on_change;
mod readiness;
mod release_when_ready;
mod second_look;
pub mod supervisor;
mod vllm;
mod words;

use std::{
    ffi::OsString,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use chainload_client::{
    AnyRef, Arriving, Error, HubCommit, Lease, LoadOptions, Progress, Refusal, RefusalKind, Selection, Tier,
};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};

use self::{
    compile_cache::CompileCaches,
    held::{Held, Leases, Release},
    hub_hook::Snapshot,
    hub_links::Links,
    messages::{detail, explain},
    node::Node,
    on_change::OnChange,
    readiness::Readiness,
    supervisor::inherited::hand_down,
    words::{Labelled, is_json_that_would_break, substitute},
};
use super::note_choice;
use crate::{output, progress::Meter, signals, units};

/// How far beyond `--timeout` the last look at the leased versions may go, if a compile cache took all the time.
const OVERTIME: Duration = Duration::from_secs(4);
/// That look has this long at least.
const LEAST_FOR_A_LOOK: Duration = Duration::from_secs(2);
/// A log whose reader has stalled must hold up neither the command nor our exit.
const FOR_A_NOTE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The version, of whose digest 12 digits will do; or NAME:TAG, hf://ORG/REPO@REVISION or a published oci:// URL, which is looked up once
    #[arg(value_name = "NAME@DIGEST")]
    model: AnyRef,
    #[command(flatten)]
    node: node::Flags,
    // Hides the transfer behind the engine's start: vLLM's first token came after 50 to 52 s instead of 79 to 84.
    // Off, since a command is then started, and must be ended, if the load fails. Turn it on for any engine that takes
    // seconds to boot. See journal/early-start.md and journal/gate.md.
    /// Start the command before the weights have arrived; opening a late file waits. With no gate, or
    /// without io_uring, it waits for the whole model instead
    #[arg(long, env = "CHAINLOAD_EARLY", value_parser = BoolishValueParser::new())]
    early: bool,
    /// Load only the files that match, as in 'stage-2/*'; may be repeated. It needs a digest, not a tag
    #[arg(long, env = "CHAINLOAD_ONLY", value_name = "GLOB", value_delimiter = ',')]
    only: Vec<String>,
    /// Load another version too, such as a draft model; its directory replaces {LABEL}
    #[arg(long, env = "CHAINLOAD_WITH", value_name = "LABEL=NAME@DIGEST", value_delimiter = ',')]
    with: Vec<Labelled>,
    /// The slowest memory tier that will do
    #[arg(long, env = "CHAINLOAD_TIER", default_value = "ram")]
    #[arg(value_parser = PossibleValuesParser::new(["accel", "ram"]).try_map(|tier| tier.parse::<Tier>()))]
    tier: Tier,
    // Lets a scheduler try another node at once; that gain was not measured. Off, since room usually comes when the
    // last server exits. Turn it on if something acts on code 75. See journal/tiers-and-leases.md for the queue.
    /// If the model does not fit now, exit with 75 instead of queueing
    #[arg(long, env = "CHAINLOAD_NO_WAIT", value_parser = BoolishValueParser::new())]
    no_wait: bool,
    /// Exit with 124 if the model is not ready in this time, such as 90 or 5m
    #[arg(long, env = "CHAINLOAD_TIMEOUT", value_name = "TIME", value_parser = units::parse_duration)]
    timeout: Option<Duration>,
    // Shows whether a slow start was the engine's doing; there is no speed to measure. Off, since only the operator
    // knows where the engine answers. Give it to every server. See journal/large-fleets.md.
    /// Ask this URL of the command's until it answers with success, and record that time for `chainload history`
    #[arg(long, env = "CHAINLOAD_READY_URL", value_name = "URL", value_parser = readiness::parse_url)]
    ready_url: Option<reqwest::Url>,
    // The node can then evict a model that its engine has copied, which frees as much memory as the model has. Off, since
    // a restart is then cold if it has. Turn it on where memory is short. See journal/first-run.md.
    /// End the lease once --ready-url has answered, and the command has no file of the model open or mapped
    #[arg(long, env = "CHAINLOAD_RELEASE_WHEN_READY", value_parser = BoolishValueParser::new())]
    release_when_ready: bool,
    // A new version costs a reload and no restart, with any engine. Off, since whoever may move the tag then changes a
    // live server. Turn it on if the engine can load another directory. See journal/first-run.md.
    /// When NAME:TAG moves, load the new version and run this shell command, with its directory in place of {}. The old lease ends once that succeeds
    #[arg(long, env = "CHAINLOAD_ON_CHANGE", value_name = "COMMAND")]
    on_change: Option<OsString>,
    #[command(flatten)]
    compile_cache: compile_cache::Flags,
    #[command(flatten)]
    vllm: vllm::Flags,
    /// The model's directory replaces {}, and is in $CHAINLOAD_MODEL_DIR; {{}} is a plain {}
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl Args {
    fn objection(&self) -> Option<&'static str> {
        let followers = usize::from(self.vllm.follow) + usize::from(self.on_change.is_some());
        if followers + usize::from(self.release_when_ready) > 1 {
            Some("give only one of --follow, --on-change and --release-when-ready")
        } else if self.release_when_ready && self.ready_url.is_none() {
            Some("--release-when-ready needs --ready-url")
        } else if self.on_change.as_ref()?.to_string_lossy().trim().is_empty() {
            Some("the command of --on-change is empty")
        } else if vllm::tag(&self.model).is_none() {
            Some("--on-change needs the model as NAME:TAG")
        } else if self.vllm.poll_interval < vllm::LEAST_POLL_INTERVAL {
            Some("--poll-interval must be at least 100ms")
        } else {
            (!Path::new(on_change::SHELL).exists()).then_some("--on-change needs /bin/sh")
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    output::drop_notes_after(FOR_A_NOTE);
    let time_left = || args.timeout.map(|timeout| timeout.saturating_sub(began.elapsed()));
    if let Some(word) = args.command.iter().find(|word| is_json_that_would_break(word)) {
        let cause = format!(
            "the model's directory would replace the {{}} in {word:?}; write {{{{}}}} for an empty object"
        );
        return Err(Error::Refused(Refusal::new(RefusalKind::BadRequest, cause)).into());
    }
    if let Some(cause) = args.objection() {
        return Err(Error::Refused(Refusal::new(RefusalKind::BadRequest, cause)).into());
    }
    let versions = [vec![Labelled { label: String::new(), model: args.model }], args.with].concat();
    if let Some(at) =
        (1..versions.len()).find(|&at| versions[..at].iter().any(|it| it.label == versions[at].label))
    {
        let cause = format!("--with gives the label {} twice", versions[at].label);
        return Err(Error::Refused(Refusal::new(RefusalKind::BadRequest, cause)).into());
    }
    if let Some(cause) = args.vllm.objection(&versions[0].model, &args.command, !args.only.is_empty()) {
        return Err(Error::Refused(Refusal::new(RefusalKind::BadRequest, cause)).into());
    }
    let part = part_of(&versions[0].model, args.only)?;
    let label = versions[0].model.short();
    let mut meter = Meter::new(&label);
    let mut node = Node::find(args.node, &versions[0].model, time_left, &mut meter)?;
    let client = node.client.clone();
    let mut found: Vec<(_, _)> = Vec::new();
    for Labelled { model, .. } in &versions {
        // A name that is given twice is looked up once, since it may move meanwhile.
        found.push(match versions.iter().zip(&found).find(|it| it.0.model == *model) {
            Some((_, earlier)) => Clone::clone(earlier),
            None => node.resolve(model, time_left, &mut meter).inspect(|it| note_choice(model, &it.0))?,
        });
    }
    let (models, commits): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    let split = args.vllm.part(&client, &models[0], time_left()).map_err(|error| explain(error, &label))?;
    let options = LoadOptions {
        tier: Some(args.tier),
        no_wait: args.no_wait,
        timeout: time_left(),
        has_lease: false,
        early: args.early,
        part: part.or(split),
    };
    let mut caches = CompileCaches::new(args.compile_cache, client.clone());
    let mut leases = loop {
        let on_progress = |progress: &Progress| {
            meter.show(progress.held_bytes, progress.total_bytes, &detail(progress));
            caches.follow_model(progress.stage);
            node.follow(progress);
        };
        let options = LoadOptions { timeout: time_left(), ..options.clone() };
        let copied = versions.iter().zip(&commits).zip(&models).map(|((version, commit), model)| {
            let found = first_use::hub_name(&version.model).zip(commit.as_ref());
            (model, found.map(|((repo, _), commit)| format!("hf://{repo}@{}", commit.id)))
        });
        match client.load_for_any_program(&models[0], &models[1..], &options, on_progress, early::say_why_not)
        {
            Ok(leases) => break leases,
            Err(error) => node.mend(error, copied, time_left, &label)?,
        }
    };
    for (version, lease) in versions.iter().zip(&leases).skip(options.part.is_some().into()) {
        first_use::check_choice(&version.model, lease)?;
    }
    meter.finish(if args.early { "ready to start" } else { "ready" });
    models.iter().zip(&leases).filter(|it| it.1.is_retired()).for_each(|it| super::warn_of_retirement(it.0));
    if caches.wait(time_left()) {
        let left = |timeout: Duration| timeout.saturating_add(OVERTIME).saturating_sub(began.elapsed());
        let timeout = args.timeout.map(|timeout| left(timeout).max(LEAST_FOR_A_LOOK));
        let options = LoadOptions { no_wait: false, has_lease: true, timeout, ..options.clone() };
        leases =
            second_look::take(&client, &models, &options, leases).map_err(|error| explain(error, &label))?;
    }

    let held = || versions.iter().zip(&leases);
    let directories: Vec<_> = held().map(|(version, lease)| (&*version.label, lease.path())).collect();
    let program = words::program_of(args.command.iter().map(|it| it.as_encoded_bytes()));
    let words: Vec<_> = args.command.iter().map(|word| substitute(program, word, &directories)).collect();
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).envs(held().map(|(version, lease)| (version.variable(), lease.path())));
    command.envs(caches.variable());
    // They chose among the hub's files, and would trim a checkpoint that the command publishes.
    if versions.iter().any(|it| first_use::hub_name(&it.model).is_some()) {
        command.env_remove("CHAINLOAD_INCLUDE").env_remove("CHAINLOAD_EXCLUDE");
    }
    let links = load_by_name(&mut command, &versions, &commits, &leases);
    signals::pass_on_sigpipe(&mut command);
    let release = args.vllm.follow.then(|| Release::listen(&leases[0])).transpose()?;
    release.iter().try_for_each(|it| hand_down(&it.shelf))?;
    let (asked, first) = (&versions[0].model, client.arriving(&models[0], &leases[0]));
    let launch =
        vllm::Launch { asked, first, others: &models[1..], options: &options, release: release.as_ref() };
    args.vllm.apply(&mut command, launch);
    // A lease that is to end before the command does must have no copies that we cannot take back.
    // One that is only to become weak may, since its copies share its lock.
    let ending = (release.is_some() || args.on_change.is_some()).into();
    leases.iter().skip(ending).try_for_each(hand_down)?;
    let mut awaited = Vec::new();
    if args.early {
        let arriving: Vec<_> =
            models.iter().zip(&leases).map(|(model, lease)| client.arriving(model, lease)).collect();
        early::announce(&mut command, &arriving)?;
        if !arriving.iter().all(Arriving::is_whole) {
            awaited = arriving;
        }
    }
    let arriving = Vec::from_iter(
        models.iter().zip(&leases).take(awaited.len()).map(|(model, lease)| client.arriving(model, lease)),
    );
    let minder = node.into_minder(args.on_change.is_some() || args.vllm.asks_its_agent_later())?;
    let leases = Leases::new(leases)?;
    if args.on_change.is_some() {
        hand_down(leases.shelf(ending)?)?;
    }
    let readiness =
        args.ready_url.map(|url| Readiness { url, agent: client.clone(), model: models[0].clone() });
    let to_release = args.release_when_ready.then(|| (leases.clone(), client.clone(), models.clone()));
    let on_change = args.on_change.map(|command| OnChange {
        agent: client,
        tag: versions[0].model.clone(),
        command,
        tier: args.tier,
        poll_interval: args.vllm.poll_interval,
        leases: leases.clone(),
        serving: on_change::Version::new(&models[0], &leases.all()[0]),
        tried: None,
    });
    let beside = (readiness.is_some() || on_change.is_some()).then_some(move |command| {
        let is_ready = readiness.is_none_or(|it| it.wait().is_ok());
        // If the weights never come, the supervisor stops the command.
        let has_weights = || arriving.iter().all(|it| it.wait(None, |_| {}).is_ok());
        if let Some((leases, agent, models)) = to_release.filter(|_| is_ready && has_weights()) {
            release_when_ready::release(&leases, &command, &agent, &models);
        }
        on_change.filter(|_| has_weights()).map_or((), |it| it.follow())
    });
    Err(supervisor::supervise(
        command,
        words.len(),
        Held { leases, release, minder, links },
        awaited,
        time_left(),
        beside,
    ))
}

/// The command can do without, so trouble is only a warning.
fn load_by_name(
    command: &mut Command,
    versions: &[Labelled],
    commits: &[Option<HubCommit>],
    leases: &[Lease],
) -> Option<Links> {
    let warn = |cause: &dyn std::fmt::Display| {
        output::note(format_args!(
            "warning: code that loads the model by its name will download it again: {cause}"
        ));
    };
    let mut snapshots = Vec::new();
    for ((version, commit), lease) in versions.iter().zip(commits).zip(leases) {
        match (first_use::hub_name(&version.model), commit) {
            (Some((repo, revision)), Some(commit)) => {
                snapshots.push(Snapshot { repo, revision, commit, lease })
            }
            (Some((repo, _)), None) => warn(&format!("the agent cannot tell which commit of {repo} this is")),
            (None, _) => {}
        }
    }
    snapshots.first()?;
    let links = hub_hook::apply(command, &snapshots);
    links.inspect_err(|error| warn(&format!("cannot write the hook for the hub's client: {error:#}"))).ok()
}

/// What `--only` asks for. A tag could move between one server's load and the next, and leave a replica with a mix.
pub(super) fn part_of(model: &AnyRef, only: Vec<String>) -> Result<Option<Selection>, Error> {
    let Some(part) = Selection::files(only) else { return Ok(None) };
    if let AnyRef::Movable(tag) = model {
        let way =
            first_use::hub_name(model).map_or(format!("resolve {tag}"), |_| format!("run {tag} -- true"));
        let cause = format!(
            "--only needs NAME@DIGEST, so that all the parts are of one version; `chainload {way}` prints it"
        );
        return Err(Refusal::new(RefusalKind::BadRequest, cause).into());
    }
    part.check().map_err(|cause| Refusal::new(RefusalKind::BadRequest, cause))?;
    Ok(Some(part))
}
