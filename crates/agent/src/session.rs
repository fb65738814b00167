//! One client's conversation on the socket. When the client goes, so does whatever it asked for.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_cache::{Placement, Priority};
use chainload_client::{
    ModelRef, Refusal, RefusalKind, Tier,
    protocol::{Envelope, PROTOCOL, Reply, Request},
};
use futures::{SinkExt, StreamExt};
use tokio::{
    net::{
        UnixStream,
        unix::{ReadHalf, UCred, WriteHalf},
    },
    time::{sleep, timeout},
};
use tokio_util::codec::{FramedRead, FramedWrite, LinesCodec};
use tracing::{info, warn};

use crate::{Agent, clients::Silence, load::Load};

const MAX_REQUEST_BYTES: usize = 64 << 10;
/// A connection that says nothing, or reads nothing, gives up its place.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const BETWEEN_REPORTS: Duration = Duration::from_millis(250);

type Requests<'a> = FramedRead<ReadHalf<'a>, LinesCodec>;
type Replies<'a> = FramedWrite<WriteHalf<'a>, LinesCodec>;

struct Session<'a> {
    agent: &'a Arc<Agent>,
    client: UCred,
    silence: Silence,
    requests: Requests<'a>,
    replies: Replies<'a>,
}

pub async fn serve(
    agent: &Arc<Agent>,
    mut stream: UnixStream,
    client: UCred,
    silence: Silence,
) -> anyhow::Result<()> {
    let (input, output) = stream.split();
    let requests = FramedRead::new(input, LinesCodec::new_with_max_length(MAX_REQUEST_BYTES));
    let mut session =
        Session { agent, client, silence, requests, replies: FramedWrite::new(output, LinesCodec::new()) };
    loop {
        let reply = match session.listen().await? {
            None => return Ok(()),
            Some(Err(refusal)) => return send(&mut session.replies, &Reply::Error(refusal)).await,
            Some(Ok(request)) => session.handle(request).await,
        };
        let reply = reply.or_else(|error| error.downcast().map(Reply::Error))?;
        send(&mut session.replies, &reply).await?;
    }
}

impl Session<'_> {
    async fn listen(&mut self) -> anyhow::Result<Option<Result<Request, Refusal>>> {
        *self.silence.lock() = Some(Instant::now());
        let request = timeout(IDLE_TIMEOUT, receive(&mut self.requests)).await?;
        *self.silence.lock() = None;
        Ok(request)
    }

    /// A [`Refusal`] is for the client to hear. Any other error means that it has gone.
    async fn handle(&mut self, request: Request) -> anyhow::Result<Reply> {
        let agent = self.agent;
        if !matches!(
            request,
            Request::Load { .. } | Request::List | Request::Resolve { .. } | Request::Status { .. }
        ) {
            agent.access.require_admin(self.client).await?;
        }
        match request {
            Request::Load { model, tier, no_wait } => self.load(model, tier, no_wait).await?,
            Request::Leased { .. } => return Err(bad_request("`leased` only follows `ready`").into()),
            Request::List => return Ok(Reply::Versions { versions: agent.list().await }),
            Request::Resolve { model } => return Ok(Reply::Resolved { model: agent.resolve(&model).await? }),
            Request::Doctor { model, link_speed } => {
                return Ok(Reply::Diagnosis(agent.diagnose(model.as_ref(), link_speed).await));
            }
            Request::Pin { model } => agent.pin(&model).await?,
            Request::Unpin { model } => agent.unpin(&model).await?,
            Request::Evict { model } => agent.evict(&model).await?,
            Request::Status { targets } => return Ok(Reply::Status(agent.fleet_status(&targets).await)),
            Request::Prefetch { model, tier, targets, lifetime_seconds } => {
                return Ok(Reply::Rollout(
                    agent.start_rollout(model, tier, targets, lifetime_seconds).await?,
                ));
            }
            Request::CancelPrefetch { model } => agent.cancel_rollouts(&model).await?,
        }
        Ok(Reply::Done)
    }

    async fn load(&mut self, model: ModelRef, tier: Option<Tier>, no_wait: bool) -> anyhow::Result<()> {
        let placement = match tier {
            Some(Tier::Accel) => Placement::Only(Tier::Accel),
            Some(Tier::Ram) | None => Placement::Memory,
            Some(Tier::Disk) => return Err(bad_request("readers are served only from memory").into()),
        };
        let (agent, asked, name) = (self.agent, Instant::now(), model.short());
        let load = Load::begin(agent, model.clone(), Priority::Reader);
        // Side by side, so that a client that does not read its reports cannot hold up a shared transfer.
        let outcome = tokio::select! {
            biased;
            outcome = load.for_reader(placement, no_wait) => Some(outcome),
            _ = report(&load, &mut self.replies) => None,
            _ = self.requests.next() => None,
        };
        drop(load);
        let seconds = asked.elapsed().as_secs_f64();
        let (fill, path, offer) = match outcome {
            Some(Ok(ready)) => ready,
            Some(Err(refusal)) => {
                warn!(model = %name, kind = ?refusal.kind, seconds, cause = %refusal, "load refused");
                agent.metrics.refused();
                return Err(refusal.into());
            }
            None => {
                info!(model = %name, seconds, "load withdrawn");
                agent.metrics.withdrawn();
                anyhow::bail!("it withdrew its load");
            }
        };
        agent.metrics.served(seconds);
        send(&mut self.replies, &Reply::Ready { path, lease: offer.path.clone() }).await?;
        info!(model = %name, seconds, pid = self.client.pid(), "load served");

        // Until the client has its lock, only `fill` and `offer` keep the version in place.
        let Request::Leased { whole_process } = self.listen().await?.context("it hung up")?? else {
            return Err(bad_request("only `leased` may follow `ready`").into());
        };
        // A process in another pid namespace appears as 0, and has only its lock.
        if let Some(pid) = self.client.pid().filter(|&pid| whole_process && pid > 0)
            && let Err(error) = fill.tie_to_process(pid.unsigned_abs())
        {
            return Err(agent
                .refusal(RefusalKind::Failed, &model, format_args!("cannot record its lease: {error}"))
                .into());
        }
        Ok(())
    }
}

async fn report(load: &Load<'_>, replies: &mut Replies<'_>) -> anyhow::Result<()> {
    loop {
        sleep(BETWEEN_REPORTS).await;
        send(replies, &Reply::Progress(load.progress())).await?;
    }
}

async fn send(replies: &mut Replies<'_>, reply: &Reply) -> anyhow::Result<()> {
    Ok(timeout(IDLE_TIMEOUT, replies.send(serde_json::to_string(reply)?)).await??)
}

async fn receive(requests: &mut Requests<'_>) -> Option<Result<Request, Refusal>> {
    Some(requests.next().await?.map_err(bad_request).and_then(|line| parse(&line)))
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
