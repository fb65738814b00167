//! What servers do today: each one downloads every file from storage for itself, and verifies nothing.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::ensure;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http_body_util::{BodyExt, Empty};
use hyper::{Request, header};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpStream, task::JoinHandle};

use crate::{Cluster, Model, NodeId, model::list_files};

/// Enough to keep a node's link to storage full between files.
const FILES_AT_ONCE: usize = 8;

/// Downloads the model into the node's `ram_dir`, and yields how long that took.
pub fn start(cluster: &Cluster, node: NodeId, model: &Model) -> JoinHandle<anyhow::Result<Duration>> {
    let (node, model, asked) = (&cluster.nodes[node], model.clone(), Instant::now());
    let (host, dir) = (node.store_url.trim_start_matches("http://").to_owned(), node.ram_dir.clone());
    cluster.runtime.spawn(async move {
        let download = |(path, _): (PathBuf, u64)| {
            let (url_path, to) = (format!("/{}/{}", model.folder, path.display()), dir.join(path));
            let host = &host;
            async move { download(host, &url_path, &to).await }
        };
        let files = futures::stream::iter(list_files(&model.source)?);
        files.map(download).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        Ok(asked.elapsed())
    })
}

async fn download(host: &str, url_path: &str, to: &Path) -> anyhow::Result<()> {
    let stream = TokioIo::new(TcpStream::connect(host).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    tokio::spawn(connection);
    let request = Request::get(url_path).header(header::HOST, host).body(Empty::<Bytes>::new())?;
    let response = sender.send_request(request).await?;
    ensure!(response.status().is_success(), "storage answered {} for {url_path}", response.status());
    fs::create_dir_all(to.parent().expect("it lies in the tier's folder"))?;
    let (mut file, mut body) = (File::create(to)?, response.into_data_stream());
    while let Some(bytes) = body.try_next().await? {
        file.write_all(&bytes)?;
    }
    Ok(())
}
