//! A real Prometheus, scraping a cluster's agents.

use std::{fs, net::SocketAddr, process::Command};

use anyhow::{Context, Result};
use chainload_lab::{Cluster, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{cli::Background, monitoring::get};

pub struct Prometheus {
    addr: SocketAddr,
    _process: Background,
    _home: TempDir,
}

impl Prometheus {
    /// Returns once every agent has been scraped.
    pub fn scraping(cluster: &Cluster) -> Result<Self> {
        let targets: Vec<_> = cluster.nodes.iter().map(|node| node.metrics_addr).collect();
        let job =
            json!({"job_name": "agents", "scrape_interval": "1s", "static_configs": [{"targets": targets}]});
        let home = tempfile::tempdir()?;
        fs::write(home.path().join("config.yml"), json!({"scrape_configs": [job]}).to_string())?;
        // The port is this cluster's alone.
        let addr = SocketAddr::from(([127, 0, 0, 90], cluster.nodes[0].addr.port()));
        let mut command = Command::new("prometheus");
        command.args(["--config.file=config.yml", "--storage.tsdb.path=data"]);
        command.arg(format!("--web.listen-address={addr}")).current_dir(&home);
        let process = Background::start(&mut command).context("install Prometheus (Debian: prometheus)")?;
        let prometheus = Self { addr, _process: process, _home: home };
        wait_until("every agent has been scraped", || {
            prometheus.value("sum(up)") == Some(targets.len() as f64)
        })?;
        Ok(prometheus)
    }

    /// Each series' labels, and its value now.
    pub fn series(&self, query: &str) -> Vec<(Value, f64)> {
        let escaped: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let body = get(self.addr, &format!("/api/v1/query?query={escaped}")).unwrap_or_default().1;
        let answer: Value = serde_json::from_str(&body).unwrap_or_default();
        let found = answer["data"]["result"].as_array().into_iter().flatten();
        found.filter_map(|it| Some((it["metric"].clone(), it["value"][1].as_str()?.parse().ok()?))).collect()
    }

    pub fn value(&self, query: &str) -> Option<f64> {
        self.series(query).first().map(|&(_, value)| value)
    }
}
