//! The agent's config file. Its keys are the agent's flags and its values become their defaults, so it
//! cannot drift from them, and flags and variables override it.

use std::{fs, path::PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Command;
use toml::{Table, Value};

pub fn apply(cli: Command) -> anyhow::Result<Command> {
    let Some(path) = named_file(&cli) else { return Ok(cli) };
    let agent = cli.find_subcommand("agent").expect("it has just been parsed").clone();
    let configure = || with_defaults(agent, parse(&fs::read_to_string(&path)?)?);
    let agent = configure().with_context(|| format!("cannot use {} as the config file", path.display()))?;
    Ok(cli.mut_subcommand("agent", |_| agent))
}

/// The parser's own error quotes the line, which may hold a password.
fn parse(text: &str) -> anyhow::Result<Table> {
    text.parse().map_err(|error: toml::de::Error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        anyhow::anyhow!("line {}: {}", before.filter(|&byte| byte == b'\n').count() + 1, error.message())
    })
}

fn named_file(cli: &Command) -> Option<PathBuf> {
    std::env::args_os().nth(1).filter(|word| word == "agent")?;
    let matches = cli.clone().ignore_errors(true).try_get_matches().ok()?;
    matches.subcommand_matches("agent")?.get_one("config").cloned()
}

fn with_defaults(mut agent: Command, settings: Table) -> anyhow::Result<Command> {
    for (key, value) in settings {
        let Some(flag) = agent.get_arguments().find(|flag| flag.get_long() == Some(&key)) else {
            bail!("`{key}` is not a setting; the keys are the flags in `chainload agent --help`");
        };
        ensure!(key != "config", "a config file cannot name another");
        let id = flag.get_id().clone();
        agent = agent.mut_arg(id, |flag| flag.required(false).default_value(text(value)));
    }
    Ok(agent)
}

fn text(value: Value) -> String {
    match value {
        Value::String(text) => text,
        Value::Array(values) => values.into_iter().map(text).collect::<Vec<_>>().join(","),
        other => other.to_string(),
    }
}
