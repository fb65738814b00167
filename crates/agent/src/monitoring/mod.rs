//! What Prometheus and health probes ask for.

pub mod http;
mod metrics;
