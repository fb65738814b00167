//! Notices any change to what agents send each other. Postcard knows fields and variants only by their
//! order, so a type's definition is its encoding, and the snapshot is those definitions.

use std::{fs, path::Path};

use chainload_wire::PROTOCOL_VERSION;
use walkdir::WalkDir;

const SOURCES: [&str; 9] = [
    "agent/src/fleet",
    "agent/src/report.rs",
    "client/src/command.rs",
    "chain/src",
    "model/src",
    "origin/src",
    "rdma/src",
    "relay/src",
    "transport/src",
];
/// Serialized, but never sent to a peer in postcard.
const NOT_SENT: [&str; 6] = ["Attributes", "ShortRef", "Status", "Tier", "TransferStatus", "UpstreamStatus"];

const ADVICE: &str = "If this version has been released, raise PROTOCOL_VERSION and follow docs/guides/upgrading.md. \
    Then accept the change with `INSTA_UPDATE=always cargo test --test cluster protocol::`.";

#[test]
fn messages_between_agents_change_only_on_purpose() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let files = SOURCES.iter().flat_map(|source| WalkDir::new(crates.join(source))).map(Result::unwrap);
    let texts = files.filter(|file| file.file_type().is_file()).map(|file| fs::read_to_string(file.path()));
    let mut definitions: Vec<_> = texts.flat_map(|text| serialized_items(&text.unwrap())).collect();
    definitions.sort();
    insta::with_settings!({ description => ADVICE, omit_expression => true }, {
        insta::assert_snapshot!(format!("version_{PROTOCOL_VERSION}"), definitions.join("\n"));
    });
}

/// Without comments or visibility. `rustfmt` has put each item's first and last line at the margin.
fn serialized_items(source: &str) -> Vec<String> {
    let items = source.split("\n\n").fold(Vec::<String>::new(), |mut items, paragraph| {
        match items.last_mut().filter(|_| paragraph.starts_with(' ')) {
            Some(item) => *item += &format!("\n{paragraph}"),
            None => items.push(paragraph.to_owned()),
        }
        items
    });
    let is_marker = |line: &str| {
        let derives = |name| line.starts_with("#[derive(") && line.contains(name);
        line.starts_with("impl Serialize") || derives("Serialize") || derives("Deserialize")
    };
    let is_sent = |item: &str| {
        !NOT_SENT
            .iter()
            .any(|name| item.contains(&format!("struct {name} ")) || item.contains(&format!("enum {name} ")))
    };
    let bare = |item: &String| {
        let lines =
            item.lines().filter(|line| !line.trim().starts_with("//") && !line.starts_with("#[derive("));
        lines.map(|line| line.replace("pub(crate) ", "").replace("pub ", "") + "\n").collect()
    };
    items.iter().filter(|item| item.lines().any(is_marker) && is_sent(item)).map(bare).collect()
}
