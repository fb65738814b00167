//! A way to a bucket, on which a chosen request meets a fault.

use std::{convert::Infallible, sync::Arc};

use hyper::{Method, Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::{
    Body,
    auth::SimpleAuth,
    service::{S3Service, S3ServiceBuilder},
};
use tokio::{
    net::TcpListener,
    sync::{Mutex as Turns, watch},
};

use crate::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It waits until it is released, as do all after it.
    Hold,
    /// It gets this status with an error's body, and has no effect.
    Refuse(u16),
    /// It gets 504, and takes effect when it is released.
    Late,
}

pub struct Bucket {
    /// One request at a time, since s3s-fs is not atomic.
    service: Arc<Turns<S3Service>>,
    top: tempfile::TempDir,
}

pub struct Gateway {
    pub store: Store,
    shared: Arc<Shared>,
}

type Choice = Box<dyn FnMut(&Method, &str) -> bool + Send>;

struct Shared {
    service: Arc<Turns<S3Service>>,
    plan: Mutex<Option<(Fault, Choice)>>,
    late: Mutex<Option<Request<Body>>>,
    is_holding: watch::Sender<bool>,
    seen: Mutex<Vec<Method>>,
}

impl Bucket {
    pub fn new() -> Self {
        let top = tempfile::tempdir_in("/dev/shm").unwrap();
        fs::create_dir_all(top.path().join("bucket/models")).unwrap();
        let mut service = S3ServiceBuilder::new(s3s_fs::FileSystem::new(top.path()).unwrap());
        service.set_auth(SimpleAuth::from_single("me", "right"));
        Self { service: Arc::new(service.build().into()), top }
    }

    /// The same store, as a directory.
    pub fn root(&self) -> std::path::PathBuf {
        self.top.path().join("bucket/models")
    }

    pub async fn gateway(&self) -> Gateway {
        self.gateway_to("models").await
    }

    pub async fn gateway_to(&self, prefix: &str) -> Gateway {
        let (plan, late, is_holding, seen) = Default::default();
        let shared = Arc::new(Shared { service: self.service.clone(), plan, late, is_holding, seen });
        let (listener, served) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), shared.clone());
        let addr = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                stream.set_nodelay(true).unwrap();
                let served = served.clone();
                let service = service_fn(move |request| served.clone().answer(request));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        });
        let url =
            format!("s3://bucket/{prefix}?endpoint=http://{addr}&access_key_id=me&secret_access_key=right");
        Gateway { store: open_bucket(&url), shared }
    }
}

impl Gateway {
    /// For the first request that is chosen, by its method and URL.
    pub fn plan(&self, fault: Fault, is_chosen: impl FnMut(&Method, &str) -> bool + Send + 'static) {
        *self.shared.plan.lock() = Some((fault, Box::new(is_chosen)));
    }

    /// Runs `work` until it ends, or a request is held.
    pub async fn until_held<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut is_holding = self.shared.is_holding.subscribe();
        tokio::select! {
            outcome = work => Some(outcome),
            _ = is_holding.wait_for(|it| *it) => None,
        }
    }

    pub async fn release(&self) {
        self.shared.plan.lock().take();
        self.shared.is_holding.send_replace(false);
        let late = self.shared.late.lock().take();
        if let Some(request) = late {
            self.shared.clone().serve(request).await;
        }
    }

    /// Of all the requests that have come, even those that are held.
    pub fn methods(&self) -> Vec<Method> {
        self.shared.seen.lock().clone()
    }
}

impl Shared {
    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Body>, Infallible> {
        let refusal = |status: u16| {
            let body = Body::from("<Error><Code>InternalError</Code></Error>".to_owned());
            Ok(Response::builder().status(status).body(body).unwrap())
        };
        let mut request = request.map(Body::from);
        if request.body_mut().store_all_limited(usize::MAX).await.is_err() {
            return refusal(400);
        }
        self.seen.lock().push(request.method().clone());
        let fault =
            self.plan.lock().take_if(|it| it.1(request.method(), &request.uri().to_string())).map(|it| it.0);
        match fault {
            Some(Fault::Hold) => _ = self.is_holding.send_replace(true),
            Some(Fault::Refuse(status)) => return refusal(status),
            Some(Fault::Late) => {
                *self.late.lock() = Some(request);
                return refusal(504);
            }
            None => {}
        }
        _ = self.is_holding.subscribe().wait_for(|it| !it).await;
        Ok(self.serve(request).await)
    }

    /// To its end, even if the caller hangs up.
    async fn serve(self: Arc<Self>, request: Request<Body>) -> Response<Body> {
        tokio::spawn(async move { self.service.lock().await.call(request).await.unwrap() }).await.unwrap()
    }
}
