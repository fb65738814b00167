//! `demo`, `bench`, `chaos` and `cluster`, as a person runs them.

use std::{
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::Result;
use chainload_lab::wait_until;
use rustix::process::{Pid, Signal, kill_process};

const LAB: &str = env!("CARGO_BIN_EXE_chainload-lab");
const SMALL: &str = "--nodes 4 --racks 2 --model-size 4MB --files 5";

fn product() -> PathBuf {
    Path::new(LAB).with_file_name("chainload")
}

fn lab(args: &str) -> Command {
    let mut command = Command::new(LAB);
    command.args(args.split(' '));
    // Testing the whole workspace builds the product, and the lab need not build it again.
    if product().exists() {
        command.env("CHAINLOAD_BINARY", product());
    }
    command
}

fn printed_by(args: &str) -> Result<String> {
    let output = lab(args).output()?;
    let stdout = String::from_utf8(output.stdout)?;
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    Ok(stdout)
}

#[test]
fn the_demo_loads_cold_from_one_copy_and_then_warm() -> Result<()> {
    let printed = printed_by(&format!("demo {SMALL}"))?;
    assert!(printed.contains("1.00 copies"), "{printed}");
    assert_eq!(printed.matches("every byte on every server").count(), 2, "{printed}");
    Ok(())
}

#[test]
fn the_benchmark_counts_what_each_mode_reads_and_cannot_beat_the_floor() -> Result<()> {
    for (mode, copies) in [("direct", 4.0), ("cold", 1.0), ("warm", 0.0), ("prefetched", 0.0)] {
        let report: serde_json::Value =
            printed_by(&format!("bench {SMALL} --json --data random --mode {mode}"))?.parse()?;
        assert_eq!(report["storage_copies"], copies, "{report}");
        assert!(
            copies == 0.0 || report["slowest_seconds"].as_f64() > report["floor_seconds"].as_f64(),
            "{report}"
        );
    }
    Ok(())
}

#[test]
fn the_benchmark_sends_weights_by_default_in_fewer_bytes_than_they_have() -> Result<()> {
    let report: serde_json::Value = printed_by(&format!("bench {SMALL} --json"))?.parse()?;
    assert_eq!(report["data"], "bf16");
    assert!(report["received_ratio"].as_f64().is_some_and(|ratio| ratio < 0.95), "{report}");
    Ok(())
}

#[test]
fn the_benchmark_times_a_rebooted_node_apart_from_the_healthy() -> Result<()> {
    let printed = printed_by(&format!("bench {SMALL} --fault reboot,nodes=head"))?;
    assert!(printed.contains("struck nodes waited"), "{printed}");
    assert!(printed.lines().last().is_some_and(|line| line.starts_with("slowest ")), "{printed}");
    Ok(())
}

#[test]
fn every_promise_holds_under_chaos() -> Result<()> {
    let printed =
        printed_by("chaos --seed 1 --rounds 4 --nodes 6 --racks 2 --model-size 4MB --files 5 --real-etcd")?;
    assert!(printed.starts_with("all five promises held"), "{printed}");
    Ok(())
}

#[test]
fn every_promise_holds_under_chaos_with_coded_chunks() -> Result<()> {
    let printed =
        printed_by("chaos --seed 2 --rounds 4 --nodes 6 --racks 2 --model-size 4MB --files 5 --data bf16")?;
    assert!(printed.starts_with("all five promises held"), "{printed}");
    Ok(())
}

#[test]
fn a_cluster_serves_the_model_it_names_and_leaves_nothing_after_ctrl_c() -> Result<()> {
    // As a script's background job, which starts with SIGINT ignored.
    let (asked, mut job) = (lab(&format!("cluster {SMALL}")), Command::new("sh"));
    job.args(["-c", r#"trap '' INT; exec "$@""#, "sh", LAB]).args(asked.get_args());
    job.envs(asked.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mut cluster = job.stdout(Stdio::piped()).spawn()?;
    let lines = BufReader::new(cluster.stdout.take().expect("it was piped")).lines().map_while(Result::ok);
    let advice: Vec<_> = lines.take_while(|line| !line.starts_with("Ctrl-C")).collect();
    let value = |name| advice.iter().find_map(|line| Some(line.split_once(name)?.1)).expect("it is printed");
    let (socket, store, model) = (value("CHAINLOAD_SOCKET="), value("CHAINLOAD_STORE="), value("MODEL="));
    let listing = Command::new(product()).args(["run", model, "--socket", socket, "--", "ls", "{}"]).output();

    kill_process(Pid::from_child(&cluster), Signal::INT)?;
    let ended = wait_until("it ends", || cluster.try_wait().is_ok_and(|status| status.is_some()));
    cluster.kill()?;
    ended?;
    assert!(String::from_utf8(listing?.stdout)?.contains("part-00000.bin"));
    wait_until("its files are gone", || !Path::new(socket).exists() && !Path::new(store).exists())?;
    let is_its_agent = |process: std::fs::DirEntry| {
        std::fs::read_to_string(process.path().join("cmdline")).is_ok_and(|words| words.contains(socket))
    };
    wait_until("its agents are gone", || !std::fs::read_dir("/proc").unwrap().flatten().any(is_its_agent))
}
