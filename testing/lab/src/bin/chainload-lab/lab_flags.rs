//! The flags that `demo`, `cluster`, `bench` and `chaos` share. The default rates are a thousandth of a
//! real fleet's, so a model of 64 MB takes as long as one of 64 GB would.

use std::path::PathBuf;

use anyhow::ensure;
use bytesize::ByteSize;
use chainload_lab::{Data, Rates, Registry, Shape, Spec, Tiers};
use clap::builder::{BoolishValueParser, RangedU64ValueParser};

use crate::product;

#[derive(clap::Args)]
#[command(next_help_heading = "The cluster")]
pub struct LabFlags {
    /// Agents in all
    #[arg(long, env = "CHAINLOAD_NODES", default_value = "24", value_parser = at_least_one())]
    nodes: usize,
    /// Racks to spread them over
    #[arg(long, env = "CHAINLOAD_RACKS", default_value = "3", value_parser = at_least_one())]
    racks: usize,
    /// The agents in each rack, such as 16,4,1, in place of --nodes and --racks
    #[arg(long, env = "CHAINLOAD_RACK_SIZES", value_name = "LIST", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["nodes", "racks"])]
    rack_sizes: Vec<usize>,
    /// Bytes a second on a node's link, each way; 0 is no limit, here and below
    #[arg(long, env = "CHAINLOAD_NODE_RATE", value_name = "RATE", default_value = "12.5MB", value_parser = parse_size)]
    node_rate: u64,
    /// Bytes a second on a rack's uplink, each way
    #[arg(long, env = "CHAINLOAD_UPLINK_RATE", value_name = "RATE", default_value = "25MB", value_parser = parse_size)]
    uplink_rate: u64,
    /// Bytes a second from storage, in all
    #[arg(long, env = "CHAINLOAD_STORAGE_RATE", value_name = "RATE", default_value = "40MB", value_parser = parse_size)]
    storage_rate: u64,
    /// Bytes a second from storage to any one node
    #[arg(long, env = "CHAINLOAD_STORAGE_NODE_RATE", value_name = "RATE", default_value = "2MB", value_parser = parse_size)]
    storage_node_rate: u64,
    /// Limit no rate, and put no proxy between agents
    #[arg(long, env = "CHAINLOAD_UNTHROTTLED", value_parser = BoolishValueParser::new())]
    unthrottled: bool,
    /// Bytes of fresh model
    #[arg(long, env = "CHAINLOAD_MODEL_SIZE", value_name = "SIZE", default_value = "64MB", value_parser = parse_size)]
    model_size: u64,
    /// What the model is made of [default: bf16, but random for chaos]
    #[arg(long, env = "CHAINLOAD_DATA", value_enum)]
    data: Option<Data>,
    /// Files in the model
    #[arg(long, env = "CHAINLOAD_FILES", default_value = "40", value_parser = at_least_one())]
    files: usize,
    /// Bytes under one checksum
    #[arg(long, env = "CHAINLOAD_CHUNK_SIZE", value_name = "SIZE", default_value = "128KiB", value_parser = parse_size)]
    chunk_size: u64,
    /// Start the etcd on the PATH, in place of the embedded registry
    #[arg(long, env = "CHAINLOAD_REAL_ETCD", value_parser = BoolishValueParser::new())]
    real_etcd: bool,
    /// The chainload that agents run [default: the one beside this program]
    #[arg(long, env = "CHAINLOAD_BINARY", value_name = "PATH")]
    binary: Option<PathBuf>,
    /// Keep the agents' logs under this folder
    #[arg(long, env = "CHAINLOAD_LOG_DIR", value_name = "DIR")]
    log_dir: Option<PathBuf>,
    /// More flags for every agent, such as --stealing false
    #[arg(last = true, value_name = "AGENT_FLAGS")]
    agent_args: Vec<String>,
}

impl LabFlags {
    /// A cluster with memory for `models` of the size asked.
    pub fn spec(&self, models: u64) -> anyhow::Result<Spec> {
        ensure!(self.model_size > 0, "--model-size must be at least one byte");
        let racks = self.racks.min(self.nodes);
        let even: Vec<_> = (0..racks).map(|rack| (self.nodes + racks - 1 - rack) / racks).collect();
        let binary = self.binary.clone().map_or_else(product::binary, Ok)?;
        let limit = |rate| (rate > 0 && !self.unthrottled).then_some(rate);
        // Each file is rounded up to whole pages, and each chunk has its hash.
        let room = self.model_size + self.model_size / 10 + (self.files as u64) * 4096 + (2 << 20);
        Ok(Spec {
            rates: Rates {
                node: limit(self.node_rate),
                uplink: limit(self.uplink_rate),
                storage: limit(self.storage_rate),
                storage_per_node: limit(self.storage_node_rate),
            },
            tiers: Tiers { ram: models * room, ..Tiers::default() },
            registry: if self.real_etcd { Registry::Etcd } else { Registry::Embedded },
            agent_args: self.agent_args.clone(),
            log_dir: self.log_dir.clone(),
            ..Spec::new(binary, if self.rack_sizes.is_empty() { &even } else { &self.rack_sizes })
        })
    }

    pub fn shape(&self, default: Data) -> Shape {
        let data = self.data.unwrap_or(default);
        Shape { bytes: self.model_size, files: self.files, chunk_bytes: self.chunk_size, data }
    }
}

/// A cluster, in a sentence or two.
pub fn describe(spec: &Spec) -> String {
    let Rates { node, uplink, storage, storage_per_node } = spec.rates;
    let [node, uplink, storage, each] = [node, uplink, storage, storage_per_node]
        .map(|rate| rate.map_or("unlimited".into(), |rate| format!("{}/s", size(rate))));
    let racks = if spec.racks.len() == 1 { "one rack".into() } else { format!("{} racks", spec.racks.len()) };
    format!(
        "{} agents in {racks}. Node links {node}, uplinks {uplink}, storage {storage} ({each} to one node).",
        spec.node_count()
    )
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

fn parse_size(text: &str) -> Result<u64, String> {
    text.parse().map(|size: ByteSize| size.0)
}

pub fn at_least_one() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..)
}
