//! Reads the options of `raftsearch node` from a TOML file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Command;
use toml::{Table, Value};

/// Makes the values in the file of `node --config` the defaults of that subcommand, so that flags and the environment
/// override them and all three are parsed alike.
pub fn apply_settings_file(command: Command) -> Result<Command> {
    let Ok(matches) = command.clone().ignore_errors(true).try_get_matches() else { return Ok(command) };
    let Some(path) = matches.subcommand_matches("node").and_then(|node| node.get_one::<PathBuf>("config")) else {
        return Ok(command);
    };
    let node_command = command.find_subcommand("node").context("there is no subcommand `node`")?.clone();
    let node_command = set_defaults(node_command, path).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(command.mut_subcommand("node", |_| node_command))
}

fn set_defaults(mut command: Command, path: &Path) -> Result<Command> {
    for (key, value) in std::fs::read_to_string(path)?.parse::<Table>()? {
        let id = key.replace('-', "_");
        if id == "config" || command.get_arguments().all(|argument| argument.get_id() != id.as_str()) {
            bail!("the key `{key}` is not an option of `raftsearch node`");
        }
        let values = match value {
            Value::Array(values) => values.into_iter().map(format_value).collect(),
            value => vec![format_value(value)],
        };
        command = command.mut_arg(id, |argument| argument.required(false).default_values(values));
    }
    Ok(command)
}

fn format_value(value: Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}
