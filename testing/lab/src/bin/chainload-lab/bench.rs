use std::time::Duration;

use anyhow::ensure;
use chainload_lab::{
    Cluster, Data, Fault, Planned,
    bench::{Report, Restart},
};
use clap::builder::BoolishValueParser;

use crate::lab_flags::{LabFlags, at_least_one, describe, size};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, env = "CHAINLOAD_MODE", value_enum, default_value = "cold")]
    mode: Mode,
    /// Load on only this many nodes, spread evenly; the rest stay idle [default: all]
    #[arg(long, env = "CHAINLOAD_LOADERS", value_parser = at_least_one())]
    loaders: Option<usize>,
    /// A fault, such as freeze,nodes=3+5,at=2,for=20 or slow-storage=0.05,nodes=head; may be repeated
    #[arg(long = "fault", env = "CHAINLOAD_FAULT", value_name = "FAULT", value_delimiter = ' ')]
    #[arg(long_help = fault_help())]
    faults: Vec<Planned>,
    /// Fail if a node still waits after this long
    #[arg(long, env = "CHAINLOAD_TIMEOUT", value_name = "TIME", default_value = "10m")]
    #[arg(value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Print one line of JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
    #[command(flatten)]
    lab: LabFlags,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Mode {
    /// No node has the model
    Cold,
    /// No agents: every node downloads the model from storage for itself
    Direct,
    /// Every node has loaded it before
    Warm,
    /// `chainload prefetch` has staged it on every node, and then the network is cut
    Prefetched,
}

#[derive(serde::Serialize)]
struct Json<'a> {
    mode: Mode,
    data: Data,
    agent_flags: &'a [String],
    #[serde(flatten)]
    report: &'a Report,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let spec = args.lab.spec(1)?;
    let (nodes, loaders) = (spec.node_count(), args.loaders.unwrap_or(spec.node_count()));
    ensure!(loaders <= nodes, "--loaders is {loaders}, but there are only {nodes} nodes");
    ensure!(args.mode != Mode::Direct || args.faults.is_empty(), "--mode direct takes no --fault");
    eprintln!("{}", describe(&spec));
    let cluster =
        if args.mode == Mode::Direct { Cluster::without_agents(spec) } else { Cluster::start(spec) }?;
    let shape = args.lab.shape(Data::Bf16);
    let model = cluster.publish("bench", shape)?;
    let nodes = (0..loaders).map(|loader| loader * nodes / loaders).collect();
    let restart = Restart { cluster: &cluster, model: &model, nodes, timeout: args.timeout };
    let report = match args.mode {
        Mode::Cold => restart.with_agents(args.faults, |_| ())?,
        Mode::Direct => restart.direct()?,
        Mode::Warm => {
            restart.with_agents(Vec::new(), |_| ())?;
            restart.with_agents(args.faults, |_| ())?
        }
        Mode::Prefetched => {
            let staged = cluster.cli(0, &["prefetch", &model.reference])?;
            ensure!(staged.status.success(), "{}", String::from_utf8_lossy(&staged.stderr));
            let _unplugged = cluster.strike(Fault::Unplug, &restart.nodes)?;
            restart.with_agents(args.faults, |_| ())?
        }
    };
    if args.json {
        let json = Json {
            mode: args.mode,
            data: shape.data,
            agent_flags: &cluster.spec.agent_args,
            report: &report,
        };
        println!("{}", serde_json::to_string(&json)?);
        return Ok(());
    }
    println!("{}", summary(&report, shape.data));
    Ok(())
}

fn summary(report: &Report, data: Data) -> String {
    let Report { loading_nodes, storage_copies, rack_rereads, median_seconds, slowest_seconds, .. } = report;
    let mut lines = vec![
        format!("loaded {} of {data} on {loading_nodes} nodes, every byte checked", size(report.model_bytes)),
        format!(
            "storage served {storage_copies:.3} copies, {rack_rereads:.3} of them to a rack that had one"
        ),
    ];
    lines.extend(
        report.received_ratio.map(|ratio| format!("links took in {ratio:.3} times what was asked for")),
    );
    lines.push(format!("agents used {:.2} CPU-seconds", report.agent_cpu_seconds));
    for blow in &report.faults {
        lines.push(format!("{:?} struck {:?} at {:.2} s", blow.fault, blow.nodes, blow.at));
    }
    lines.extend(
        report.slowest_struck_seconds.map(|seconds| format!("struck nodes waited up to {seconds:.3} s")),
    );
    lines.extend(
        report.floor_seconds.map(|floor| format!("raw floor {floor:.3} s, the least for random bytes")),
    );
    lines.push(format!("median {median_seconds:.3} s\nslowest {slowest_seconds:.3} s"));
    lines.join("\n")
}

fn fault_help() -> String {
    let kinds = Fault::KINDS.map(|(name, _)| name).join(", ");
    format!(
        "A fault, written KIND[=SHARE][,nodes=WHO][,at=SECONDS][,for=SECONDS]; may be repeated.\n\n\
         KIND is one of {kinds}. The slow ones leave SHARE of the rate, 0.05 by default. WHO is 3, 3+5+9, \
         rack:2, all, or by default head: the node that read storage last. Without for=, the fault lasts \
         until the other nodes have finished.\n\n\
         For instance: freeze,nodes=3+5,at=2,for=20 or slow-storage=0.1,nodes=head"
    )
}
