//! Tells the agent when a volume's pod became ready, for `chainload history`.

use std::time::{Duration, Instant, SystemTime};

use chainload_client::Client;
use chainload_model::ModelRef;
use reqwest::{Method, StatusCode};
use serde_json::Value;
use tokio::{task::spawn_blocking, time::sleep};

use super::api::{Api, Refusal};
use crate::request::Pod;

/// The pod records the time, so it is looked at ever less often: 15 times in two hours.
const LEAST_PAUSE: Duration = Duration::from_secs(15);
const LONGEST_START: Duration = Duration::from_secs(7200);

pub async fn watch(api: Api, agent: Client, pod: Pod, model: ModelRef) {
    let (began, path) = (Instant::now(), format!("/api/v1/namespaces/{}/pods/{}", pod.namespace, pod.name));
    while began.elapsed() < LONGEST_START {
        sleep(LEAST_PAUSE.max(began.elapsed() / 2)).await;
        let found = match api.call(Method::GET, &path, None).await {
            // The chart grants that right only when asked to.
            Err(error) if matches!(error.downcast_ref(), Some(Refusal(StatusCode::FORBIDDEN, ..))) => return,
            found => found.unwrap_or_default(),
        };
        let ago = ready_since(&found, &pod).map(|it| it.elapsed().unwrap_or_default());
        // After a reboot, it may still say what it said before.
        let Some(ago) = ago.filter(|ago| ago.as_secs() <= began.elapsed().as_secs()) else { continue };
        let (agent, model) = (agent.clone(), model.clone());
        if let Ok(Ok(())) = spawn_blocking(move || agent.note_engine_ready(&model, ago)).await {
            return;
        }
    }
}

/// Kubernetes drops the fraction of a second, so this rounds up.
fn ready_since(found: &Value, pod: &Pod) -> Option<SystemTime> {
    let conditions =
        found["status"]["conditions"].as_array().filter(|_| found["metadata"]["uid"] == pod.uid)?;
    let ready = conditions.iter().find(|it| it["type"] == "Ready" && it["status"] == "True")?;
    Some(humantime::parse_rfc3339(ready["lastTransitionTime"].as_str()?).ok()? + Duration::from_secs(1))
}
