//! The kubelet's calls. One socket serves both its registration and CSI, so no sidecar is needed.

mod authority;
pub mod messages;

use std::{
    convert::Infallible,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    process,
    sync::Arc,
};

use prost::Message;
use tokio::net::UnixListener;
use tokio_stream::{StreamExt, wrappers::UnixListenerStream};
use tonic::{Status, body::Body, server::Grpc, transport::Server};
use tonic_prost::ProstCodec;
use tower::service_fn;

use self::messages::{NodeInfo, PluginInfo, Publish, Registration, RegistrationStatus, Unpublish};
use crate::{request::Request, volumes::Volumes};

pub(crate) struct Plugin {
    pub node: String,
    pub driver: String,
    pub namespaces: Vec<String>,
    pub volumes: Arc<Volumes>,
}

impl Plugin {
    pub async fn serve(self, socket: &Path) -> anyhow::Result<()> {
        // The kubelet passes over a name that begins with a dot, and registers us anew whenever the other is made.
        let draft = socket.with_file_name(format!(".{}", self.driver));
        [&draft, socket].into_iter().for_each(|stale| _ = fs::remove_file(stale));
        let callers = UnixListenerStream::new(UnixListener::bind(&draft)?)
            .map(|it| it.map(authority::without_authority));
        fs::set_permissions(&draft, Permissions::from_mode(0o600))?;
        fs::rename(draft, socket)?;
        let plugin = Arc::new(self);
        let service = service_fn(move |call| {
            let plugin = plugin.clone();
            async move { Ok::<_, Infallible>(plugin.route(call).await) }
        });
        Ok(Server::builder().serve_with_incoming(service, callers).await?)
    }

    async fn route(&self, call: http::Request<Body>) -> http::Response<Body> {
        let name = self.driver.clone();
        match call.uri().path() {
            "/pluginregistration.Registration/GetInfo" => {
                let supported_versions = vec!["1.0.0".into()];
                reply(call, Registration { kind: "CSIPlugin".into(), name, supported_versions }).await
            }
            "/pluginregistration.Registration/NotifyRegistrationStatus" => answer(call, registered).await,
            "/csi.v1.Identity/GetPluginInfo" => {
                reply(call, PluginInfo { name, vendor_version: env!("CARGO_PKG_VERSION").into() }).await
            }
            "/csi.v1.Identity/GetPluginCapabilities"
            | "/csi.v1.Identity/Probe"
            | "/csi.v1.Node/NodeGetCapabilities" => reply(call, ()).await,
            "/csi.v1.Node/NodeGetInfo" => reply(call, NodeInfo { node_id: self.node.clone() }).await,
            "/csi.v1.Node/NodePublishVolume" => answer(call, |asked| self.publish(asked)).await,
            "/csi.v1.Node/NodeUnpublishVolume" => answer(call, |asked| self.unpublish(asked)).await,
            other => Status::unimplemented(other).into_http(),
        }
    }

    async fn publish(&self, asked: Publish) -> Result<(), Status> {
        self.volumes.publish(Request::check(asked, &self.namespaces)?).await
    }

    async fn unpublish(&self, asked: Unpublish) -> Result<(), Status> {
        self.volumes.unpublish(Path::new(&asked.target_path)).await
    }
}

/// A restart shows the trouble, and tries again.
async fn registered(status: RegistrationStatus) -> Result<(), Status> {
    if !status.plugin_registered {
        tracing::error!(cause = status.error, "the kubelet has refused this plug-in");
        process::exit(1);
    }
    tracing::info!("registered with the kubelet");
    Ok(())
}

async fn reply(call: http::Request<Body>, message: impl Message + Clone + 'static) -> http::Response<Body> {
    answer(call, |()| std::future::ready(Ok(message.clone()))).await
}

async fn answer<Asked, Said, Work>(
    call: http::Request<Body>,
    work: impl Fn(Asked) -> Work,
) -> http::Response<Body>
where
    Asked: Message + Default + 'static,
    Said: Message + 'static,
    Work: Future<Output = Result<Said, Status>>,
{
    let method = service_fn(|asked: tonic::Request<Asked>| {
        let said = work(asked.into_inner());
        async { said.await.map(tonic::Response::new) }
    });
    Grpc::new(ProstCodec::default()).unary(method, call).await
}
