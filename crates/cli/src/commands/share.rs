//! `--at-least`: how much of a large fleet is enough, since some node of it is always dead.

use std::str::FromStr;

/// A percentage may have four decimals.
const WHOLE: u64 = 1_000_000;

#[derive(Clone, Copy, clap::Args)]
pub struct Share {
    // One dead node then fails no script; there is no speed to measure. Off, so that exit code 0 speaks for every node.
    // Turn it on where the rest can catch up by themselves, as after `prefetch`. See journal/large-fleets.md.
    /// Succeed with this share of the nodes, such as 99%; the rest are still named [default: all]
    #[arg(long, env = "CHAINLOAD_AT_LEAST", value_name = "PERCENT")]
    at_least: Option<Millionths>,
}

#[derive(Clone, Copy)]
struct Millionths(u64);

impl Share {
    /// Whether `done` of these `nodes` excuse the others.
    pub fn excuses_the_rest(self, done: usize, nodes: usize) -> bool {
        self.at_least.is_some_and(|least| done < nodes && done as u64 * WHOLE >= nodes as u64 * least.0)
    }
}

impl FromStr for Millionths {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let percent = text.strip_suffix('%').and_then(|it| it.parse::<f64>().ok());
        let parts = percent.map(|it| (it * (WHOLE / 100) as f64).round() as u64);
        parts.filter(|it| (1..=WHOLE).contains(it)).map(Self).ok_or("a share looks like 99% or 99.5%")
    }
}

#[test]
fn a_share_is_never_rounded_in_favour_of_success() {
    let excuses =
        |text: &str, done, nodes| Share { at_least: text.parse().ok() }.excuses_the_rest(done, nodes);
    assert!(excuses("99%", 2376, 2400) && excuses("99.9%", 999, 1000) && excuses("57%", 57, 100));
    assert!(!excuses("99%", 2375, 2400) && !excuses("99%", 98, 99) && !excuses("1%", 0, 0));
    assert!(
        ["99", "0.99", "0%", "-5%", "101%", "NaN%", "inf%"]
            .iter()
            .all(|it| it.parse::<Millionths>().is_err())
    );
}
