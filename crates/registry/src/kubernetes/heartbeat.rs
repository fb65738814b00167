//! Showing that we are alive. One that fails is only sent again, so a slow server is given no more work for it.

use std::time::Duration;

use kube::api::{Patch, PatchParams};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

use super::{Kubernetes, ask, entry, sweep::Pulse};
use crate::{Peer, publisher::Reporter};

/// How late a heartbeat may be.
const SLACK: Duration = Duration::from_secs(10);
/// Up to 210 agents send so many a second between them. More send fewer each than a kubelet does.
const PER_SECOND: u64 = 14;
const SHORTEST: Duration = Duration::from_secs(3);
const LONGEST: Duration = Duration::from_secs(15);
/// What a first heartbeat promises. A member is given as long for that one to get through.
pub const FIRST_LIFE: Duration = LONGEST.saturating_add(SLACK);

pub async fn run(api: &Kubernetes, me: &Peer, reporter: &Reporter, pulse: &watch::Sender<Pulse>) {
    // Until we know the fleet's size, it may be large.
    let (mut is_first, mut has_failed) = (true, false);
    loop {
        let members = Some(pulse.borrow().members).filter(|&it| it > 0 && !is_first);
        let period = members.map_or(LONGEST, |it| Duration::from_secs(it.div_ceil(PER_SECOND)));
        let (period, sent) = (period.clamp(SHORTEST, LONGEST), Instant::now());
        let lease = entry::heartbeat(api.metadata(&api.own, None), me, &reporter.labels, period + SLACK);
        let params = PatchParams::apply("chainload").force();
        let failure = ask(api.leases.patch(&api.own, &params, &Patch::Apply(lease))).await.err();
        if let Some(error) = failure.as_ref().filter(|_| !has_failed) {
            tracing::warn!(%error, "the registry failed; keeping the last view");
        }
        has_failed = failure.is_some();
        reporter.set_stalled(has_failed);
        // A fleet that has started together does not go on together.
        let (period, least) = match () {
            _ if has_failed => (SHORTEST, 0.3),
            _ if std::mem::take(&mut is_first) => (period, 0.1),
            _ => (period, 0.9),
        };
        sleep_until(sent + period.mul_f64(least + (1.0 - least) * fastrand::f64())).await;
    }
}
