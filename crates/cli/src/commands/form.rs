//! How a command that otherwise prints a line or two gives its result.

use std::{fmt::Display, io};

use serde_json::Value;

use crate::output;

#[derive(clap::Args, Clone, Copy)]
pub struct Form {
    // No variable: a script that exports CHAINLOAD_JSON for listings still takes a bare version from `publish`.
    /// Print the result as a line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Form {
    pub fn print(self, value: Value, text: impl Display) -> io::Result<()> {
        if self.json { output::json(&value) } else { output::line(text) }
    }

    /// For a command that says nothing to people when all is well.
    pub fn print_if_json(self, value: Value) -> io::Result<()> {
        if self.json { output::json(&value) } else { Ok(()) }
    }
}
