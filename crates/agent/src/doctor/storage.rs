//! Whether this agent can read storage, and how fast. Given a version, it reads and verifies a sample.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_client::{ModelRef, doctor::Finding};
use chainload_model::{Digest, Manifest};
use chainload_store::StoreError;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::{CHECK_TIMEOUT, Doctor, cpu, size};

const MAX_SAMPLE_BYTES: u32 = 256 << 20;
const MAX_SAMPLE_TIME: Duration = Duration::from_secs(2);
/// About what a load keeps in flight.
const IN_FLIGHT_BYTES: u32 = 64 << 20;
const MAX_IN_FLIGHT: u32 = 16;

pub struct Report {
    pub finding: Finding,
    pub manifest: Option<Arc<Manifest>>,
    /// Bytes a second, to this one node.
    pub speed: Option<u64>,
    /// The share of the sample that coding would leave, or 1 without a sample.
    pub coded_size: f64,
}

pub async fn examine(doctor: &Doctor, model: Option<&ModelRef>) -> Report {
    let mut manifest = model.and_then(|model| doctor.cache.manifest(model.digest));
    let trial = async {
        let Some(model) = model else { return reach(doctor).await.map(|()| None) };
        let manifest = manifest.insert(doctor.store.manifest(model).await?.into());
        sample(doctor, model, manifest).await
    };
    let identity = doctor.store.identity().map(|it| format!(" (with {it})"));
    let store = format!("{}{}", doctor.store, identity.unwrap_or_default());
    let fail = |cause: String| {
        Finding::fail(
            "storage",
            format!("{store}: {cause}"),
            "until that is repaired, this node loads only from its peers",
        )
    };
    let (finding, sampled) = match timeout(CHECK_TIMEOUT + MAX_SAMPLE_TIME, trial).await {
        Ok(Ok(None)) => (Finding::ok("storage", format!("{store} answers")), None),
        Ok(Ok(Some(sampled @ (speed, _)))) => (
            Finding::ok("storage", format!("this node reads that version at {}/s", size(speed))),
            Some(sampled),
        ),
        Ok(Err(error @ StoreError::Denied { .. })) if model.is_none() => (
            fail(format!("{error} (a bucket that may not be listed says so too; name a version to be sure)")),
            None,
        ),
        Ok(Err(error)) => (fail(error.to_string()), None),
        Err(_) => (fail("it does not answer".to_owned()), None),
    };
    let (speed, coded_size) = sampled.unzip();
    Report { finding, manifest, speed, coded_size: coded_size.unwrap_or(1.0) }
}

/// A store that says that it lacks a version has been reached, and has let us in.
async fn reach(doctor: &Doctor) -> Result<(), StoreError> {
    match doctor.store.locate(&ModelRef { name: "doctor".to_owned(), digest: Digest::of(b"") }).await {
        Ok(_) | Err(StoreError::UnknownVersion(_)) => doctor.store.check_is_mounted().await,
        Err(error) => Err(error),
    }
}

/// Its speed, and its coded size.
async fn sample(
    doctor: &Doctor,
    model: &ModelRef,
    manifest: &Manifest,
) -> Result<Option<(u64, f64)>, StoreError> {
    let location = &doctor.store.locate(model).await?;
    let read = |id| async move {
        let chunk = manifest.chunk(id);
        let (file, (offset, len, hash)) =
            (&manifest.files()[chunk.file].path, (chunk.offset, chunk.len, chunk.hash));
        let path = location.path_of(file);
        let bytes = match doctor.store.read(&path, offset, len).await {
            Ok(bytes) if Digest::of(&bytes) == hash => bytes,
            Err(error) if !error.is_permanent() => return Err(error),
            bad => match doctor.store.read_elsewhere(model, location, file, (offset, len, hash)).await? {
                Some((_, bytes)) => bytes,
                None => {
                    return bad
                        .and(Err(StoreError::Invalid(format!("{path} has changed since it was published"))));
                }
            },
        };
        Ok((f64::from(chunk.len), cpu::coded_size(&bytes)))
    };
    let chunks_in = |bytes: u32| (bytes / manifest.chunk_bytes()).max(1);
    let stride = manifest.chunk_count().div_ceil(chunks_in(MAX_SAMPLE_BYTES)).max(1);
    let began = Instant::now();
    let ids = (0..manifest.chunk_count())
        .step_by(stride as usize)
        .take_while(|_| began.elapsed() < MAX_SAMPLE_TIME);
    let reads =
        stream::iter(ids).map(read).buffer_unordered(chunks_in(IN_FLIGHT_BYTES).min(MAX_IN_FLIGHT) as usize);
    let add = |(raw, coded), (len, size)| std::future::ready(Ok((raw + len, coded + len * size)));
    let (raw, coded) = reads.try_fold((0.0, 0.0), add).await?;
    Ok((raw > 0.0).then(|| ((raw / began.elapsed().as_secs_f64()) as u64, coded / raw)))
}
