use anyhow::ensure;
use chainload_client::doctor::{Diagnosis, Verdict};
use chainload_model::AnyRef;
use clap::builder::BoolishValueParser;

use super::Socket;
use crate::{output, units::parse_size};

#[derive(clap::Args)]
pub struct Args {
    /// Also read a sample of this version, or NAME:TAG, from storage, and estimate its load
    #[arg(value_name = "NAME@DIGEST")]
    model: Option<AnyRef>,
    #[command(flatten)]
    socket: Socket,
    /// Bytes a second, such as 12.5GB, for a link that does not tell its speed
    #[arg(long, env = "CHAINLOAD_LINK_SPEED", value_name = "SIZE", value_parser = parse_size)]
    link_speed: Option<u64>,
    // Lets a script stop at a warning; there is no gain to measure. Off, since a node with warnings still loads.
    // Turn it on to vet a new node. See journal/installing.md.
    /// Exit with 1 for a warning too, and not only for a failure
    #[arg(long, env = "CHAINLOAD_STRICT", value_parser = BoolishValueParser::new())]
    strict: bool,
    /// Print JSON
    #[arg(long, env = "CHAINLOAD_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.socket.client();
    let model = args.model.map(|model| client.resolve_any(&model)).transpose()?;
    let diagnosis = client.diagnose(model, args.link_speed)?;
    if args.json { output::json(&diagnosis) } else { output::line(render(&diagnosis)) }?;

    let least = if args.strict { Verdict::Warn } else { Verdict::Fail };
    let failed: Vec<_> =
        diagnosis.findings.iter().filter(|it| it.verdict >= least).map(|it| &*it.check).collect();
    ensure!(failed.is_empty(), "{} needs attention: {}", diagnosis.node, failed.join(", "));
    Ok(())
}

fn render(diagnosis: &Diagnosis) -> String {
    let rows = diagnosis.findings.iter().flat_map(|finding| {
        let verdict = match finding.verdict {
            Verdict::Ok => "ok",
            Verdict::Warn => "WARN",
            Verdict::Fail => "FAIL",
        };
        let advice = finding.advice.as_ref().map(|advice| format!("\t\t-> {advice}"));
        [format!("{}\t{verdict}\t{}", finding.check, finding.found)].into_iter().chain(advice)
    });
    output::table(&format!("CHECK\t\tFOUND ON {}", diagnosis.node), rows)
}
