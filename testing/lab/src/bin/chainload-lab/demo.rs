use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use chainload_lab::{Cluster, Data, Fault, Model, NodeId, PATIENCE, bench::Restart};
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};

use crate::lab_flags::{LabFlags, describe, size};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    lab: LabFlags,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let spec = args.lab.spec(1)?;
    anyhow::ensure!(spec.rates.node.is_some(), "the demo needs throttled links; `bench` does not");
    println!("{}", describe(&spec));
    let cluster = Cluster::start(spec)?;
    let shape = args.lab.shape(Data::Bf16);
    let model = cluster.publish("demo", shape)?;
    let (nodes, spec) = (cluster.nodes.len(), &cluster.spec);
    println!("Published {} of {} as {}", size(model.bytes), shape.data, model.reference);

    println!("\nCold restart: all {nodes} servers ask for it at once.");
    let floor = spec.floor_seconds(model.bytes).expect("node links are throttled");
    let timeout = PATIENCE + Duration::from_secs_f64(floor * nodes as f64);
    let restart = Restart { cluster: &cluster, model: &model, nodes: cluster.all().collect(), timeout };
    let mut board = Board::new(&cluster, &model);
    let cold = restart.with_agents(Vec::new(), |ready| board.show(ready))?;
    let (slowest, copies) = (cold.slowest_seconds, cold.storage_copies);
    println!("  slowest wait   {slowest:.2} s, {:.2} times the raw floor", slowest / floor);
    println!("  raw floor      {floor:.2} s: the least that these links need for random bytes");
    let wire = cold.received_ratio.expect("node links are throttled");
    println!("  on the wire    {wire:.2} bytes for each byte delivered");
    println!("  from storage   {copies:.2} copies, for {nodes} servers");
    println!("  checked        every byte on every server");
    let direct_rates = [spec.rates.storage.map(|rate| rate / nodes as u64), spec.rates.storage_per_node];
    if let Some(rate) = direct_rates.into_iter().flatten().min() {
        let seconds = model.bytes as f64 / rate as f64;
        println!("  Reading storage directly, they would need at least {seconds:.1} s.");
    }

    println!("\nWarm restart: they ask again, with every network cable pulled.");
    let _unplugged = cluster.strike(Fault::Unplug, &restart.nodes)?;
    let warm = restart.with_agents(Vec::new(), |_| ())?;
    println!("  slowest wait   {:.2} s", warm.slowest_seconds);
    println!("  checked        every byte on every server");
    println!("\nTo try commands on such a cluster yourself, start it with `cluster` in place of `demo`.",);
    Ok(())
}

/// A bar for each rack on a terminal, and a line a second elsewhere.
struct Board<'c> {
    cluster: &'c Cluster,
    model: &'c Model,
    bars: Vec<ProgressBar>,
    last_line: Instant,
}

impl<'c> Board<'c> {
    fn new(cluster: &'c Cluster, model: &'c Model) -> Self {
        let style = ProgressStyle::with_template("  {prefix:<8} {bar:24.cyan/dim} {percent:>3}%  {wide_msg}");
        let (style, all) = (style.expect("the template is fixed"), MultiProgress::new());
        let bar = |rack| {
            all.add(
                ProgressBar::new(model.bytes).with_style(style.clone()).with_prefix(format!("rack-{rack}")),
            )
        };
        Self {
            cluster,
            model,
            bars: (0..cluster.spec.racks.len()).map(bar).collect(),
            last_line: Instant::now(),
        }
    }

    fn show(&mut self, ready: &[NodeId]) {
        let (cluster, total) = (self.cluster, self.model.bytes);
        let reads = cluster.reads(self.model);
        let held = |node: &NodeId| {
            if ready.contains(node) { total } else { cluster.received_bytes(*node).min(total) }
        };
        for (rack, bar) in self.bars.iter().enumerate() {
            let nodes = cluster.rack(rack);
            let done = nodes.iter().filter(|node| ready.contains(node)).count();
            let from_storage = size(reads.only(|read| read.rack == rack).bytes());
            bar.set_message(format!("{done} of {} ready, {from_storage} from storage", nodes.len()));
            bar.set_position(nodes.iter().map(held).min().unwrap_or(0));
            if ready.len() == cluster.nodes.len() {
                bar.finish();
            }
        }
        if !io::stderr().is_terminal() && self.last_line.elapsed() >= Duration::from_secs(1) {
            self.last_line = Instant::now();
            let least = cluster.all().map(|node| held(&node)).min().unwrap_or(0);
            eprintln!("  the slowest has {} of {}", size(least), size(total));
        }
    }
}
