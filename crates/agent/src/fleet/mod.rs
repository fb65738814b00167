//! What one agent asks of many others, on an operator's behalf.

mod command;
mod enrol;
mod forget;
mod members;
mod packing;
mod question;
mod status;

use chainload_client::{command::Outcome, status::Member};
use chainload_registry::Peer;
use chainload_relay::Relay;
use futures::FutureExt;

pub use self::{command::Commander, status::Surveyor};
use self::{
    enrol::Enroller,
    question::{Identity, Introduction, Question},
};

pub fn answer_peers(relay: &Relay, surveyor: Surveyor, commander: Commander) {
    let enroller = Enroller::new(surveyor.registry.clone(), relay.clone());
    tokio::spawn(enroller.clone().make_known(surveyor.me.clone()));
    relay.answer_with(move |question, picked_up| {
        let (surveyor, commander, enroller) = (surveyor.clone(), commander.clone(), enroller.clone());
        async move {
            let Some((question, rest)) = Question::decode(&question) else { return Vec::new() };
            match question {
                Question::Status { others, detail } => {
                    surveyor
                        .answer_peer(others, &detail, serde_json::from_slice(rest).unwrap_or_default())
                        .await
                }
                Question::Command { fleet, action, model, node, domain } => {
                    let terms = (!rest.is_empty()).then(|| serde_json::from_slice(rest));
                    let Ok(terms) = terms.transpose() else { return Vec::new() };
                    let outcome = match commander.objection(&node, &domain, fleet, terms).await {
                        Some(why) => Outcome::Failed(why),
                        None => commander.obey(action, &model, picked_up).await,
                    };
                    serde_json::to_vec(&outcome).expect("it is plain data")
                }
                Question::Identity => {
                    let (Member { node, domain, addr, labels }, registry) =
                        (commander.me, commander.registry);
                    let fleet = registry.fleet_id().filter(|_| registry.is_connected());
                    let identity = Identity { peer: Peer { node, domain, addr }, fleet };
                    serde_json::to_vec(&Introduction { identity, labels: Some(labels) })
                        .expect("it is plain data")
                }
                // Or anyone at all could write to etcd.
                Question::Enrol { node, domain, addr } if commander.security.authenticates() => {
                    enroller.answer_peer(Peer { node, domain, addr }).await
                }
                Question::Enrol { .. } => Vec::new(),
            }
        }
        .boxed()
    });
}
