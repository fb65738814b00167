//! One connection to one etcd member. After any failure it is dropped, and another is made.

use std::{error::Error, time::Duration};

use futures::Stream;
use prost::Message;
use tonic::{
    Request, Status, Streaming,
    client::Grpc,
    metadata::{Ascii, MetadataValue},
    transport::{Channel, Endpoint},
};
use tonic_prost::ProstCodec;

use super::{
    EtcdLogin,
    messages::{Authenticate, Authenticated},
};

pub const RANGE: &str = "/etcdserverpb.KV/Range";
pub const PUT: &str = "/etcdserverpb.KV/Put";
pub const DELETE: &str = "/etcdserverpb.KV/DeleteRange";
pub const TXN: &str = "/etcdserverpb.KV/Txn";
pub const GRANT: &str = "/etcdserverpb.Lease/LeaseGrant";
pub const RENEW: &str = "/etcdserverpb.Lease/LeaseKeepAlive";
pub const REVOKE: &str = "/etcdserverpb.Lease/LeaseRevoke";
pub const WATCH: &str = "/etcdserverpb.Watch/Watch";
const AUTHENTICATE: &str = "/etcdserverpb.Auth/Authenticate";

/// Long enough for a lost SYN to be sent again, and for TLS after it.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// A member that has not accepted by now is raced against the next.
const HEAD_START: Duration = Duration::from_millis(250);

pub struct Client {
    grpc: Grpc<Channel>,
    token: Option<MetadataValue<Ascii>>,
    /// How long each answer may take.
    pub patience: Duration,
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
                match tokio::time::timeout(CONNECT_TIMEOUT, endpoints[at].connect()).await {
                    Ok(Ok(channel)) => Ok((channel, at)),
                    Ok(Err(error)) => Err(failed(root_cause(&error))),
                    Err(_) => Err(failed("connecting timed out".to_owned())),
                }
            })
        };
        let ((channel, at), _) = futures::future::select_ok((0..endpoints.len()).map(attempt)).await?;
        Ok((Self { grpc: Grpc::new(channel), token: None, patience }, at))
    }

    pub async fn log_in(&mut self, login: Option<&EtcdLogin>) -> Result<(), Status> {
        let Some(EtcdLogin { user, password }) = login.cloned() else { return Ok(()) };
        match self.call(AUTHENTICATE, Authenticate { user, password }).await {
            Ok(Authenticated { token }) => {
                self.token = Some(token.parse().map_err(|_| Status::internal("the token is not ASCII"))?);
            }
            // Authentication is off, perhaps because etcd was emptied.
            Err(status) if status.code() == tonic::Code::FailedPrecondition => {}
            Err(status) => return Err(status),
        }
        Ok(())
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
        within(self.patience, step).await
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

pub fn root_cause(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
