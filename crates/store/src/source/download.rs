//! Reads a source's blobs from end to end, for a copy in the store. That needs no `Range`, and allows any compression.

use futures::{StreamExt, stream};
use reqwest::StatusCode;
use tokio::sync::mpsc::Sender;

use super::{
    Sources,
    hub::Revision,
    listing::Checksum,
    oci::{artifact::Artifact, descriptor::Descriptor},
    web,
};
use crate::{Selection, StoreError, retry::retrying};

const SPAN_BYTES: u64 = 8 << 20;

/// What a source has one checksum for.
pub struct Download {
    pub path: String,
    pub size: u64,
    pub(super) checksum: Checksum,
    pub(super) content: Content,
}

pub(super) enum Content {
    File(String),
    /// Only its first bytes can tell whether it is a file or an archive.
    Layer(Descriptor),
}

impl Sources {
    /// With the URL of the one commit or digest that they belong to, and [all that commit's names](super::listing::Listing).
    /// Layers come in their image's order.
    pub async fn downloads(
        &self,
        url: &str,
        selection: &Selection,
    ) -> Result<(String, Vec<Download>, Vec<String>), StoreError> {
        if !url.starts_with("hf://") {
            let (exact, layers) = url.parse::<Artifact>()?.downloads(self, selection).await?;
            return Ok((exact, layers, Vec::new()));
        }
        let listing = url.parse::<Revision>()?.list(&self.web).await?;
        let downloads = listing.blobs.into_iter().filter_map(|mut blob| {
            let content = Content::File(blob.files.pop().filter(|it| selection.takes(&it.name))?.name);
            Some(Download { path: blob.path, size: blob.size, checksum: blob.checksum, content })
        });
        Ok((listing.folder, downloads.collect(), listing.hub_names))
    }

    /// Sends all its bytes in order, with this many requests under way. It stops if nobody listens.
    pub async fn fetch(
        &self,
        blob: &Download,
        width: usize,
        pieces: Sender<Vec<u8>>,
    ) -> Result<(), StoreError> {
        let Download { path, size, .. } = blob;
        let (place, sent) = (self.place(path)?, std::cell::Cell::new(0));
        // A server that ignores `Range` sends everything, and may do so for any request.
        let take_in_one = async |is_probe: bool| {
            let range =
                if is_probe { "bytes=0-0".into() } else { format!("bytes={}-{}", sent.get(), size - 1) };
            let mut answer = self.open_in_time(path, &place, &range).await?;
            let mut seen = match answer.status() {
                StatusCode::PARTIAL_CONTENT if is_probe => return Ok(false),
                StatusCode::PARTIAL_CONTENT => sent.get(),
                _ => 0,
            };
            while let Some(piece) = web::next_piece(path, &mut answer).await? {
                let new = &piece[(sent.get() - seen).min(piece.len() as u64) as usize..];
                seen += piece.len() as u64;
                if seen > *size {
                    return Err(StoreError::damaged(path, "it is longer than the source says"));
                }
                sent.set(sent.get().max(seen));
                if pieces.send(new.to_vec()).await.is_err() || seen == *size && !is_probe {
                    return Ok(true);
                }
            }
            if seen < *size { Err(web::unavailable(path, "the answer ended early")) } else { Ok(true) }
        };
        if *size == 0 || retrying(|| take_in_one(true)).await? {
            return Ok(());
        }
        let read =
            |start| retrying(move || self.read_to_vec(path, start, SPAN_BYTES.min(size - start) as u32));
        let mut spans =
            stream::iter((sent.get()..*size).step_by(SPAN_BYTES as usize)).map(read).buffered(width);
        while let Some(span) = spans.next().await {
            let span = match span {
                Err(StoreError::Invalid(_)) => {
                    drop(spans);
                    return retrying(|| take_in_one(false)).await.map(drop);
                }
                span => span?,
            };
            sent.set(sent.get() + span.len() as u64);
            if pieces.send(span).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}
