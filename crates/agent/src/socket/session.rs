//! One client's conversation on the socket. When the client goes, so does whatever it asked for.

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_cache::Placement;
use chainload_client::{
    ModelRef, Progress, Refusal, RefusalKind, Selection, Tier,
    command::{Action, Outcome},
    protocol::{Envelope, Offer, PROTOCOL, Reply, Request},
    status::Server,
};
use futures::{SinkExt, StreamExt};
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::{
    net::{
        UnixStream,
        unix::{ReadHalf, UCred, WriteHalf},
    },
    time::{sleep, timeout},
};
use tokio_util::codec::{FramedRead, FramedWrite, LinesCodec, LinesCodecError};
use tracing::{info, warn};

use super::{
    clients::{Activity, Doing},
    fairness::{Lane, MAX_VERSIONS, Share},
    file_reply,
    lines::Lines,
};
use crate::{
    agent::Agent,
    loads::{Load, Offered, Reader, early},
    refusal,
    report::Detail,
};

/// No longer than `status` waits for the registry anyway.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A name in a question is sent to every node.
const MAX_NAME_BYTES: usize = 512;
/// A connection that says nothing, or reads nothing, gives up its place.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const BETWEEN_REPORTS: Duration = Duration::from_millis(250);
/// Inside the 120 s for which a client awaits a reply.
const LONG_COMMAND: Duration = Duration::from_secs(90);

type Requests<'a> = FramedRead<ReadHalf<'a>, Lines<'a>>;
type Replies<'a> = FramedWrite<WriteHalf<'a>, LinesCodec>;

struct Session<'a> {
    agent: &'a Agent,
    client: UCred,
    share: &'a Share,
    doing: Doing,
    requests: Requests<'a>,
    replies: Replies<'a>,
    /// Keeps the client in `status`.
    server: Option<Arc<Server>>,
}

pub async fn serve(
    agent: &Agent,
    mut stream: UnixStream,
    client: UCred,
    share: &Share,
    doing: Doing,
) -> anyhow::Result<()> {
    let (input, output) = stream.split();
    let requests = FramedRead::new(input, Lines::new(share));
    let mut session = Session {
        agent,
        client,
        share,
        doing,
        requests,
        replies: FramedWrite::new(output, LinesCodec::new()),
        server: None,
    };
    loop {
        let reply = match session.listen().await? {
            None => return Ok(()),
            Some(Err(refusal)) => return send(&mut session.replies, &Reply::Error(refusal)).await,
            Some(Ok(request)) => session.handle(request).await,
        };
        if let Some(reply) = reply.or_else(|error| error.downcast().map(Reply::Error).map(Some))? {
            send(&mut session.replies, &reply).await?;
        }
    }
}

