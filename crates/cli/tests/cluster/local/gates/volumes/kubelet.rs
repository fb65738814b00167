//! Stands in for a kubelet, its containers and its API server, in namespaces of the test's own.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::Result;
use chainload_csi::grpc::messages::{Capability, MountVolume, Publish, READ_ONLY_MANY, Unpublish};
use chainload_lab::wait_until;
use nix::sched::{CloneFlags, unshare};
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_bind, mount_change, unmount,
};
use tonic::{Request, client::Grpc, transport::Endpoint};
use tonic_prost::ProstCodec;

use super::super::{Background, Host, Rig, Shell};

pub struct Kubelet {
    pub plugin: Option<Background>,
    pub rig: Rig,
    pub only: Option<&'static str>,
    pub is_whole_replica: bool,
    /// Unlike a real pod's, these volumes ask for that unless a test says otherwise.
    pub is_early: bool,
    /// The volume is `ReadOnlyMany`, and its pod does not say `readOnly`.
    pub is_as_under_kserve: bool,
    api_server: String,
    /// Of the pod that its calls are about. Each is named `team/server`.
    uid: String,
    volume: &'static str,
}

impl Kubelet {
    pub fn new(flags: &[&str]) -> Result<Option<Self>> {
        if !chainload_abilities::has_fuse() {
            return Ok(None);
        }
        unshare(CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWCGROUP)?;
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        let (host, uid) = (Host::new()?, format!("{}-a", fastrand::u64(..)));
        mount_bind(host.path(""), host.path(""))?;
        mount_change(host.path(""), MountPropagationFlags::SHARED)?;
        mount("none", host.folder("cgroups", 0o755)?, "cgroup2", MountFlags::empty(), None)?;
        host.folder("kubelet/plugins_registry", 0o755)?;
        host.folder(&format!("kubelet/pods/{uid}/model"), 0o755)?;
        host.folder("volume", 0o755)?;
        ["ca.crt", "token"].iter().try_for_each(|name| fs::write(host.path(name), ""))?;
        let (listener, log) = (TcpListener::bind("127.0.0.1:0")?, host.path("api"));
        let api_server = format!("--api-server=http://{}", listener.local_addr()?);
        thread::spawn(move || listener.incoming().flatten().for_each(|client| _ = note(client, &log)));
        let mut kubelet = Self {
            plugin: None,
            only: None,
            is_whole_replica: false,
            is_early: true,
            is_as_under_kserve: false,
            rig: Rig::on(host, flags)?,
            api_server,
            uid,
            volume: "model",
        };
        fs::create_dir(kubelet.cgroup())?;
        kubelet.replace_plugin().map(|()| Some(kubelet))
    }

    /// From now on its calls are about this volume of the pod `a` or `b`.
    pub fn turn_to(&mut self, pod: char, volume: &'static str) -> Result<()> {
        self.uid.pop();
        self.uid.push(pod);
        self.volume = volume;
        Ok(fs::create_dir_all(self.target().with_file_name("")).and(fs::create_dir_all(self.cgroup()))?)
    }

    /// Binds what a container has as its `subPath`.
    pub fn bind(&self, sub_path: &str) -> Result<PathBuf> {
        let place = self.rig.host.folder(&format!("kubelet/pods/{}/sub-path", self.uid), 0o755)?;
        mount_bind(self.target().join(sub_path), &place)?;
        Ok(place)
    }

    pub fn replace_plugin(&mut self) -> Result<()> {
        self.plugin = None;
        wait_until("the last has gone", || UnixStream::connect(self.socket()).is_err())?;
        let mut plugin = self.rig.host.command(&["csi", "--node=n", "--namespaces=team", &self.api_server]);
        plugin.args(["--service-account=.", "--kubelet-dir=kubelet", "--cgroup-dir=cgroups"]);
        self.plugin = Some(self.rig.host.start(plugin, &self.socket().to_string_lossy())?);
        Ok(())
    }

    pub fn publish(&self, model: &str) -> Result<()> {
        self.publish_within(model, Duration::from_secs(60))
    }

    pub fn publish_within(&self, model: &str, deadline: Duration) -> Result<()> {
        let ours = [
            ("pod.namespace", "team"),
            ("pod.name", "server"),
            ("pod.uid", &self.uid),
            ("ephemeral", "true"),
        ];
        let ours = ours.map(|(key, value)| (format!("csi.storage.k8s.io/{key}"), value.to_owned()));
        let asked = Publish {
            target_path: self.target().display().to_string(),
            volume_capability: Some(Capability {
                mount: Some(MountVolume::default()),
                access_mode: self.is_as_under_kserve.then_some(READ_ONLY_MANY),
            }),
            readonly: !self.is_as_under_kserve,
            volume_context: ours
                .into_iter()
                .chain([("model".into(), model.into())])
                .chain(self.only.map(|it| ("only".into(), it.into())))
                .chain(self.is_whole_replica.then(|| ("wholeReplica".into(), "true".into())))
                .chain(self.is_early.then(|| ("early".into(), "true".into())))
                .collect(),
        };
        self.call("NodePublishVolume", asked, deadline)
    }

