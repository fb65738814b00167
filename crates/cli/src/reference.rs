//! Writes the pages of `docs/reference` on flags and exit codes, and fails if one is stale.

use clap::{Arg, Command, CommandFactory};
use expect_test::expect_file;
use strum::{EnumMessage, IntoEnumIterator};

use crate::{Cli, exit::Failure};

const NOTICE: &str =
    "<!-- Generated from the code by `UPDATE_EXPECT=1 cargo test --workspace reference_page`. -->";

const COMMANDS: &str = "# Commands and flags

A flag overrides its variable. Each of the agent's flags is also a key in its [config file](../guides/operating.md), which both override.
A size is like `640GB`, `4MiB` or `4096`, and a time is like `90` (seconds) or `5m`.

| command | what it does |
| --- | --- |
";

const EXIT_CODES: &str = "# Exit codes

Once `chainload run` has started its command, it ends as that command does, with the same code or signal, unless the model fails under it.
Chainload's own codes follow `sysexits.h`, `timeout` and the shell, so that they rarely clash with a command's. The cause is on standard error.

| code | meaning |
| --: | --- |
| 0 | Success. |
";

#[test]
fn reference_page_of_commands_is_current() {
    let mut cli = Cli::command().disable_help_subcommand(true).disable_help_flag(true);
    cli.build();
    let mut page = format!("{NOTICE}\n\n{COMMANDS}");
    for command in cli.get_subcommands().filter(|it| !it.is_hide_set()) {
        let (name, about) = (command.get_name(), command.get_about().expect("every command has help"));
        page += &row(&[format!("[`{name}`](#chainload-{name})"), about.to_string()]);
    }
    page.extend(cli.get_subcommands_mut().filter(|it| !it.is_hide_set()).map(section));
    expect_file!["../../../docs/reference/commands.md"].assert_eq(&page);
}

#[test]
fn reference_page_of_exit_codes_is_current() {
    let mut page = format!("{NOTICE}\n\n{EXIT_CODES}");
    for failure in Failure::iter() {
        let meaning = failure.get_documentation().expect("every exit code has a comment");
        page += &row(&[(failure as u8).to_string(), meaning.into()]);
    }
    expect_file!["../../../docs/reference/exit-codes.md"].assert_eq(&page);
}

fn section(command: &mut Command) -> String {
    let usage = command.render_usage().to_string().replace("Usage: ", "");
    let about = command.get_long_about().or(command.get_about()).expect("every command has help");
    let mut text = format!("\n## chainload {}\n\n{about}\n\n```text\n{usage}\n```\n", command.get_name());
    let mut args: Vec<_> = command.get_arguments().filter(|arg| !arg.is_hide_set()).collect();
    args.sort_by_key(|arg| (arg.get_help_heading().is_some(), !arg.is_positional()));
    for group in args.chunk_by(|a, b| a.get_help_heading() == b.get_help_heading()) {
        text.extend(group[0].get_help_heading().map(|heading| format!("\n### {heading}\n")));
        text += "\n| argument | meaning | default | variable |\n| --- | --- | --- | --- |\n";
        text.extend(group.iter().copied().map(argument));
    }
    text
}

fn argument(arg: &Arg) -> String {
    let help = arg.get_long_help().or(arg.get_help()).map(ToString::to_string).unwrap_or_default();
    // A default that is worked out later is known only to the help.
    let (mut meaning, mut default) = (help.clone(), String::new());
    if let Some((before, rest)) = help.split_once(" [default: ") {
        let (words, after) = rest.split_once(']').expect("the bracket is closed");
        (meaning, default) = (format!("{before}{after}"), words.into());
    }
    if arg.get_action().takes_values() {
        default.extend(arg.get_default_values().iter().map(|value| format!("`{}`", value.display())));
        let choices = arg.get_possible_values().into_iter().map(|choice| match choice.get_help() {
            Some(help) => format!("`{}` ({help})", choice.get_name()),
            None => format!("`{}`", choice.get_name()),
        });
        if let Some(choices) = choices.reduce(|all, next| format!("{all}, {next}")) {
            let stop = if meaning.is_empty() || meaning.ends_with('.') { "" } else { "." };
            meaning += &format!("{stop} One of {choices}");
        }
    }
    let variable = arg.get_env().map(|name| format!("`{}`", name.display()));
    row(&[format!("`{arg}`"), meaning, default, variable.unwrap_or_default()])
}

fn row(cells: &[String]) -> String {
    let cells: Vec<_> = cells.iter().map(|cell| cell.trim().replace('\n', " ").replace('|', r"\|")).collect();
    format!("| {} |\n", cells.join(" | "))
}
