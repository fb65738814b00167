//! One connection to one etcd member. After any failure it is dropped, and another is made.

use std::{error::Error, sync::Arc, time::Duration};

use futures::{Stream, channel::mpsc::UnboundedSender};
use prost::Message;
use tonic::{
    Code, Request, Status, Streaming,
    client::Grpc,
    metadata::{Ascii, MetadataValue},
    transport::{Channel, Endpoint},
};
use tonic_prost::ProstCodec;

use super::{
    dial::{HEAD_START, dial},
    keys,
    liveness::Rivals,
    messages::{KeyValue, Range, Ranged},
};
use crate::error::root_cause;

pub const RANGE: &str = "/etcdserverpb.KV/Range";
pub const DELETE: &str = "/etcdserverpb.KV/DeleteRange";
pub const TXN: &str = "/etcdserverpb.KV/Txn";
pub const GRANT: &str = "/etcdserverpb.Lease/LeaseGrant";
pub const RENEW: &str = "/etcdserverpb.Lease/LeaseKeepAlive";
pub const REVOKE: &str = "/etcdserverpb.Lease/LeaseRevoke";
pub const TIME_TO_LIVE: &str = "/etcdserverpb.Lease/LeaseTimeToLive";
pub const WATCH: &str = "/etcdserverpb.Watch/Watch";
pub const ALARMS: &str = "/etcdserverpb.Maintenance/Alarm";
pub const AUTHENTICATE: &str = "/etcdserverpb.Auth/Authenticate";

/// An answer that we refused would shut us out for as long as its cause stayed, so this is far beyond need.
const MAX_ANSWER_BYTES: usize = 256 << 20;

pub type Token = MetadataValue<Ascii>;

#[derive(Clone)]
pub struct Client {
    grpc: Grpc<Channel>,
    pub token: Option<Token>,
    /// How long each answer may take.
    pub patience: Duration,
    /// If set, an answer is awaited beyond that, until a new connection to one of them does better.
    pub rivals: Option<Arc<Rivals>>,
}

impl Client {
    /// Connects to whichever member accepts first, favouring `first`, and says which that was.
    pub async fn connect(
        endpoints: &[Endpoint],
        first: usize,
        patience: Duration,
    ) -> Result<(Self, usize), Status> {
        let attempt = |turn: usize| {
            Box::pin(async move {
                if turn > 0 {
                    tokio::time::sleep(HEAD_START * turn as u32).await;
                }
                let at = (first + turn) % endpoints.len();
                let failed = |cause: String| Status::unavailable(format!("{}: {cause}", endpoints[at].uri()));
                dial(&endpoints[at]).await.map(|channel| (channel, at)).map_err(failed)
            })
        };
        let ((channel, at), _) = futures::future::select_ok((0..endpoints.len()).map(attempt)).await?;
        let grpc = Grpc::new(channel).max_decoding_message_size(MAX_ANSWER_BYTES);
        Ok((Self { grpc, token: None, patience, rivals: None }, at))
    }

    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, rivals: None, ..self.clone() }
    }

    /// The cheapest read. A member answers it only once it has caught up with its leader. Gives the revision.
    pub async fn probe(&self) -> Result<i64, Status> {
        let nothing: Ranged = self.call(RANGE, Range::under(keys::NOTHING)).await?;
        Ok(nothing.header.unwrap_or_default().revision)
    }

    /// A revision, and what lay under each prefix then. A full etcd would refuse a transaction, even of reads.
    pub async fn list(&self, prefixes: &[&str]) -> Result<(i64, Vec<Vec<KeyValue>>), Status> {
        let first: Ranged = self.call(RANGE, Range::under(prefixes[0])).await?;
        let revision = first.header.unwrap_or_default().revision;
        let rest = prefixes[1..].iter().map(|prefix| self.call(RANGE, Range::under(prefix).at(revision)));
        let rest: Vec<Ranged> = futures::future::try_join_all(rest).await?;
        Ok((revision, [first.kvs].into_iter().chain(rest.into_iter().map(|list| list.kvs)).collect()))
    }

    pub async fn call<Q, A>(&self, method: &'static str, question: Q) -> Result<A, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        let path = method.parse().expect("a method is a path");
        let call =
            async { self.ready().await?.unary(self.request(question), path, ProstCodec::default()).await };
        Ok(self.in_time(call).await?.into_inner())
    }

    /// etcd answers only once it has the first question, so `questions` must have one ready.
    pub async fn stream<Q, A>(
        &self,
        method: &'static str,
        questions: impl Stream<Item = Q> + Send + 'static,
    ) -> Result<Streaming<A>, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        let path = method.parse().expect("a method is a path");
        let call = async {
            self.ready().await?.streaming(self.request(questions), path, ProstCodec::default()).await
        };
        Ok(self.in_time(call).await?.into_inner())
    }

    pub async fn in_time<T>(&self, step: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
        match &self.rivals {
            Some(rivals) => rivals.race(self.patience, step).await,
            None => within(self.patience, step).await,
        }
    }

    async fn ready(&self) -> Result<Grpc<Channel>, Status> {
        let mut grpc = self.grpc.clone();
        grpc.ready().await.map_err(|error| Status::unavailable(root_cause(&error)))?;
        Ok(grpc)
    }

    fn request<T>(&self, body: T) -> Request<T> {
        let mut request = Request::new(body);
        // A member cut off from its cluster then ends our streams, instead of falling silent.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        if let Some(token) = &self.token {
            request.metadata_mut().insert("token", token.clone());
        }
        request
    }
}

/// If the stream has ended, its answers say so.
pub fn ask<T>(stream: &UnboundedSender<T>, question: T) {
    _ = stream.unbounded_send(question);
}

/// Whether the member could not answer, as opposed to refusing. Another may do better.
pub fn is_silence(status: &Status) -> bool {
    matches!(status.code(), Code::DeadlineExceeded | Code::Unavailable)
}

/// Whether etcd is past its quota. "Too many requests" has the same code, but others' writes still land then.
pub fn is_full(status: &Status) -> bool {
    status.code() == Code::ResourceExhausted && status.message().ends_with("database space exceeded")
}

pub async fn within<T>(
    patience: Duration,
    step: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    let late = |_| Status::deadline_exceeded(format!("no answer in {patience:?}"));
    tokio::time::timeout(patience, step).await.map_err(late)?
}

pub fn describe(status: &Status) -> String {
    status.source().map_or_else(|| status.message().to_owned(), root_cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_etcd_is_not_taken_for_a_full_one() {
        assert!(is_full(&Status::resource_exhausted("etcdserver: mvcc: database space exceeded")));
        assert!(!is_full(&Status::resource_exhausted("etcdserver: too many requests")));
    }
}
