//! What one agent asks of many others, on an operator's behalf.

mod command;
mod enrol;
mod forget;
mod members;
mod packing;
mod question;
mod status;

use chainload_client::status::Member;
use chainload_registry::Peer;
use chainload_relay::Relay;
use futures::FutureExt;

pub use self::{command::Commander, status::Surveyor};
use self::{
    enrol::Enroller,
    question::{Identity, Question},
};

pub fn answer_peers(relay: &Relay, surveyor: Surveyor, commander: Commander) {
    let enroller = Enroller::new(surveyor.registry.clone(), relay.clone());
    tokio::spawn(enroller.clone().make_known(surveyor.me.clone()));
    relay.answer_with(move |question, picked_up| {
        let (surveyor, commander, enroller) = (surveyor.clone(), commander.clone(), enroller.clone());
        async move {
            match Question::decode(&question) {
                Some(Question::Status { others, detail }) => surveyor.answer_peer(others, &detail).await,
                Some(Question::Command { fleet, action, model, node, domain }) => {
                    let outcome = commander.obey_peer(action, &model, &node, &domain, fleet, picked_up).await;
                    serde_json::to_vec(&outcome).expect("it is plain data")
                }
                Some(Question::Identity) => {
                    let (Member { node, domain, addr, .. }, registry) = (commander.me, commander.registry);
                    let fleet = registry.fleet_id().filter(|_| registry.is_connected());
                    serde_json::to_vec(&Identity { peer: Peer { node, domain, addr }, fleet })
                        .expect("it is plain data")
                }
                // Or anyone at all could write to etcd.
                Some(Question::Enrol { node, domain, addr }) if commander.security.authenticates() => {
                    enroller.answer_peer(Peer { node, domain, addr }).await
                }
                Some(Question::Enrol { .. }) | None => Vec::new(),
            }
        }
        .boxed()
    });
}
