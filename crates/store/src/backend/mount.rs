//! Reading from a mount that may hang. Once a file does, its reads fail at once: other nodes then read the
//! chunks, and this one loads from them.
//!
//! A read that has begun must be waited for, or its chunk would be read twice. Giving up on opening the file reads
//! nothing twice, so that is a step of its own, and most hangs are met there.

use std::{
    cell::RefCell,
    io,
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::Duration,
};

use chainload_watchdog::{Helper, Watchdog};
use tokio::sync::Semaphore;

use crate::{blocking, layout::OWN_FOLDER};

/// A call that has been given up on no longer counts.
const MAX_CALLS: usize = 24;
/// As long as a remote store gets when it answers nothing at all.
pub const STALL_TIMEOUT: Duration =
    if cfg!(test) { Duration::from_millis(100) } else { Duration::from_secs(12) };

/// For logins in a home directory, which may be on a mount too.
pub static HOME: LazyLock<Mount> = LazyLock::new(Mount::new);

thread_local! {
    /// Starting a thread for each read would cost more than a small read does. It ends with the pool's idle thread.
    static HELPER: RefCell<Helper> = RefCell::new(Helper::with_patience(STALL_TIMEOUT));
}

pub struct Mount {
    calls: Arc<Semaphore>,
    watchdog: Arc<Watchdog>,
}

impl Mount {
    pub fn new() -> Self {
        Self { calls: Semaphore::new(MAX_CALLS).into(), watchdog: Watchdog::irreplaceable().into() }
    }

    /// A small file, whole.
    pub async fn read(&self, path: PathBuf) -> io::Result<Vec<u8>> {
        self.call(path.clone(), STALL_TIMEOUT, |_| std::fs::read(path), |bytes, _| Ok(bytes)).await
    }

    /// `read` never runs if `open` is given up on. A long one should tell the watchdog of its headway.
    pub async fn call<F: Send + 'static, T: Send + 'static>(
        &self,
        file: PathBuf,
        open_patience: Duration,
        open: impl FnOnce(&Watchdog) -> io::Result<F> + Send + 'static,
        read: impl FnOnce(F, &Watchdog) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit = self.calls.clone().acquire_owned().await;
        let [watchdog, for_open, for_read] = [(); 3].map(|()| self.watchdog.clone());
        let hangs = |_| io::Error::new(io::ErrorKind::TimedOut, "the store's directory hangs");
        blocking(move || {
            let _permit = permit;
            HELPER.with_borrow_mut(|helper| {
                helper.has_stand_in = file.strip_prefix(OWN_FOLDER).is_ok_and(|it| it.starts_with("packs"));
                let file = watched_as(file);
                let opened = watchdog
                    .attempt_on(&file, open_patience, helper, move || open(&for_open))
                    .map_err(hangs)??;
                watchdog
                    .attempt_on(&file, STALL_TIMEOUT, helper, move || read(opened, &for_read))
                    .map_err(hangs)?
            })
        })
        .await
    }
}

/// The watchdog takes a folder's files to hang together. But one folder has the manifests of all versions, and one their records.
fn watched_as(file: PathBuf) -> PathBuf {
    let is_of_the_catalog = file.strip_prefix(OWN_FOLDER).is_ok_and(|it| it.iter().count() == 2);
    if is_of_the_catalog { file.join("alone") } else { file }
}

