//! The agent's flags for metrics and logs, and the start of its log.

use std::net::SocketAddr;

use tracing_subscriber::{Layer, filter::Targets, prelude::*};

use crate::log_limit::{self, LogLimit};

#[derive(clap::Args)]
#[command(next_help_heading = "Monitoring")]
pub struct Monitoring {
    // Gives metrics and health checks; neither gain nor cost was measured. Off, since the port has no
    // authentication. Turn it on for any fleet that is monitored. See journal/installing.md for the alerts, and
    // journal/peer-handshake.md for floods on it.
    /// Where to serve /metrics, /healthz and /readyz [default: nowhere]
    #[arg(long, env = "CHAINLOAD_METRICS_LISTEN", value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,
    /// How to write logs, which go to standard error
    #[arg(long, env = "CHAINLOAD_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// What to log, such as `warn` or `info,chainload_relay=debug`
    #[arg(long, env = "CHAINLOAD_LOG_LEVEL", value_name = "FILTER", default_value = "info", value_parser = parse_log_level)]
    log_level: Targets,
}

#[derive(Clone, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Monitoring {
    pub fn start_logs(&self) {
        // Complaining about a closed standard error, on standard error, would panic.
        let lines =
            tracing_subscriber::fmt::layer().with_writer(|| crate::output::Log).log_internal_errors(false);
        let lines = match self.log_format {
            LogFormat::Text => lines.with_target(false).boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        let filter = self.log_level.clone().with_target(log_limit::TARGET, tracing::Level::WARN);
        // It logs each failed request as an error. The registry logs an outage once.
        let filter = filter.with_target("kube_client", tracing::level_filters::LevelFilter::OFF);
        tracing_subscriber::registry().with(lines.and_then(LogLimit::default()).with_filter(filter)).init();
    }
}

/// The library takes any other bare word for a module's name, and then logs nothing else.
fn parse_log_level(text: &str) -> Result<Targets, &'static str> {
    // A template's unset value, which the library would take for `error`.
    let text = Some(text.trim_matches(',')).filter(|it| !it.is_empty()).unwrap_or("info");
    let is_clear = |it: &str| {
        it.contains('=')
            || it.starts_with("chainload")
            || !it.is_empty() && it.parse::<tracing::level_filters::LevelFilter>().is_ok()
    };
    let filter = text.parse().ok().filter(|_| text.split(',').all(is_clear));
    filter.ok_or("a level is error, warn, info, debug, trace or off, and may follow `MODULE=`")
}

#[test]
fn an_empty_log_level_is_the_default() {
    for text in ["", "info,"] {
        assert_eq!(parse_log_level(text), parse_log_level("info"));
    }
}
