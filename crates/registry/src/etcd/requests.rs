//! What people ask of etcd. A request may be repeated on another member, and the first copy may still be
//! applied long afterwards. So each write either names what can never come back, or is conditional.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::sleep;
use tonic::{Code, Status};

use super::{
    Etcd,
    client::{Client, describe, is_silence},
    mirror::List,
};
use crate::RegistryError;

/// About as long as etcd takes to replace its leader.
const ELECTION: Duration = Duration::from_secs(1);
/// A member with an old log can spoil election after election.
const MOST_ELECTIONS: usize = 30;

impl Etcd {
    pub(super) async fn send<Q, A>(&self, method: &'static str, question: Q) -> Result<A, RegistryError>
    where
        Q: prost::Message + Clone + 'static,
        A: prost::Message + Default + 'static,
    {
        self.ask(|client| {
            let question = question.clone();
            async move { client.call(method, question).await }
        })
        .await
    }

    /// These requests are rare, and on a connection of their own cannot hold up renewals.
    /// A member that takes the call and fails is passed over, by later requests too.
    pub(super) async fn ask<A, F>(&self, request: impl Fn(Client) -> F) -> Result<A, RegistryError>
    where
        F: Future<Output = Result<A, Status>>,
    {
        let failed = |status: Status| RegistryError::Etcd(describe(&status));
        let (mut tries_left, mut elections_left) = (self.members.endpoints.len(), MOST_ELECTIONS);
        let mut may_log_in_again = self.login.is_some();
        loop {
            let (mut client, at) = self.connect(self.patience.get()).await.map_err(failed)?;
            let ask = async {
                self.admit(&mut client).await?;
                request(client).await
            };
            let status = match ask.await {
                Ok(answer) => return Ok(answer),
                Err(status) => status,
            };
            // The token has expired since it was tried.
            if status.code() == Code::Unauthenticated && std::mem::take(&mut may_log_in_again) {
                continue;
            }
            if !is_silence(&status) {
                return Err(failed(status));
            }
            self.favourite.store(at + 1, Relaxed);
            let is_election = elections_left > 0 && status.message().ends_with("no leader");
            *(if is_election { &mut elections_left } else { &mut tries_left }) -= 1;
            if tries_left == 0 {
                return Err(failed(status));
            }
            if status.code() != Code::DeadlineExceeded {
                sleep(ELECTION).await;
            }
        }
    }
}

/// What lies under each prefix, at one moment.
pub(super) async fn list<const N: usize>(client: &Client, prefixes: [&str; N]) -> Result<[List; N], Status> {
    let mut lists = client.list(&prefixes).await?.1.into_iter();
    Ok(prefixes.map(|_| List::of(lists.next().expect("a list for each prefix"))))
}
