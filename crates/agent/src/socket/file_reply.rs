//! The answers to `describe`, `files` and `read`. A header may be 32 MiB, and six times that as JSON, for each client that does not read.
//! So it goes out in pieces, straight from the manifest.

use std::{
    fs::File,
    io::IoSlice,
    mem::MaybeUninit,
    ops::Range,
    os::{fd::AsFd, unix::fs::FileExt},
    time::Duration,
};

use chainload_client::protocol::Reply;
use chainload_model::Manifest;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt, BufWriter, Interest},
    net::unix::WriteHalf,
    time::timeout,
};

const PIECE_BYTES: usize = 16 << 10;
/// 512 connections x 128 KiB = 64 MiB.
const READ_PIECE_BYTES: usize = 128 << 10;

/// Writes the line of a [`Reply::File`].
pub async fn write(
    to: &mut (impl AsyncWrite + Unpin),
    size: u64,
    header: Option<&str>,
) -> anyhow::Result<()> {
    let line = serde_json::to_string(&Reply::File { size, header: header.map(|_| String::new()) })? + "\n";
    let (before, after) = line.split_at(line.find(r#""""#).map_or(0, |quotes| quotes + 1));
    to.write_all(before.as_bytes()).await?;
    let mut left = header.unwrap_or_default();
    while !left.is_empty() {
        let (piece, rest) = left.split_at(left.floor_char_boundary(PIECE_BYTES));
        let quoted = serde_json::to_vec(piece)?;
        to.write_all(&quoted[1..quoted.len() - 1]).await?;
        left = rest;
    }
    Ok(to.write_all(after.as_bytes()).await?)
}

/// Writes the line of a [`Reply::Files`].
pub async fn write_list(to: impl AsyncWrite + Unpin, manifest: &Manifest) -> anyhow::Result<()> {
    let line =
        serde_json::to_string(&Reply::Files { chunk_bytes: manifest.chunk_bytes(), files: Vec::new() })?
            + "\n";
    let ((before, after), mut to) =
        (line.split_at(line.rfind(']').expect("it has a list")), BufWriter::new(to));
    to.write_all(before.as_bytes()).await?;
    for (at, file) in manifest.files().iter().enumerate() {
        to.write_all(if at == 0 { b"" } else { b"," }).await?;
        to.write_all(&serde_json::to_vec(file)?).await?;
    }
    to.write_all(after.as_bytes()).await?;
    Ok(to.flush().await?)
}

/// Writes the line of a [`Reply::Done`] with the file's size, and then these bytes. The client has `patience` for each piece.
pub async fn write_bytes(
    to: &mut (impl AsyncWrite + Unpin),
    file: File,
    range: Range<u64>,
    patience: Duration,
) -> anyhow::Result<()> {
    let line = serde_json::json!({"event": "done", "size": file.metadata()?.len()}).to_string() + "\n";
    timeout(patience, to.write_all(line.as_bytes())).await??;
    let mut piece = vec![0; READ_PIECE_BYTES.min((range.end - range.start) as usize)];
    for start in range.clone().step_by(READ_PIECE_BYTES) {
        piece.truncate((range.end - start) as usize);
        file.read_exact_at(&mut piece, start)?;
        timeout(patience, to.write_all(&piece)).await??;
    }
    Ok(timeout(patience, to.flush()).await??)
}

fn done() -> serde_json::Result<String> {
    Ok(serde_json::to_string(&Reply::Done { until_reboot: false })? + "\n")
}

/// Writes the line of a [`Reply::Done`], whose first byte carries the descriptor.
pub async fn hand_over(to: &mut WriteHalf<'_>, file: File) -> anyhow::Result<()> {
    let (line, stream) = (done()?, to.as_ref());
    let send = || {
        let (mut room, descriptors) =
            ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [file.as_fd()]);
        let mut extras = SendAncillaryBuffer::new(&mut room);
        extras.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(sendmsg(stream, &[IoSlice::new(line.as_bytes())], &mut extras, SendFlags::NOSIGNAL)?)
    };
    let sent = stream.async_io(Interest::WRITABLE, send).await?;
    Ok(to.write_all(&line.as_bytes()[sent..]).await?)
}

#[tokio::test]
async fn the_pieces_make_up_the_usual_line() {
    let long = "\"\\\u{1}é€\n".repeat(PIECE_BYTES);
    for header in [None, Some(""), Some(&*long)] {
        let mut line = Vec::new();
        write(&mut line, 7, header).await.unwrap();
        let whole = serde_json::to_string(&Reply::File { size: 7, header: header.map(Into::into) }).unwrap();
        assert!(line == (whole + "\n").as_bytes());
    }
}
