//! The answer to `describe`. A header may be 32 MiB, and six times that as JSON, for each client that does not read.
//! So it goes out in pieces, straight from the manifest.

use chainload_client::protocol::Reply;
use tokio::io::{AsyncWrite, AsyncWriteExt};

const PIECE_BYTES: usize = 16 << 10;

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
