//! The real things that a fleet runs on: etcd, S3 and a shared directory.

use std::{fs, os::unix::fs::symlink, path::Path};

use anyhow::Result;
use chainload_lab::{Cluster, Model, Registry, Shape, Spec, wait_until};
use hyper_util::rt::TokioIo;
use rustix::fs::{CWD, Mode, mkfifoat};
use s3s::{auth::SimpleAuth, service::S3ServiceBuilder};
use tokio::{net::TcpListener, runtime::Runtime};
use walkdir::WalkDir;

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

/// A named pipe in a file's place blocks in the kernel as a dead mount does.
#[test]
fn a_loader_and_a_lender_whose_mounts_hang_hold_up_nobody_for_good() -> Result<()> {
    let (mut cluster, hung) = (Cluster::without_agents(spec(&[3]))?, tempfile::tempdir()?);
    let model = cluster.publish("m", Shape::of(MODEL_BYTES))?;
    symlink(cluster.store_dir().join(".chainload"), hung.path().join(".chainload"))?;
    for entry in WalkDir::new(&model.source) {
        let entry = entry?;
        let twin = hung.path().join(entry.path().strip_prefix(cluster.store_dir())?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(twin)?;
        } else {
            mkfifoat(CWD, twin, Mode::RWXU)?;
        }
    }
    cluster.nodes[1..].iter_mut().for_each(|node| node.store_url = hung.path().display().to_string());
    cluster.start_agents(cluster.all())?;

    let stuck = cluster.load(1, &model)?;
    wait_until("it is reading storage", || cluster.nodes[1].log().contains("missing_chunks"))?;
    all_served(&[cluster.load(0, &model)?, stuck])?;
    assert!(cluster.nodes[1].log().contains("the store's directory hangs"));
    Ok(())
}

/// `store` is how agents name what lies in `root`.
fn load_from(store: &str, root: &Path, spec: Spec) -> Result<()> {
    let (source, shape) = (root.join("m"), Shape::of(1_000_000));
    shape.write(&source)?;
    let cluster = Cluster::start(Spec { agent_args: vec!["--store".into(), store.into()], ..spec })?;
    let published =
        cluster.cli(0, &["publish", "m", "--store", store, "--name", "m", "--chunk-size", "64KiB"])?;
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
