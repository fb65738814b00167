//! How `run --early` tells its command what is arriving.

use std::env;

use serde_json::Value;

use super::Arriving;
use crate::Error;

/// A JSON list of [`Arriving`].
pub const ARRIVING_VARIABLE: &str = "CHAINLOAD_ARRIVING";
/// In place of a long `part`, an entry lists the variables whose values make up its JSON.
const PART_IN: &str = "part_in";
/// The kernel starts no program with a variable of more than 128 KiB.
const MOST_BYTES: usize = 120 << 10;

impl Arriving {
    /// What `run --early` started this process with, the main version first. Otherwise, nothing.
    pub fn inherited() -> Result<Vec<Self>, Error> {
        let Ok(list) = env::var(ARRIVING_VARIABLE) else { return Ok(Vec::new()) };
        let complete = |mut entry: Value| {
            if let Some(names) = entry[PART_IN].as_array() {
                let pieces = names.iter().filter_map(|name| env::var(name.as_str()?).ok());
                entry["part"] = serde_json::from_str(&String::from_iter(pieces))?;
            }
            serde_json::from_value(entry)
        };
        serde_json::from_str(&list)
            .and_then(|entries: Vec<Value>| entries.into_iter().map(complete).collect())
            .map_err(|error| Error::Protocol(format!("{ARRIVING_VARIABLE}: {error}")))
    }

    /// The variables from which [`Self::inherited`] reads these versions.
    pub fn variables<'a>(
        versions: impl Iterator<Item = &'a Self>,
    ) -> serde_json::Result<Vec<(String, String)>> {
        let mut entries = versions.map(serde_json::to_value).collect::<Result<Vec<_>, _>>()?;
        let (is_long, mut variables) = (serde_json::to_string(&entries)?.len() > MOST_BYTES, Vec::new());
        for entry in entries.iter_mut().filter(|_| is_long).filter_map(Value::as_object_mut) {
            let Some(part) = entry.remove("part").map(|it| it.to_string()) else { continue };
            let (mut rest, first) = (part.as_str(), variables.len());
            while !rest.is_empty() {
                let (piece, after) = rest.split_at(rest.floor_char_boundary(MOST_BYTES));
                variables.push((format!("{ARRIVING_VARIABLE}_{}", variables.len()), piece.to_owned()));
                rest = after;
            }
            entry.insert(PART_IN.into(), variables[first..].iter().map(|it| it.0.as_str()).collect());
        }
        variables.push((ARRIVING_VARIABLE.into(), serde_json::to_string(&entries)?));
        Ok(variables)
    }
}
