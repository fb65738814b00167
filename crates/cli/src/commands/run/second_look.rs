//! Root may have changed the leased files while `run` waited for a compile cache, so they are looked at again.
//!
//! The agent does that at once, since it watches them. But it may have gone or frozen meanwhile, so if it is slow we
//! hash them too, and take whichever proof comes first.

use std::{thread, time::Duration};

use chainload_client::{Client, Error, Lease, LoadOptions, ModelRef};
use parking_lot::Mutex;

use super::early;

/// A sound agent needs milliseconds, and hashing takes every core.
const HEAD_START: Duration = Duration::from_secs(1);

pub fn take(
    client: &Client,
    models: &[ModelRef],
    options: &LoadOptions,
    leases: Vec<Lease>,
) -> Result<Vec<Lease>, Error> {
    let (client, asking) = client.clone().cancellable();
    let asking = Mutex::new(Some(asking));
    let is_wanted = || asking.lock().is_some();
    let answer = thread::scope(|scope| {
        let hasher = thread::Builder::new().spawn_scoped(scope, || {
            thread::park_timeout(HEAD_START);
            if is_wanted() && leases.iter().all(|it| it.proves_sound(&is_wanted)) {
                *asking.lock() = None;
            }
        });
        let answer =
            client.load_for_any_program(&models[0], &models[1..], options, |_| {}, early::say_why_not);
        *asking.lock() = None;
        hasher.iter().for_each(|it| it.thread().unpark());
        answer
    });
    match answer {
        Err(Error::Cancelled) => Ok(leases),
        answer => answer,
    }
}
