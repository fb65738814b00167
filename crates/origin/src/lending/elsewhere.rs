//! A lender's read of a version that has several places, for a borrower that has no other way to the chunk.
//!
//! That borrower gives up before a read that hangs has failed. So no place is waited for: if the usual one fails or is silent,
//! the others are asked for one byte, and those that answer are read. A read that is only slow is not doubled.

use std::{pin::pin, time::Duration};

use chainload_model::{Chunk, Digest};
use chainload_store::{DEFAULT_CHUNK_BYTES, Location, Store, StoreError, Stretch};
use futures::{FutureExt, StreamExt, future::FusedFuture, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

/// Nearly all first bytes come within this. The usual place has it twice: for its read, and then for its one byte.
const HEAD_START: Duration = Duration::from_secs(1);
/// The read follows, and the borrower must have heard of both before it gives up.
const ANSWER: Duration = chainload_chain::Node::INQUIRY.checked_div(3).unwrap();

/// Changes `usual` if another place gave the chunk. Only the usual place's errors and wrong bytes are passed on.
pub async fn read(
    store: &Store,
    usual: &mut Location,
    places: &[Location],
    file: &str,
    Chunk { offset, len, hash, .. }: Chunk,
) -> Result<Vec<u8>, StoreError> {
    let path = usual.path_of(file);
    let answers =
        async |path: &str, limit| matches!(timeout(limit, store.read(path, offset, 1)).await, Ok(Ok(_)));
    let others = Vec::from_iter(places.iter().filter(|it| it.path_of(file) != path));
    let read = async {
        // `len` may be a peer's word.
        let room = Vec::with_capacity(len.min(DEFAULT_CHUNK_BYTES) as usize);
        let (bytes, outcome) = store.read_into(&Stretch::raw(path.clone(), offset, len), room).await;
        outcome.map(|()| bytes)
    };
    if others.is_empty() {
        return read.await;
    }
    let mut search = pin!(
        async {
            let mut answering = FuturesUnordered::new();
            for place in others {
                answering.push(async move { answers(&place.path_of(file), ANSWER).await.then_some(place) });
            }
            loop {
                if let Some(place) = answering.next().await?
                    && let Ok(bytes) = store.read(&place.path_of(file), offset, len).await
                    && Digest::of(&bytes) == hash
                {
                    return Some((place, bytes));
                }
            }
        }
        .fuse()
    );
    let search_if_silent = async {
        sleep(HEAD_START).await;
        if answers(&path, HEAD_START).await { None } else { search.as_mut().await }
    };
    let (place, bytes) = tokio::select! {
        read = read => match read {
            Err(error) if !error.is_permanent() && !search.is_terminated() => search.await.ok_or(error)?,
            read => return read,
        },
        Some(found) = search_if_silent => found,
    };
    usual.clone_from(place);
    Ok(bytes)
}
