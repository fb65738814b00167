//! What `run` says of a load.

use chainload_client::{Error, Progress};

use crate::units;

/// A refusal names the model already.
pub fn explain(error: Error, label: &str) -> anyhow::Error {
    match error {
        Error::Refused(_) => anyhow::Error::new(error),
        _ => anyhow::Error::new(error).context(format!("cannot load {label}")),
    }
}

pub fn detail(progress: &Progress) -> String {
    let pace = progress.seconds_left().map(|left| {
        format!(
            "{} at {}/s, {}",
            progress.stage,
            units::size(progress.bytes_per_second),
            units::time_left(left)
        )
    });
    let wait = progress.waiting_for.as_ref().map(|what| format!("waiting for {what}"));
    let said = pace.into_iter().chain(wait).reduce(|pace, wait| format!("{pace}; {wait}"));
    said.unwrap_or_else(|| progress.stage.to_string())
}