impl Session<'_> {
    async fn listen(&mut self) -> anyhow::Result<Option<Result<Request, Refusal>>> {
        *self.doing.lock() = Activity::Silent(Instant::now());
        let request = timeout(IDLE_TIMEOUT, receive(&mut self.requests)).await?;
        *self.doing.lock() = match request {
            Some(Ok(Request::Load { .. } | Request::Wait { .. })) => Activity::AwaitingALoad,
            _ => Activity::AwaitingAnAnswer,
        };
        Ok(request)
    }

    /// A [`Refusal`] is for the client to hear. Any other error means that it has gone. `None` if it has had its answer.
    async fn handle(&mut self, request: Request) -> anyhow::Result<Option<Reply>> {
        let agent = self.agent;
        let is_for_a_reader = matches!(
            request,
            Request::Load { .. } | Request::Wait { .. } | Request::Describe { .. } | Request::Files { .. }
        );
        if !is_for_a_reader
            && !matches!(
                request,
                Request::List
                    | Request::CanSelect
                    | Request::Look { .. }
                    | Request::Resolve { .. }
                    | Request::ResolveTag { .. }
                    | Request::Attributes { .. }
                    | Request::Published { .. }
                    | Request::Serving(_)
                    | Request::Status { .. }
                    | Request::History { .. }
                    | Request::Uses { .. }
                    | Request::EngineStarting { .. }
                    | Request::EngineReady { .. }
            )
        {
            agent.access.require_admin(self.client).await?;
        }
        match request {
            Request::Load { model, tier, no_wait, has_lease, early, knows_gate, with, part } => {
                // 0.2.0's own clients take a gated version for whole, so they would hang if its load failed, and
                // miss files if the gate died. They name no release, but always spell out these fields.
                let may_be_old = !knows_gate && no_wait.is_some() && (with.is_some() || tier.is_some());
                let (with, no_wait) = (with.unwrap_or_default(), no_wait.unwrap_or_default());
                self.load((model, part), with, tier, no_wait, has_lease, early && !may_be_old).await?
            }
            Request::Wait { model, until, part } => {
                self.stand_aside(Lane::Waiting)?;
                self.await_searches(&[&model]).await?;
                let load = Arc::new(Load::follow(&agent.loader, model).of_part(part));
                self.attend(early::wait(&load, until), || load.progress()).await.context("it hung up")??;
            }
            Request::Describe { model, file } => {
                return self.describe(model, Some(&file)).await.map(|()| None);
            }
            Request::Files { model } => return self.describe(model, None).await.map(|()| None),
            Request::Read { .. } | Request::Open { .. } => {
                return Err(bad_request("`read` and `open` only follow `ready`").into());
            }
            Request::Leased => return Err(bad_request("`leased` only follows `ready`").into()),
            Request::List => {
                // First, or a disk that came back in between would be vouched for and not shown.
                let cannot_vouch = agent.loader.cache.manage().cannot_vouch();
                return Ok(Some(Reply::Versions { versions: agent.manager.list().await, cannot_vouch }));
            }
            Request::CanSelect => {}
            Request::Look { model } => {
                let sentinel = agent.loader.cache.sentinel();
                self.attend(sentinel.look_at(model.digest), Progress::default).await.context("it hung up")?;
            }
            Request::Resolve { model, for_reader } => {
                let (name, lookup) = (for_reader.then(|| model.name()), agent.resolver.resolve(&model));
                let model = agent.loader.metrics.watch_lookup(name, lookup).await?;
                return Ok(Some(Reply::Resolved { model, commit: None, commit_files: None }));
            }
            Request::ResolveTag { tag, patient, for_reader } => {
                let (name, lookup) = (for_reader.then_some(&*tag), agent.resolver.resolve_tag(&tag, patient));
                let model = agent.loader.metrics.watch_lookup(name, lookup).await?;
                let commit = if for_reader { agent.resolver.commit_of(&tag, &model).await } else { None };
                let (commit, commit_files) = commit.map_or((None, None), |it| (Some(it.id), it.files));
                return Ok(Some(Reply::Resolved { model, commit, commit_files }));
            }
            Request::Published { model } => agent.resolver.check_published(&model).await?,
            Request::Serving(server) => self.server = Some(agent.reporter.servers.enter(server)),
            Request::Attributes { model } => {
                return Ok(Some(Reply::Attributes(agent.resolver.attributes(&model).await?)));
            }
            Request::Doctor { model, link_speed } => {
                return Ok(Some(Reply::Diagnosis(agent.doctor.diagnose(model.as_ref(), link_speed).await)));
            }
            Request::Pin { model } => {
                let outcome = self.obey(agent.commander.orders.command(Action::Pin, &model)).await??;
                return Ok(Some(Reply::Done { until_reboot: outcome == Outcome::DoneUntilReboot }));
            }
            Request::Unpin { model } => {
                _ = self.obey(agent.commander.orders.command(Action::Unpin, &model)).await??
            }
            Request::Forget => self.obey(agent.manager.forget()).await??,
            Request::Evict { model, dry_run } => {
                let action = if dry_run { Action::EvictDryRun } else { Action::Evict };
                self.obey(agent.commander.orders.command(action, &model)).await??;
            }
            Request::CommandFleet { action, model, targets } => {
                return Ok(Some(Reply::Report(
                    self.obey(agent.commander.command(action, &model, &targets)).await??,
                )));
            }
            Request::Status { targets, with_versions } => {
                let detail = if with_versions { Detail::Versions } else { Detail::Loads };
                // Whoever has seen this node in touch may count on later orders to come after its loads.
                let settle = agent.commander.orders.marks.settle_within(SETTLE_TIMEOUT);
                let (status, ()) = tokio::join!(agent.surveyor.survey(&targets, &detail), settle);
                return Ok(Some(Reply::Status(status)));
            }
            Request::History { name: Some(name), .. } if name.len() > MAX_NAME_BYTES => {
                return Err(bad_request("no model has so long a name").into());
            }
            Request::History { targets, name, seconds } => {
                return Ok(Some(Reply::Status(
                    agent.surveyor.survey(&targets, &Detail::History(name, seconds)).await,
                )));
            }
            Request::Uses { versions, .. } if versions.len() > chainload_client::protocol::MAX_USES => {
                return Err(bad_request("ask about fewer versions at once").into());
            }
            Request::Uses { versions, except } => {
                return Ok(Some(Reply::Status(agent.surveyor.survey_uses(versions, &except).await)));
            }
            Request::EngineStarting { model } => agent.loader.recorder.note_engine_starting(model.digest),
            Request::EngineReady { model, seconds_ago } => {
                agent.loader.recorder.note_engine_ready(model.digest, seconds_ago)
            }
            Request::Prefetch { model, tier, targets, lifetime_seconds, only } => {
                let start =
                    agent.rollouts.start(model, only, tier, targets, lifetime_seconds, &agent.surveyor);
                return Ok(Some(Reply::Rollout(self.obey_at_length(start).await??)));
            }
            Request::Apply { models } => {
                return Ok(Some(Reply::Applied {
                    rollouts: self.obey_at_length(agent.rollouts.apply(models)).await??,
                }));
            }
            Request::CancelPrefetch { model } => self.obey(agent.rollouts.cancel(&model)).await??,
        }
        Ok(Some(Reply::Done { until_reboot: false }))
    }

    /// One file, or the list of them all.
    async fn describe(&mut self, model: ModelRef, file: Option<&str>) -> anyhow::Result<()> {
        let turn = self.share.start_searches(|| self.agent.loader.is_new(&model).into());
        report_on(turn, behind_own_loads, &mut self.replies).await.context("it hung up")?;
        let load = Load::follow(&self.agent.loader, model);
        let described = report_on(early::describe(&load, file), || load.progress(), &mut self.replies).await;
        drop(load);
        let (manifest, file) = described.context("it hung up")??;
        let write = async {
            // A report may be half sent.
            SinkExt::<String>::flush(&mut self.replies).await?;
            let Some(file) = file else {
                return file_reply::write_list(self.replies.get_mut(), &manifest).await;
            };
            file_reply::write(self.replies.get_mut(), manifest.files()[file].size, manifest.header(file))
                .await
        };
        timeout(IDLE_TIMEOUT, write).await?
    }

    /// Takes each step of a command only if its client is still there, or it could undo what was confirmed since.
    async fn obey<T>(&self, command: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut command = pin!(command);
        poll_fn(|context| {
            if has_hung_up(self.requests.get_ref().as_ref()) {
                info!(pid = self.client.pid(), "command withdrawn");
                return Poll::Ready(Err(anyhow::anyhow!("it withdrew its command")));
            }
            command.as_mut().poll(context).map(Ok)
        })
        .await
    }

    /// For a command that bounds its own waits, but not their sum. Its client is told that it still runs.
    async fn obey_at_length<T>(&mut self, command: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut command = pin!(command);
        loop {
            if let Ok(outcome) = timeout(LONG_COMMAND, self.obey(&mut command)).await {
                return outcome;
            }
            let progress = Progress { waiting_for: Some("storage".into()), ..Progress::default() };
            send(&mut self.replies, &Reply::Progress(progress)).await?;
        }
    }

    /// Reports on `work` until it ends. `None` if the client goes first, or only ceases to send.
    async fn attend<T>(
        &mut self,
        work: impl Future<Output = T>,
        progress: impl Fn() -> Progress,
    ) -> Option<T> {
        tokio::select! {
            biased;
            outcome = report_on(work, progress, &mut self.replies) => outcome,
            _ = self.requests.next() => None,
        }
    }

    /// For a request that may wait for long.
    fn stand_aside(&mut self, lane: Lane) -> anyhow::Result<Lane> {
        self.requests.decoder_mut().stand_aside(lane).context("too many long requests are waiting")?;
        Ok(lane)
    }

    async fn await_searches(&mut self, models: &[&ModelRef]) -> anyhow::Result<()> {
        let loader = &self.agent.loader;
        let turn = self.share.start_searches(|| models.iter().filter(|model| loader.is_new(model)).count());
        self.attend(turn, behind_own_loads).await.context("it hung up")
    }

    async fn load(
        &mut self,
        (model, part): (ModelRef, Option<Selection>),
        with: Vec<ModelRef>,
        tier: Option<Tier>,
        no_wait: bool,
        has_lease: bool,
        early: bool,
    ) -> anyhow::Result<()> {
        if with.len() >= MAX_VERSIONS {
            return Err(bad_request(format_args!("a load takes at most {MAX_VERSIONS} versions")).into());
        }
        if part.is_some() && with.iter().any(|other| other.digest == model.digest) {
            return Err(bad_request("one load cannot take a version both whole and in part").into());
        }
        // Nothing would make a reader wait for a range.
        let early = early && part.as_ref().is_none_or(|part| part.ranges.is_empty());
        let placement = match tier {
            Some(Tier::Accel) => Placement::Only(Tier::Accel),
            Some(Tier::Ram) | None => Placement::Memory,
            Some(Tier::Disk) => return Err(bad_request("readers are served only from memory").into()),
        };
        let (agent, asked, name) = (self.agent, Instant::now(), model.short());
        let marks = &agent.commander.orders.marks;
        let ticket = (!has_lease).then(|| marks.draw());
        let needs_a_lane = !with.is_empty() || self.requests.decoder().has_been_long();
        let is_cached = needs_a_lane && agent.loader.has_in_memory(&model, part.as_ref(), &with).await;
        let cold = if no_wait { Lane::Hurried } else { Lane::Waiting };
        let lane = if is_cached { Lane::Prompt } else { self.stand_aside(cold)? };
        let _drawn =
            self.attend(self.share.draw(lane, with.len()), behind_own_loads).await.context("it hung up")?;
        self.await_searches(&Vec::from_iter(with.iter().chain([&model]))).await?;
        let pid = visible_pid(self.client);
        let versions = Vec::from_iter([&model].into_iter().chain(&with).map(|it| it.digest));
        let missed_pins = agent.commander.orders.await_missed_pins(&versions);
        self.attend(missed_pins, || awaiting("the pins that this node has missed"))
            .await
            .context("it hung up")?;
        let reader = Reader::begin(&agent.loader, model.clone(), part.clone(), with, pid, has_lease);
        let outcome = self
            .attend(reader.serve(placement, no_wait, early.then_some(&agent.early_loads)), || {
                let mut progress = reader.progress();
                let waits =
                    early.then(|| reader.awaited_file()).flatten().into_iter().chain(progress.waiting_for);
                progress.waiting_for = waits.reduce(|file, cause| format!("{file}, and for {cause}"));
                progress
            })
            .await;
        drop(reader);
        let seconds = asked.elapsed().as_secs_f64();
        let offered = match outcome {
            Some(Ok(ready)) => ready,
            Some(Err(refusal)) => {
                warn!(model = %name, kind = ?refusal.kind, seconds, cause = %refusal, "load refused");
                agent.loader.metrics.refused();
                return Err(refusal.into());
            }
            None => {
                info!(model = %name, seconds, "load withdrawn");
                agent.loader.metrics.withdrawn();
                anyhow::bail!("it withdrew its load");
            }
        };
        agent.loader.metrics.served(seconds);
        ticket.into_iter().for_each(|ticket| versions.iter().for_each(|&it| marks.note_load(it, ticket)));
        let (mut with, retired) = (Vec::from_iter(offered.iter().map(Offered::offer)), agent.relay.retired());
        with.iter_mut()
            .zip(versions)
            .for_each(|(it, version)| it.showing.retired = retired.contains(&version));
        let Offer { path, lease, showing } = with.remove(0);
        send(
            &mut self.replies,
            &Reply::Ready { path, lease, showing, with, unseen: true, part: part.is_some() },
        )
        .await?;
        info!(model = %name, seconds, early, pid = self.client.pid(), "load served");

        let part = part.unwrap_or_default();
        let has_range = part.has_range();
        let has_all_of = |file: &str| {
            let manifest = offered[0].fill.manifest();
            manifest.find(file).is_some_and(|it| has_range(file, 0..manifest.files()[it].size))
        };
        let open = |file: &str| {
            let explain = |error| format!("cannot open {file}: {error}");
            offered[0]
                .fill
                .open(file)
                .map_err(|it| refusal(&agent.me, RefusalKind::Failed, &model, explain(it)))
        };
        let mut has_copied = false;
        loop {
            match self.listen().await?.context("it hung up")?? {
                Request::Leased => break,
                Request::Read { file, range: (start, end) } => {
                    if !has_range(&file, start..end) {
                        let cause =
                            format!("bytes {start} to {end} of {file:?} are not among this load's ranges");
                        return Err(bad_request(cause).into());
                    }
                    file_reply::write_bytes(self.replies.get_mut(), open(&file)?, start..end, IDLE_TIMEOUT)
                        .await?;
                    has_copied = true;
                }
                Request::Open { file } if has_all_of(&file) => {
                    timeout(IDLE_TIMEOUT, file_reply::hand_over(self.replies.get_mut(), open(&file)?))
                        .await??;
                }
                _ => {
                    return Err(bad_request(
                        "only `leased` may follow `ready`, or `read` for its ranges, or `open` for a file that they cover",
                    )
                    .into());
                }
            }
        }
        // No reader can verify a copy, so a write that came before it must be in the lease by `done`.
        if has_copied {
            agent.loader.cache.sentinel().look_at(model.digest).await;
        }
        Ok(())
    }
}

