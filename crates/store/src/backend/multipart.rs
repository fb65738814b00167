//! Writing a file of any size to a bucket. Each request is tried again by itself, since the bytes may come only once.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, PutPayload, path::Path};
use tokio::{
    io::{AsyncReadExt, DuplexStream},
    sync::Semaphore,
};

use super::remote::Remote;
use crate::{StoreError, retry::retrying};

/// In one file, on S3 and GCS.
const MOST_PARTS: u64 = 10_000;
const LEAST_PART_BYTES: u64 = 10 << 20;
const PARTS_IN_FLIGHT: usize = 8;
const PIPE_BYTES: usize = 1 << 20;

/// Of all files together: 320 MiB. Each file may hold one while it waits for bytes, so these must outnumber the files.
static ALL_PARTS: Semaphore = Semaphore::const_new(32);

impl Remote {
    /// A pipe for `size` bytes, and the work of storing them. That gives false, and stores nothing, if the pipe gets
    /// any other number. It closes the pipe when it fails.
    pub fn pipe_to(
        &self,
        path: Path,
        size: u64,
    ) -> (DuplexStream, impl Future<Output = Result<bool, StoreError>> + Send + use<>) {
        let ((pipe, bytes), remote) = (tokio::io::duplex(PIPE_BYTES), self.clone());
        (pipe, async move {
            remote.put(&path, size, bytes).await.map(|()| true).or_else(|error| error.map_or(Ok(false), Err))
        })
    }

    /// The error is `None` if `size` was wrong.
    async fn put(&self, path: &Path, size: u64, mut bytes: DuplexStream) -> Result<(), Option<StoreError>> {
        let (objects, failed) = (&self.objects()?, |error| StoreError::from_objects(path, error));
        let part_bytes = LEAST_PART_BYTES.max(size.div_ceil(MOST_PARTS));
        let Some(bucket) = self.multipart().filter(|_| size > part_bytes) else {
            let all = &next_part(&mut bytes, size, size).await?;
            retrying(|| async move { objects.put(path, all.clone()).await.map_err(failed) }).await?;
            return Ok(());
        };
        let id = &retrying(|| async move { bucket.create_multipart(path).await.map_err(failed) }).await?;
        let puts = stream::try_unfold((bytes, 0), |(mut bytes, number)| async move {
            let left @ 1.. = size.saturating_sub(number as u64 * part_bytes) else { return Ok(None) };
            let room = ALL_PARTS.acquire().await;
            let part = next_part(&mut bytes, part_bytes, left).await?;
            let put = async move {
                let _room = room;
                let put = || async { bucket.put_part(path, id, number, part.clone()).await.map_err(failed) };
                retrying(put).await.map_err(Some)
            };
            Ok(Some((put.boxed(), (bytes, number + 1))))
        });
        let puts = puts.try_buffered(PARTS_IN_FLIGHT).boxed();
        let upload = async {
            let parts: &Vec<_> = &puts.try_collect().await?;
            let complete = || async move {
                match bucket.complete_multipart(path, id, parts.clone()).await {
                    // If only its answer was lost, the bucket no longer knows the upload.
                    Err(_) if objects.head(path).await.is_ok_and(|it| it.size == size) => Ok(()),
                    outcome => outcome.map(drop).map_err(failed),
                }
            };
            retrying(complete).await.map_err(Some)
        };
        let outcome = upload.await;
        if outcome.is_err() {
            // A bucket charges for the parts of an upload that was never ended.
            _ = bucket.abort_multipart(path, id).await;
        }
        outcome
    }
}

/// The last one reads on, to see that nothing follows.
async fn next_part(
    bytes: &mut DuplexStream,
    part_bytes: u64,
    left: u64,
) -> Result<PutPayload, Option<StoreError>> {
    let len = left.min(part_bytes);
    let mut part = Vec::with_capacity(len as usize);
    _ = bytes.take(len + u64::from(len == left)).read_to_end(&mut part).await;
    if part.len() as u64 == len { Ok(part.into()) } else { Err(None) }
}
