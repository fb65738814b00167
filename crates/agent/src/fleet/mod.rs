//! What one agent asks of many others, on an operator's behalf.

mod command;
mod members;
mod packing;
mod question;
mod status;

use chainload_relay::Relay;
use futures::FutureExt;

use self::question::Question;
pub use self::{command::Commander, status::Surveyor};

pub fn answer_peers(relay: &Relay, surveyor: Surveyor, commander: Commander) {
    relay.answer_with(move |question| {
        let (surveyor, commander) = (surveyor.clone(), commander.clone());
        async move {
            match Question::decode(&question) {
                Some(Question::Status { others, with_versions }) => {
                    surveyor.answer_peer(others, with_versions).await
                }
                Some(Question::Command { action, model, node, domain }) => {
                    let outcome = commander.obey_peer(action, &model, &node, &domain).await;
                    serde_json::to_vec(&outcome).expect("it is plain data")
                }
                Some(Question::Identity) => serde_json::to_vec(&commander.me).expect("it is plain data"),
                None => Vec::new(),
            }
        }
        .boxed()
    });
}
