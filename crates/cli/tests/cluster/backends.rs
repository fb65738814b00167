//! The real things that a fleet runs on: etcd, S3 and a shared directory.

use std::{
    ffi::CString,
    fs::{self, File},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::Result;
use chainload_lab::{Cluster, Model, Registry, Shape, Spec, wait_until};
use hyper_util::rt::TokioIo;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use s3s::{auth::SimpleAuth, service::S3ServiceBuilder};
use tokio::{net::TcpListener, runtime::Runtime};

use crate::{MODEL_BYTES, all_served, assert_read_once, spec};

#[test]
fn agents_that_start_with_their_loads_meet_in_etcd_and_share_one_read() -> Result<()> {
    let cluster = Cluster::without_agents(Spec { registry: Registry::Etcd, ..spec(&[3, 3]) })?;
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let loads = cluster.load_on(cluster.all(), &model)?;
    cluster.start_agents(cluster.all())?;
    all_served(&loads)?;
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn a_model_is_published_in_s3_and_loaded_from_it() -> Result<()> {
    let (runtime, root) = (Runtime::new()?, tempfile::tempdir()?);
    let endpoint = runtime.block_on(serve_s3(root.path()))?;
    let env = [("AWS_ENDPOINT", &*endpoint), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")];
    let env = env.map(|(name, value)| (name.into(), value.into())).into();
    load_from(
        "s3://models",
        &root.path().join("models"),
        Spec { env, registry: Registry::Etcd, ..spec(&[2, 2]) },
    )
}

#[test]
fn a_model_is_loaded_from_a_shared_directory() -> Result<()> {
    let root = tempfile::tempdir()?;
    load_from(&root.path().display().to_string(), root.path(), spec(&[2, 2]))
}

/// How long a read that has begun is waited for. A load that ends sooner has not waited for one.
const READ_PATIENCE: Duration = Duration::from_secs(12);

/// A mount whose server never answers. Calls into it block in the kernel until this is dropped.
pub struct DeadMount {
    place: PathBuf,
    _server: File,
}

impl DeadMount {
    pub fn over(place: PathBuf) -> Result<Self> {
        let server = File::options().read(true).write(true).open("/dev/fuse")?;
        let options = CString::new(format!("fd={},rootmode=40000,user_id=0,group_id=0", server.as_raw_fd()))?;
        fs::create_dir_all(&place)?;
        mount("dead", &place, "fuse", MountFlags::empty(), &*options)?;
        Ok(Self { place, _server: server })
    }
}

impl Drop for DeadMount {
    fn drop(&mut self) {
        _ = unmount(&self.place, UnmountFlags::DETACH | UnmountFlags::FORCE);
    }
}

#[test]
fn a_loader_and_a_lender_whose_mounts_hang_begin_no_read_for_others_to_wait_on() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let (mut cluster, hung) = (Cluster::without_agents(spec(&[3]))?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    // It must go before the cluster: an agent that waits behind another's call into it cannot be killed.
    let _mount = hung_copy(&cluster, &model, hung.path())?;
    start_with_hung_mounts(&mut cluster, hung.path())?;
    assert!(load_beside_hung_loader(&cluster, &model)? < READ_PATIENCE);
    assert_read_once(&cluster, &model);
    Ok(())
}

#[test]
fn a_loader_does_not_wait_until_an_idle_node_gives_up_on_a_read() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let (mut cluster, hung) = (Cluster::without_agents(spec(&[2]))?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    let _mount = hung_copy(&cluster, &model, hung.path())?;
    cluster.nodes[1].store_url = hung.path().display().to_string();
    cluster.start_agents(cluster.all())?;

    let began = Instant::now();
    all_served(&[cluster.load(0, &model)?])?;
    assert!(began.elapsed() < READ_PATIENCE);
    assert_read_once(&cluster, &model);
    wait_until("the idle node shows that it was asked to read", || {
        cluster.nodes[1].log().contains("directory hangs")
    })
}

/// Makes `root` a store in which the catalog answers, and the model's folder does not.
fn hung_copy(cluster: &Cluster, model: &Model, root: &Path) -> Result<DeadMount> {
    Command::new("cp").arg("-r").arg(cluster.store_dir().join(".chainload")).arg(root).status()?;
    DeadMount::over(root.join(model.source.strip_prefix(cluster.store_dir())?))
}

/// Files open, and `read` never returns.
#[test]
fn a_loader_and_a_lender_whose_reads_hang_are_waited_for_only_once() -> Result<()> {
    let hung = tempfile::tempdir()?;
    let library = hung.path().join("hang.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/hang.c");
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status()?.success());
    let env = [("LD_PRELOAD".into(), library.display().to_string())].into();
    let mut cluster = Cluster::without_agents(Spec { env, ..spec(&[3]) })?;
    let (model, store) = (cluster.publish("m", Shape::of(MODEL_BYTES))?, hung.path().join("hangs"));
    let next = cluster.publish("next", Shape::of(MODEL_BYTES / 2))?;
    Command::new("cp").arg("-r").arg(cluster.store_dir()).arg(&store).status()?;
    start_with_hung_mounts(&mut cluster, &store)?;
    load_beside_hung_loader(&cluster, &model)?;
    // Until the mount is due another trial, which the catalog will pass.
    std::thread::sleep(READ_PATIENCE);
    assert!(load_beside_hung_loader(&cluster, &next)? < READ_PATIENCE);
    Ok(())
}

fn start_with_hung_mounts(cluster: &mut Cluster, hung: &Path) -> Result<()> {
    cluster.nodes[1..].iter_mut().for_each(|node| node.store_url = hung.display().to_string());
    cluster.start_agents(cluster.all())
}

/// Returns how long both loads took.
fn load_beside_hung_loader(cluster: &Cluster, model: &Model) -> Result<Duration> {
    let fetches = || cluster.nodes[1].log().matches("missing_chunks").count();
    let (began, earlier, stuck) = (Instant::now(), fetches(), cluster.load(1, model)?);
    wait_until("it is reading storage", || fetches() > earlier)?;
    all_served(&[cluster.load(0, model)?, stuck])?;
    assert!(cluster.nodes[1].log().contains("the store's directory hangs"));
    Ok(began.elapsed())
}

/// `store` is how agents name what lies in `root`.
fn load_from(store: &str, root: &Path, spec: Spec) -> Result<()> {
    let (source, shape) = (root.join("m"), Shape::of(1_000_000));
    shape.write(&source)?;
    let cluster = Cluster::start(Spec { agent_args: vec!["--store".into(), store.into()], ..spec })?;
    let published = cluster.cli(
        0,
        &["publish", "m", "--store", store, "--name=m", "--chunk-size=64KiB", "--manifests-guarded"],
    )?;
    assert!(published.status.success(), "{published:?}");
    let reference = String::from_utf8(published.stdout)?.trim().to_owned();
    let model = Model { reference, folder: "m".into(), bytes: shape.bytes, source };
    all_served(&cluster.load_on(cluster.all(), &model)?)
}

/// Each folder in `root` is a bucket. Returns the server's URL.
async fn serve_s3(root: &Path) -> Result<String> {
    let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).expect("the folder exists"));
    builder.set_auth(SimpleAuth::from_single("id", "key"));
    let (service, listener) = (builder.build(), TcpListener::bind("127.0.0.1:0").await?);
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let http = hyper::server::conn::http1::Builder::new();
            tokio::spawn(http.serve_connection(TokioIo::new(stream), service.clone()));
        }
    });
    Ok(url)
}
