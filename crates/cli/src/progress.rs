//! A bar on a terminal, plain lines elsewhere, and nothing for work that is over at once.
//! It starts no thread: it moves when it is told something, and skips what it could not show at once.

use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressStyle};

use crate::{output, units::size};

const QUIET_AT_FIRST: Duration = Duration::from_millis(300);
const BETWEEN_LINES: Duration = Duration::from_secs(5);

pub struct Meter {
    label: String,
    started: Instant,
    may_draw: bool,
    bar: Option<ProgressBar>,
    last_line: Option<Instant>,
}

impl Meter {
    pub fn new(label: impl Into<String>) -> Self {
        Self { may_draw: io::stderr().is_terminal(), ..Self::in_lines(label) }
    }

    /// For a terminal that another program writes to as well.
    pub fn in_lines(label: impl Into<String>) -> Self {
        Self { label: label.into(), started: Instant::now(), may_draw: false, bar: None, last_line: None }
    }

    /// `total_bytes` is zero while it is unknown.
    pub fn show(&mut self, done_bytes: u64, total_bytes: u64, detail: &str) {
        if self.started.elapsed() < QUIET_AT_FIRST || !output::can_note_within(Duration::ZERO) {
            return;
        }
        let text = match total_bytes {
            0 => detail.to_owned(),
            _ => format!("{} of {}, {detail}", size(done_bytes), size(total_bytes)),
        };
        if self.may_draw {
            let bar = self.bar.get_or_insert_with(|| new_bar(&self.label));
            bar.update(|state| {
                state.set_len(total_bytes.max(1));
                state.set_pos(done_bytes);
            });
            bar.set_message(output::harmless(text));
        } else if self.last_line.is_none_or(|last| last.elapsed() >= BETWEEN_LINES) {
            self.last_line = Some(Instant::now());
            output::note(format_args!("{}: {text}", self.label));
        }
    }

    /// Says how long it took, if anything was shown at all.
    pub fn finish(self, outcome: &str) {
        let shown = self.bar.is_some() || self.last_line.is_some();
        let line = format!("{}: {outcome} in {:.1} s", self.label, self.started.elapsed().as_secs_f64());
        drop(self);
        if shown {
            output::note(line);
        }
    }
}

fn new_bar(label: &str) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:.bold} {bar:24.cyan/dim} {percent:>3}% {wide_msg}");
    // A bar that is dropped clears itself.
    ProgressBar::no_length().with_style(style.expect("the template is fixed")).with_prefix(label.to_owned())
}
