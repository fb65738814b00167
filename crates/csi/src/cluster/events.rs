//! What `kubectl describe pod` shows of a volume. Each event is in our log too.

use std::time::{Duration, Instant, SystemTime};

use chainload_client::{Client, ModelRef, Progress, Stage};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::{runtime::Handle, sync::mpsc, time::sleep};

use super::{
    api::{Api, Refusal},
    readiness,
};
use crate::request::Pod;

/// Two for each pod that a node can have. Any more are only logged.
const MOST_QUEUED: usize = 512;
/// An event is tried for about half a minute.
const PAUSES_SECONDS: [u64; 4] = [0, 2, 8, 20];
/// A wait that is shorter than an agent's restart is no news. A longer one is told again, ever less often.
const NOTABLE_WAIT: Duration = Duration::from_secs(10);
/// An old pod stays until its successor is ready, which may be waiting for that one's room.
const NO_ROOM_ADVICE: &str =
    "; if this pod is to replace one that holds that, set maxSurge: 0, or delete that pod";

#[derive(Clone)]
pub struct Events {
    queue: mpsc::Sender<(String, Value)>,
    api: Api,
    runtime: Handle,
}

#[derive(Clone)]
pub struct PodEvents {
    events: Events,
    pod: Pod,
}

/// With `Model` before it, the event's reason.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    Mounted,
    Waiting,
    Failed,
}

impl Events {
    pub fn start(api: Api) -> Self {
        let (sender, mut queue) = mpsc::channel::<(String, Value)>(MOST_QUEUED);
        let events = Self { queue: sender, api: api.clone(), runtime: Handle::current() };
        tokio::spawn(async move {
            while let Some((path, event)) = queue.recv().await {
                for pause in PAUSES_SECONDS {
                    sleep(Duration::from_secs(pause)).await;
                    let Err(cause) = api.call(Method::POST, &path, Some(&event)).await else { break };
                    tracing::warn!("cannot post an event: {cause:#}");
                    if cause.downcast_ref().is_some_and(Refusal::is_final) {
                        break;
                    }
                }
            }
        });
        events
    }

    pub fn of(&self, pod: &Pod) -> PodEvents {
        PodEvents { events: self.clone(), pod: pod.clone() }
    }
}

impl PodEvents {
    /// Never blocks.
    pub fn post(&self, reason: Reason, message: String) {
        tracing::info!(pod = %self.pod, "{message}");
        let Pod { namespace, name, uid } = &self.pod;
        let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let event = json!({
            "metadata": {"generateName": "model-"},
            "involvedObject": {"apiVersion": "v1", "kind": "Pod", "namespace": namespace, "name": name, "uid": uid},
            "source": {"component": "chainload"},
            "type": if reason == Reason::Mounted { "Normal" } else { "Warning" },
            "reason": format!("Model{reason:?}"),
            "message": message,
            "firstTimestamp": now,
            "lastTimestamp": now,
            "count": 1,
        });
        _ = self.events.queue.try_send((format!("/api/v1/namespaces/{namespace}/events"), event));
    }

    /// Never blocks.
    pub fn watch_readiness(&self, agent: Client, model: ModelRef) {
        self.events.runtime.spawn(readiness::watch(self.events.api.clone(), agent, self.pod.clone(), model));
    }

    /// Takes a load's progress, and tells what it has long been waiting for.
    pub fn of_waits(&self) -> impl FnMut(&Progress) + use<> {
        let (events, mut since, mut notable) = (self.clone(), None, NOTABLE_WAIT);
        move |progress| {
            let Some(what) = &progress.waiting_for else {
                since = None;
                return;
            };
            if since.get_or_insert_with(Instant::now).elapsed() >= notable {
                let advice = if progress.stage == Stage::Queued { NO_ROOM_ADVICE } else { "" };
                events.post(Reason::Waiting, format!("waiting for {what}{advice}"));
                notable += notable.min(Duration::from_secs(1800));
            }
        }
    }
}