    pub fn unpublish(&self) -> Result<()> {
        let asked = Unpublish { target_path: self.target().display().to_string() };
        self.call("NodeUnpublishVolume", asked, Duration::from_secs(60))
    }

    /// Root's shell in the pod, with the volume in `$M`. `propagation` is `private` or `slave`.
    pub fn container(&self, propagation: &str) -> Result<Shell> {
        self.container_on(self.target(), propagation)
    }

    pub fn container_on(&self, source: PathBuf, propagation: &str) -> Result<Shell> {
        let (host, script) =
            (&self.rig.host, "echo $$ >$0/cgroup.procs; test -d $1; mount --rbind $1 $M; exec sh");
        let mut container = host.program(None, "unshare");
        container.args(["--mount", "--propagation", propagation, "sh", "-ec", script]);
        container
            .args([self.cgroup(), source])
            .env("M", host.path("volume"))
            .env("TRUTH", host.path("store/m"));
        let mut shell = Shell::start(container)?;
        shell.ask("echo").map(|_| shell)
    }

    /// All that the API server has been sent.
    pub fn told(&self) -> String {
        fs::read_to_string(self.rig.host.path("api")).unwrap_or_default()
    }

    pub fn is_barred(&self) -> bool {
        let bar = format!("no-model {} ", self.target().display());
        fs::read_to_string("/proc/thread-self/mounts").is_ok_and(|it| it.contains(&bar))
    }

    pub fn target(&self) -> PathBuf {
        self.rig.host.path(&format!("kubelet/pods/{}/{}/mount", self.uid, self.volume))
    }

    /// Those that are in the pod's cgroup, and so outlive the plug-in's container.
    pub fn guards(&self) -> Vec<u32> {
        let listed = fs::read_to_string(self.cgroup().join("volume-guard/cgroup.procs")).unwrap_or_default();
        listed.lines().flat_map(str::parse).collect()
    }

    /// Those that keep the calls into a gate from failing.
    pub fn guards_of_gates(&self) -> Vec<u32> {
        let has_the_device =
            |pid: &u32| fs::read_link(format!("/proc/{pid}/fd/1")).is_ok_and(|it| it.ends_with("fuse"));
        self.guards().into_iter().filter(has_the_device).collect()
    }

    pub fn cgroup(&self) -> PathBuf {
        self.rig.host.path(&format!("cgroups/pod{}", self.uid))
    }

    fn socket(&self) -> PathBuf {
        self.rig.host.path("kubelet/plugins_registry/chainload.sock")
    }

    fn call(&self, method: &str, asked: impl prost::Message + 'static, deadline: Duration) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let endpoint = Endpoint::from_shared(format!("unix://{}", self.socket().display()))?;
            let mut plugin = Grpc::new(endpoint.timeout(deadline).connect().await?);
            plugin.ready().await?;
            let path = format!("/csi.v1.Node/{method}").parse()?;
            plugin.unary(Request::new(asked), path, ProstCodec::<_, ()>::default()).await?;
            Ok(())
        })
    }
}

impl Drop for Kubelet {
    fn drop(&mut self) {
        (self.plugin, self.rig.agent) = (None, None);
        for pod in ['a', 'b'] {
            _ = self.turn_to(pod, "model");
            _ = fs::write(self.cgroup().join("cgroup.kill"), "1");
            _ = wait_until("the pod has ended", || {
                _ = fs::remove_dir(self.cgroup().join("volume-guard"));
                fs::remove_dir(self.cgroup()).is_ok() || !self.cgroup().exists()
            });
        }
        _ = unmount(self.rig.host.path(""), UnmountFlags::DETACH);
    }
}

fn note(mut client: TcpStream, log: &Path) -> Result<()> {
    let mut request = BufReader::new(&client);
    let head = Vec::from_iter((&mut request).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap_or("0").parse()?;
    let status = if log.with_file_name("forbidden").exists() { 403 } else { 200 };
    std::io::copy(&mut request.take(length), &mut File::options().create(true).append(true).open(log)?)?;
    Ok(write!(client, "HTTP/1.1 {status} \r\ncontent-length: 2\r\nconnection: close\r\n\r\n{{}}")?)
}