/// Asks the kernel, since the runtime's news is old after a pause. A client that has only ceased to send is still there.
fn has_hung_up(stream: &UnixStream) -> bool {
    let mut watched = [PollFd::new(stream, PollFlags::empty())];
    _ = rustix::io::retry_on_intr(|| rustix::event::poll(&mut watched, Some(&Timespec::default())));
    watched[0].revents().contains(PollFlags::HUP)
}

/// A process in another pid namespace appears as 0. And in another namespace's `/proc`, our numbers mean others.
fn visible_pid(client: UCred) -> Option<u32> {
    let is_our_proc = std::fs::read_link("/proc/self").is_ok_and(|us| us == *std::process::id().to_string());
    client.pid().filter(|&pid| pid > 0 && is_our_proc).map(i32::unsigned_abs)
}

fn behind_own_loads() -> Progress {
    awaiting("this user's other loads")
}

fn awaiting(what: &str) -> Progress {
    Progress { waiting_for: Some(what.into()), ..Progress::default() }
}

/// `None` if the client goes first, which the next report shows.
async fn report_on<T>(
    work: impl Future<Output = T>,
    progress: impl Fn() -> Progress,
    replies: &mut Replies<'_>,
) -> Option<T> {
    // Side by side, so that a client that does not read its reports cannot hold up a shared transfer.
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        _ = report(progress, replies) => None,
    }
}

