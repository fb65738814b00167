//! Whether this agent can find its peers, and whether they let it in.

use chainload_client::doctor::Finding;
use chainload_registry::{Backend, Peer, Roster};
use chainload_wire::WireError;
use futures::future::join_all;
use tokio::time::timeout;

use super::{CHECK_TIMEOUT, Doctor};

/// From its own domain, and as many again from others.
const PEERS_TRIED: usize = 16;

pub struct Report {
    pub findings: Vec<Finding>,
    /// This one included.
    pub nodes: u64,
}

pub async fn examine(doctor: &Doctor) -> Report {
    let check = if matches!(doctor.config.registry, Backend::Kubernetes(_)) { "kubernetes" } else { "etcd" };
    let lost = |cause: String| {
        Finding::fail(
            check,
            cause,
            format!("check --{check} and its credentials; meanwhile only remembered peers are used"),
        )
    };
    // An agent that has just started is still registering.
    _ = timeout(CHECK_TIMEOUT / 2, doctor.registry.view().wait_for(Option::is_some)).await;
    let (roster, write) = tokio::join!(
        timeout(CHECK_TIMEOUT, doctor.registry.roster()),
        timeout(CHECK_TIMEOUT, doctor.registry.check_may_write()),
    );
    let refusal = write.map_or(Some("it does not answer".into()), |it| it.err().map(|it| it.to_string()));
    let (finding, members) = match roster {
        _ if matches!(doctor.config.registry, Backend::Alone) => {
            (Finding::warn(check, "this agent works alone", "give --etcd, to share loads with a fleet"), None)
        }
        Ok(Ok(roster)) => (judge_roster(check, &roster, refusal, doctor), Some(roster.registered)),
        Ok(Err(error)) => (lost(error.to_string()), None),
        Err(_) => (lost("it does not answer".to_owned()), None),
    };
    let mut peers = members.unwrap_or_else(|| {
        let view = doctor.registry.view().borrow().clone().unwrap_or_default();
        [view.members, view.seats].concat()
    });
    peers.sort_by_key(|peer| peer.addr);
    peers.dedup_by_key(|peer| peer.addr);
    peers.retain(|peer| peer.addr != doctor.me.addr);
    fastrand::shuffle(&mut peers);

    let (near, far): (Vec<_>, Vec<_>) = peers.iter().partition(|peer| peer.domain == doctor.me.domain);
    let tried = near.iter().take(PEERS_TRIED).chain(far.iter().take(PEERS_TRIED));
    let calls = join_all(tried.map(|&peer| async move {
        let call = timeout(CHECK_TIMEOUT / 2, doctor.dialer.dial(peer.addr)).await;
        (peer, call.unwrap_or_else(|late| Err(WireError::Io(late.into()))).err())
    }));
    let mut findings = vec![finding];
    findings.extend(judge_peers(&calls.await));
    findings.push(secret(doctor));
    if doctor.config.security.expires_within(crate::reload::EXPIRY_NOTICE) {
        findings.push(Finding::warn(
            "tls",
            "the certificate has under 14 days left",
            "renew it, and send SIGHUP",
        ));
    }
    Report { findings, nodes: peers.len() as u64 + 1 }
}

/// `refusal` is why a write failed.
fn judge_roster(check: &str, roster: &Roster, refusal: Option<String>, doctor: &Doctor) -> Finding {
    let (me, listed) = (&doctor.me, format!("the registry lists {} agents", roster.registered.len()));
    let mut named_so =
        roster.registered.iter().filter(|peer| (&peer.node, &peer.domain) == (&me.node, &me.domain));
    if let Some(alarm) = &roster.alarm {
        Finding::fail(
            check,
            alarm.clone(),
            "run `etcdctl alarm list` as the agents' user; if it is full, compact and defragment etcd, then disarm the alarm",
        )
    } else if let Some(cause) = refusal {
        let advice = match doctor.config.registry {
            Backend::Kubernetes(_) => "check the Role of this agent's account, and its namespace's quota",
            _ => "check etcd's health, and let this agent's user write under /chainload/",
        };
        Finding::fail(check, format!("{listed}, but takes no write from this one ({cause})"), advice)
    } else if let Some((a, b)) = roster.shared_addresses().first() {
        let found = format!("{} and {} have both registered {}", a.node, b.node, a.addr);
        Finding::fail(check, found, "give each agent its own --listen or --advertise")
    } else if !doctor.registry.is_connected() || !named_so.clone().any(|peer| peer.addr == me.addr) {
        Finding::fail(check, format!("{listed}, but this one is not following it"), "see this agent's log")
    } else if let Some(namesake) = named_so.find(|peer| peer.addr != me.addr) {
        let found = format!("the agent at {} has this node's name too", namesake.addr);
        Finding::warn(check, found, "give each its own --node")
    } else {
        Finding::ok(check, listed)
    }
}

/// One peer in trouble is that peer's problem. If all of them fail, it is ours.
fn judge_peers(calls: &[(&Peer, Option<WireError>)]) -> Option<Finding> {
    let failures: Vec<_> = calls.iter().filter_map(|(peer, error)| Some((peer, error.as_ref()?))).collect();
    let Some(&(peer, error)) = failures.iter().max_by_key(|(_, error)| error.is_misconfiguration()) else {
        return (!calls.is_empty())
            .then(|| Finding::ok("peers", format!("{0} of {0} tried let this agent in", calls.len())));
    };
    let found = format!(
        "{} of {} tried do not let this agent in, such as {}",
        failures.len(),
        calls.len(),
        peer.node
    );
    let advice = match error {
        WireError::Io(cause) => format!("check that {} is up, and open in the firewall ({cause})", peer.addr),
        refusal => refusal.to_string(),
    };
    let judge = if failures.len() == calls.len() { Finding::fail } else { Finding::warn };
    Some(judge("peers", found, advice))
}

fn secret(doctor: &Doctor) -> Finding {
    let security = &doctor.config.security;
    match security.secret_count() {
        0 if security.authenticates() => Finding::ok("secret", "none, but peers need a certificate"),
        0 => Finding::warn("secret", "none, so anyone can read the cached models", "give --secret-file"),
        1 => Finding::ok("secret", "one is in force"),
        _ => Finding::warn("secret", "two are in force", "remove the old one, once every agent has the new"),
    }
}
