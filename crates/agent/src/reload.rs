//! Reads the secret and the certificates again: on SIGHUP, and on a timer where nothing sends signals.

use std::{future::pending, io, time::Duration};

use chainload_wire::Security;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{error, info};

use crate::blocking;

/// From its return on, SIGHUP no longer ends the process.
pub fn start(security: Security, period: Option<Duration>) -> io::Result<()> {
    let mut hangup = signal(SignalKind::hangup())?;
    let tick = async move || match period {
        Some(period) => tokio::time::sleep(period).await,
        None => pending().await,
    };
    tokio::spawn(async move {
        loop {
            let was_asked = tokio::select! {
                _ = hangup.recv() => true,
                () = tick() => false,
            };
            let reloaded = security.clone();
            match blocking(move || reloaded.reload()).await {
                Ok(false) if !was_asked => {}
                Ok(changed) => {
                    info!(changed, secrets = security.secret_count(), "reloaded the secret and certificates")
                }
                Err(error) => error!(%error, "keeping the old secret and certificates"),
            }
        }
    });
    Ok(())
}