async fn report(progress: impl Fn() -> Progress, replies: &mut Replies<'_>) -> anyhow::Result<()> {
    loop {
        sleep(BETWEEN_REPORTS).await;
        send(replies, &Reply::Progress(progress())).await?;
    }
}

async fn send(replies: &mut Replies<'_>, reply: &Reply) -> anyhow::Result<()> {
    Ok(timeout(IDLE_TIMEOUT, replies.send(serde_json::to_string(reply)?)).await??)
}

async fn receive(requests: &mut Requests<'_>) -> Option<Result<Request, Refusal>> {
    match requests.next().await? {
        Err(LinesCodecError::Io(error)) if error.kind() == std::io::ErrorKind::ResourceBusy => None,
        line => Some(line.map_err(bad_request).and_then(|line| parse(&line))),
    }
}

fn parse(line: &str) -> Result<Request, Refusal> {
    #[derive(serde::Deserialize)]
    struct Versioned {
        protocol: u32,
    }
    match serde_json::from_str(line).map_err(bad_request)? {
        Versioned { protocol: PROTOCOL } => {
            Ok(serde_json::from_str::<Envelope>(line).map_err(bad_request)?.request)
        }
        Versioned { protocol } => Err(bad_request(format_args!(
            "the client speaks protocol {protocol} and the agent speaks {PROTOCOL}; upgrade the older one"
        ))),
    }
}

fn bad_request(cause: impl std::fmt::Display) -> Refusal {
    Refusal::new(RefusalKind::BadRequest, format_args!("bad request: {cause}"))
}