#[tokio::test]
async fn calls_that_never_end_time_out_and_give_up_their_places() {
    let (mount, mut releases) = (Mount::new(), Vec::new());
    let hang = |_| {
        let (release, stuck) = std::sync::mpsc::channel::<()>();
        releases.push(release);
        mount.call("file".into(), STALL_TIMEOUT, |_| Ok(()), move |(), _| Ok(stuck.recv()))
    };
    for outcome in futures::future::join_all((0..MAX_CALLS).map(hang)).await {
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
    let recovery = async {
        while mount.call("file".into(), STALL_TIMEOUT, |_| Ok(()), |(), _| Ok(())).await.is_err() {
            tokio::time::sleep(STALL_TIMEOUT / 10).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), recovery).await.unwrap();
}

#[tokio::test]
async fn a_mount_that_is_always_slow_to_open_is_read_once() {
    let (mount, (began, reads)) = (Mount::new(), std::sync::mpsc::channel());
    let attempt = || {
        let began = began.clone();
        let open = |_: &_| {
            std::thread::sleep(STALL_TIMEOUT / 2);
            Ok(())
        };
        mount.call("file".into(), STALL_TIMEOUT / 100, open, move |(), _| Ok(began.send(())))
    };
    let retries = async {
        while attempt().await.is_err() {
            tokio::time::sleep(STALL_TIMEOUT).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), retries).await.unwrap();
    assert_eq!(reads.try_iter().count(), 1);
}

#[tokio::test]
async fn an_open_that_comes_late_is_not_made_again() {
    let (mount, (began, opens)) = (Mount::new(), std::sync::mpsc::channel());
    let (release, late) = std::sync::mpsc::channel::<()>();
    let late = Arc::new(parking_lot::Mutex::new(late));
    let attempt = || {
        let (began, late) = (began.clone(), late.clone());
        let open = move |_: &_| Ok((began.send(()), late.lock().recv()));
        mount.call("file".into(), STALL_TIMEOUT, open, |_, _| Ok(()))
    };
    attempt().await.unwrap_err();
    drop(release);
    while attempt().await.is_err() {
        tokio::time::sleep(STALL_TIMEOUT).await;
    }
    let is_once = opens.try_iter().count() == 1;
    chainload_abilities::known_bug("B400", "it is made again", || assert!(is_once, "it is made again"));
}

#[test]
fn a_file_that_hangs_keeps_no_other_from_being_read() {
    let (Mount { watchdog, .. }, (_release, stuck)) = (Mount::new(), std::sync::mpsc::channel::<()>());
    let patient = &mut Helper::with_patience(Duration::from_secs(3600));
    watchdog.attempt_on("hung".as_ref(), STALL_TIMEOUT, patient, move || stuck.recv()).unwrap_err();
    let mut is_read = |file: &str| watchdog.attempt_on(file.as_ref(), STALL_TIMEOUT, patient, || ()).is_ok();
    assert!(is_read("sound") && !is_read("hung"));
}

#[test]
fn many_manifests_that_hang_keep_no_other_from_being_read() {
    let (Mount { watchdog, .. }, mut releases) = (Mount::new(), Vec::new());
    for file in (0..12).map(|it| watched_as(format!(".chainload/manifests/{it}").into())) {
        let (release, stuck) = std::sync::mpsc::channel::<()>();
        releases.push(release);
        let helper = &mut Helper::with_patience(STALL_TIMEOUT);
        watchdog.attempt_on(&file, STALL_TIMEOUT, helper, move || stuck.recv()).unwrap_err();
    }
    let patient = &mut Helper::with_patience(Duration::from_secs(3600));
    let read =
        watchdog.attempt_on(&watched_as(".chainload/manifests/sound".into()), STALL_TIMEOUT, patient, || ());
    assert_eq!(read, Ok(()));
}

#[test]
fn many_files_of_a_model_that_hang_keep_no_other_from_being_read() {
    let (Mount { watchdog, .. }, mut releases) = (Mount::new(), Vec::new());
    for file in (0..12).map(|it| watched_as(format!("model/{it}").into())) {
        let (release, stuck) = std::sync::mpsc::channel::<()>();
        releases.push(release);
        let helper = &mut Helper::with_patience(STALL_TIMEOUT);
        watchdog.attempt_on(&file, STALL_TIMEOUT, helper, move || stuck.recv()).unwrap_err();
    }
    let patient = &mut Helper::with_patience(Duration::from_secs(3600));
    let read = watchdog.attempt_on(&watched_as("model/sound".into()), STALL_TIMEOUT, patient, || ());
    chainload_abilities::known_bug("N5c", "Unavailable", || assert_eq!(read, Ok(())));
}
