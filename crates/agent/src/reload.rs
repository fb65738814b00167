//! Reads the secret and the certificates again: on SIGHUP, and on a timer where nothing sends signals.

use std::{future::pending, io, time::Duration};

use chainload_wire::Security;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{error, info, warn};

use crate::{Config, blocking, doctor::warn_of_setup};

/// Issuers that renew by themselves have done so by then, unless their certificates last only days.
pub const EXPIRY_NOTICE: Duration = Duration::from_secs(14 * 86_400);
const EXPIRY_REMINDER: Duration = Duration::from_secs(3600);

/// From its return on, SIGHUP no longer ends the process.
pub fn start(config: Config) -> io::Result<()> {
    let (security, period) = (config.security.clone(), config.reload_period);
    let mut hangup = signal(SignalKind::hangup())?;
    let tick = async move || match period {
        Some(period) => tokio::time::sleep(period).await,
        None => pending().await,
    };
    tokio::spawn(warn_of_expiry(security.clone()));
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
                    info!(changed, secrets = security.secret_count(), "reloaded the secret and certificates");
                    tokio::spawn(warn_of_setup(config.clone()));
                }
                Err(error) => error!(%error, "keeping the old secret and certificates"),
            }
        }
    });
    Ok(())
}

async fn warn_of_expiry(security: Security) {
    loop {
        if security.expires_within(Duration::ZERO) {
            error!("our TLS certificate has expired, and peers refuse it; renew it, and send SIGHUP");
        } else if security.expires_within(EXPIRY_NOTICE) {
            warn!("our TLS certificate expires within 14 days; renew it, and send SIGHUP");
        }
        tokio::time::sleep(EXPIRY_REMINDER).await;
    }
}
