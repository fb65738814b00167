use std::path::PathBuf;

use chainload_csi::Config;

use super::Socket;

#[derive(clap::Args)]
pub struct Args {
    /// This node's name in Kubernetes
    #[arg(long, env = "CHAINLOAD_NODE", value_name = "NAME")]
    node: String,
    /// The name that volumes give as their `driver`
    #[arg(long, env = "CHAINLOAD_DRIVER", value_name = "NAME", default_value = "chainload")]
    driver: String,
    /// The namespaces whose pods may name any model inline, joined by commas, or `*`. Others need a claim
    #[arg(long, env = "CHAINLOAD_NAMESPACES", value_name = "NAMES", value_delimiter = ',')]
    namespaces: Vec<String>,
    /// The kubelet's folder, which must be at the same path here
    #[arg(long, env = "CHAINLOAD_KUBELET_DIR", value_name = "PATH", default_value = "/var/lib/kubelet")]
    kubelet_dir: PathBuf,
    /// Where the node's cgroups are mounted, for writing. A pod that starts early gets a small process of ours
    #[arg(long, env = "CHAINLOAD_CGROUP_DIR", value_name = "PATH", default_value = "/sys/fs/cgroup")]
    cgroup_dir: PathBuf,
    /// Where to send events and the node's labels [default: the API server of this pod's cluster]
    #[arg(long, env = "CHAINLOAD_API_SERVER", value_name = "URL")]
    api_server: Option<String>,
    /// The folder with that server's `ca.crt`, and our `token`
    #[arg(long, env = "CHAINLOAD_SERVICE_ACCOUNT", value_name = "PATH")]
    #[arg(default_value = "/var/run/secrets/kubernetes.io/serviceaccount")]
    service_account: PathBuf,
    #[command(flatten)]
    socket: Socket,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { node, driver, namespaces, kubelet_dir, cgroup_dir, api_server, service_account, socket } =
        args;
    tracing_subscriber::fmt().with_writer(|| crate::output::Log).with_ansi(false).with_target(false).init();
    let agent = socket.client();
    chainload_csi::serve(Config {
        node,
        driver,
        namespaces,
        kubelet_dir,
        cgroup_dir,
        api_server,
        service_account,
        agent,
    })
}
