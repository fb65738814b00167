//! What one agent asks of many others, on an operator's behalf.

mod command;
mod marks;
mod members;
mod orders;
mod packing;
mod question;
mod status;

use chainload_client::command::Outcome;
use chainload_relay::Relay;
use futures::FutureExt;

use self::question::{INSISTS, Question};
pub use self::{command::Commander, orders::Orders, status::Surveyor};

pub fn answer_peers(relay: &Relay, surveyor: Surveyor, commander: Commander) {
    relay.answer_with(move |question, _| {
        let (surveyor, commander) = (surveyor.clone(), commander.clone());
        async move {
            let Some((question, rest)) = Question::decode(&question) else { return Vec::new() };
            match question {
                Question::Status { others, detail } => {
                    surveyor
                        .answer_peer(others, &detail, serde_json::from_slice(rest).unwrap_or_default())
                        .await
                }
                Question::Command { number, action, model, node, domain } => {
                    let outcome = match commander.objection(&node, &domain) {
                        Some(why) => Outcome::Failed(why),
                        None => commander.orders.outcome_of(action, &model, number, rest == INSISTS).await,
                    };
                    serde_json::to_vec(&outcome).expect("it is plain data")
                }
            }
        }
        .boxed()
    });
}
