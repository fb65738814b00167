//! Lets one of many publishers copy a URL's model, while the others wait for its version.
//!
//! The one is whoever creates `.chainload/claims/HASH@1`, which it then keeps rewriting. If it stops, the others compete
//! for `@2`, and so on. A claim only saves downloads: two publishers that both go ahead publish the same version twice.
//! The next holder clears away the copies of those before it, whose folders have the numbers that end their claims.

use std::{fs, io::ErrorKind, process, sync::LazyLock, time::Duration};

use chainload_model::ModelRef;
use object_store::{Error::AlreadyExists, PutMode};
use tokio::time::{Instant, sleep};

use super::canonical::key;
use crate::{
    Store, StoreError,
    layout::{OWN_FOLDER, UPLOADER, UPLOADS, parse_path},
    retry::retrying,
};

const RENEW_EVERY: Duration = Duration::from_secs(2);
const LIFE: Duration = Duration::from_secs(15);
/// A waiter looks again after a tenth of its wait so far, so that a thousand of them do not burden the store.
const LEAST_PAUSE: Duration = Duration::from_millis(20);
const MAX_CLAIM_BYTES: usize = 1024;

/// Those who have the same see each other's processes.
static PROCESS_TABLE: LazyLock<Option<String>> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let (namespace, user) = (fs::read_link("/proc/self/ns/pid").ok()?, rustix::process::geteuid().as_raw());
    let is_ours = fs::read_link("/proc/self").ok()?.to_str()?.parse() == Ok(process::id());
    is_ours.then(|| format!("{}/{}/{user}", boot.trim(), namespace.display()))
});

pub enum Claimed {
    Published(ModelRef),
    Ours(Claim),
}

pub struct Claim {
    head: String,
    name: String,
    number: u32,
}

impl Store {
    /// Waits until `url` has been published, or it is our turn to publish it as `name`.
    pub async fn claim_url(
        &self,
        url: &str,
        name: &str,
        mut on_wait: impl FnMut(),
    ) -> Result<Claimed, StoreError> {
        let mut claim =
            Claim { head: format!("{OWN_FOLDER}/claims/{}", key(url)?), name: name.into(), number: 1 };
        let (began, mut last, mut changed) = (Instant::now(), None, Instant::now());
        loop {
            let path = claim.path(claim.number);
            let text = match retrying(|| self.read_whole(&path, MAX_CLAIM_BYTES)).await {
                Ok(bytes) => Some(String::from_utf8_lossy(&bytes).into_owned()),
                Err(StoreError::Missing(_)) => None,
                // It may be another user's, or absent from a bucket that we may not list.
                Err(StoreError::Denied { .. }) if claim.create(self).await? => break,
                Err(StoreError::Denied { .. }) => Some(String::new()),
                Err(error) => return Err(error),
            };
            let has_lapsed = text.as_deref().is_some_and(has_ended)
                || text.is_some() && text == last && changed.elapsed() > LIFE
                || text.is_some() && self.read(&claim.path(claim.number + 1), 0, 1).await.is_ok();
            if let Some(model) = self.published_from(url).await? {
                return Ok(Claimed::Published(model));
            }
            if text.is_none() && last.take().is_some() {
                // Its holder has failed, and deleted every claim.
                claim.number = 1;
            } else if text.is_none() && claim.create(self).await? {
                break;
            } else if has_lapsed {
                (claim.number, last) = (claim.number + 1, None);
            } else {
                if text != last {
                    (last, changed) = (text, Instant::now());
                }
                on_wait();
                sleep((began.elapsed() / 10).clamp(LEAST_PAUSE, RENEW_EVERY)).await;
            }
        }
        // The last holder may have finished since we looked.
        let Some(model) = self.published_from(url).await? else { return Ok(Claimed::Ours(claim)) };
        claim.keep_during(self, async {}).await;
        Ok(Claimed::Published(model))
    }

    pub async fn published_from(&self, url: &str) -> Result<Option<ModelRef>, StoreError> {
        match self.resolve_movable(url).await {
            Err(StoreError::NotAtSource(_)) => Ok(None),
            // A new store looks like a bare mount point, and `publish` may begin one.
            Err(StoreError::Unavailable { .. }) if self.check_is_mounted().await.is_err() => Ok(None),
            found => found.map(Some),
        }
    }
}

impl Claim {
    /// Renews it until `work` is over, and then deletes it. Gives whether another has taken over meanwhile.
    pub async fn keep_during(self, store: &Store, work: impl Future) -> bool {
        let clear = async {
            if let Err(error) = Box::pin(self.clear_earlier_copies(store)).await {
                tracing::warn!("cannot clear away a download that was given up: {error}");
            }
        };
        let mut work = Box::pin(futures::future::join(work, clear));
        while tokio::time::timeout(RENEW_EVERY, &mut work).await.is_err() {
            let path = self.path(self.number);
            _ = store.write_once(&path, text().into(), &path).await;
        }
        drop(work);
        // The others find the new holder's claim by way of ours.
        let is_overtaken = store.read(&self.path(self.number + 1), 0, 1).await.is_ok();
        if !is_overtaken {
            self.end(store).await;
        }
        is_overtaken
    }

    async fn clear_earlier_copies(&self, store: &Store) -> Result<(), StoreError> {
        let uploads = format!("{UPLOADS}/{}", self.name);
        for path in (1..self.number).map(|it| self.path(it)) {
            let text = retrying(|| store.read_whole(&path, MAX_CLAIM_BYTES)).await?;
            // Earlier releases' claims do not say which copy is theirs.
            let Some(ending) =
                String::from_utf8_lossy(&text).split_whitespace().nth(3).map(|it| format!("-{it}"))
            else {
                continue;
            };
            for folder in
                retrying(|| store.names_in(&uploads)).await?.iter().filter(|it| it.ends_with(&ending))
            {
                store.clear_abandoned(&format!("{uploads}/{folder}")).await?;
            }
        }
        Ok(())
    }

    async fn end(self, store: &Store) {
        for number in 1..=self.number {
            _ = store.delete_once(&self.path(number)).await;
        }
    }

    /// Whether we may go ahead. In a bucket that has no conditional writes, everybody may.
    async fn create(&self, store: &Store) -> Result<bool, StoreError> {
        let (objects, path) = (store.objects()?, parse_path(&self.path(self.number))?);
        let create = || async {
            match objects.put_opts(&path, text().into(), PutMode::Create.into()).await {
                Err(AlreadyExists { .. }) => Ok(false),
                Err(error) if !StoreError::is_unsupported(&error) => {
                    Err(StoreError::from_objects(&path, error))
                }
                _ => Ok(true),
            }
        };
        retrying(create).await
    }

    fn path(&self, number: u32) -> String {
        format!("{}@{number}", self.head)
    }
}

/// It differs each time.
fn text() -> String {
    let table = PROCESS_TABLE.as_deref().unwrap_or("-");
    format!("{table} {} {} {}\n", process::id(), fastrand::u64(..), *UPLOADER)
}

/// Whether we can see that the process that wrote this claim has ended.
fn has_ended(text: &str) -> bool {
    let pid = || {
        text.strip_prefix(PROCESS_TABLE.as_deref()?)?
            .strip_prefix(' ')?
            .split(' ')
            .next()?
            .parse::<u32>()
            .ok()
    };
    pid().is_some_and(|it| {
        fs::read_link(format!("/proc/{it}/exe")).is_err_and(|it| it.kind() == ErrorKind::NotFound)
    })
}
