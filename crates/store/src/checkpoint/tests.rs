use std::collections::BTreeMap;

use proptest::{prelude::*, sample::Index};
use serde_json::json;

use super::{
    claim::{Claim, Ends, Need},
    rule::{Verdict, judge},
};

type Folder = BTreeMap<String, Vec<u8>>;

fn claim(path: &str, bytes: &[u8]) -> Claim {
    let mut ends = Ends::new(path, bytes.len() as u64);
    loop {
        let before = ends.head.len() + ends.tail.len();
        match ends.claim() {
            Ok(claim) => return claim,
            Err(Need::Head(count)) => ends.head = bytes[..count as usize].into(),
            Err(Need::Tail(count)) => ends.tail = bytes[bytes.len() - count as usize..].into(),
        }
        assert!(ends.head.len() + ends.tail.len() > before, "it asks for what it has");
    }
}

fn verdict(folder: &Folder) -> Verdict {
    judge(
        &folder.iter().map(|(path, it)| (path.as_str(), (it.len() as u64, claim(path, it)))).collect(),
        &[],
        |_| true,
    )
}

fn safetensors(tensor: &str, bytes: usize) -> Vec<u8> {
    let entry = json!({"dtype": "U8", "shape": [bytes], "data_offsets": [0, bytes]});
    let header = json!({"__metadata__": {"format": "pt"}, tensor: entry}).to_string();
    [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &vec![7; bytes]].concat()
}

/// With a vocabulary, and one tensor of I8.
fn gguf(number: usize, count: usize, bytes: usize) -> Vec<u8> {
    let le = |value: usize, width: usize| value.to_le_bytes()[..width].to_vec();
    let text = |it: &str| [le(it.len(), 8), it.into()].concat();
    let mut file = [
        [b"GGUF".into(), le(3, 4), le(1, 8), le(3, 8)].concat(),
        [text("tokens"), le(9, 4), le(8, 4), le(bytes / 9, 8), text("word").repeat(bytes / 9)].concat(),
        [text("split.no"), le(2, 4), le(number, 2), text("split.count"), le(2, 4), le(count, 2)].concat(),
        [text("w"), le(1, 4), le(bytes, 8), le(24, 4), le(0, 8)].concat(),
    ]
    .concat();
    file.resize(file.len().next_multiple_of(32) + bytes, 7);
    file
}

fn zip(bytes: usize) -> Vec<u8> {
    [b"PK\x03\x04", &vec![7; bytes + 26][..], b"PK\x05\x06", &[0; 18]].concat()
}

fn pointer() -> Vec<u8> {
    format!("version https://git-lfs.github.com/spec/v1\noid sha256:{:064}\nsize 4000\n", 7).into()
}

/// Each shard holds a tensor of its own name.
fn index(shards: &[impl AsRef<str>]) -> Vec<u8> {
    let map = BTreeMap::from_iter(shards.iter().map(|it| (it.as_ref(), it.as_ref())));
    json!({"metadata": {}, "weight_map": map}).to_string().into()
}

prop_compose! {
    /// A sound checkpoint, and the paths of its shards.
    fn checkpoints()(
        place in prop::sample::select(vec!["", "text_encoder/", "a/run-1-of-2/"]),
        ending in prop::sample::select(vec!["safetensors", "bin", "gguf"]),
        sizes in prop::collection::vec(1..80_000usize, 2..12),
        digits in 1..7usize,
        has_index: bool,
    ) -> (Folder, Vec<String>) {
        let count = sizes.len();
        let names = Vec::from_iter((1..=count).map(|at| format!("model-{at:0digits$}-of-{count:05}.{ending}")));
        let mut folder = Folder::from([("config.json".into(), b"{}".into())]);
        for (at, (name, bytes)) in names.iter().zip(sizes).enumerate() {
            let shard = match ending {
                "safetensors" => safetensors(name, bytes),
                "gguf" => gguf(at, count, bytes),
                _ => zip(bytes),
            };
            folder.insert(format!("{place}{name}"), shard);
        }
        folder.extend(has_index.then(|| (format!("{place}model.{ending}.index.json"), index(&names))));
        (folder, names.iter().map(|name| format!("{place}{name}")).collect())
    }
}

proptest! {
    #[test]
    fn a_sound_checkpoint_passes_in_silence_and_any_harm_to_a_shard_is_named(
        (mut folder, shards) in checkpoints(), victim: Index, cut: Index, harm in 0..8,
    ) {
        let sound = verdict(&folder);
        prop_assert!(sound.faults.is_empty() && sound.warnings.is_empty(), "{sound:?}");
        let victim = victim.get(&shards);
        let bytes = folder.remove(victim).unwrap();
        let part = bytes[..cut.index(bytes.len())].to_vec();
        folder.extend(match harm {
            0 => vec![],
            // A few bytes of a zip do not yet say that it is one.
            1 => vec![(victim.clone(), bytes[..part.len().max(4)].into())],
            2 => vec![(victim.clone(), bytes[..bytes.len() - 1].into())],
            3 => vec![(victim.clone(), pointer())],
            4 => vec![(victim.clone(), vec![0; part.len()])],
            5 => vec![(victim.clone(), b"\n<!DOCTYPE html><title>403</title>".into())],
            6 => vec![(format!("{victim}.incomplete"), part)],
            _ => vec![(format!("{victim}.aria2"), vec![1]), (victim.clone(), bytes)],
        });
        let faults = verdict(&folder).faults;
        prop_assert!(faults.iter().any(|fault| fault.contains(victim)), "{victim}: {faults:?}");
    }

    #[test]
    fn no_header_makes_the_reader_panic_or_go_round(
        (folder, shards) in checkpoints(), changes in prop::collection::vec((0..120usize, any::<u8>()), 1..9),
    ) {
        let mut bytes = folder[&shards[0]].clone();
        let length = bytes.len();
        changes.into_iter().for_each(|(at, byte)| bytes[at % length] = byte);
        prop_assert_ne!(claim(&shards[0], &bytes), Claim::Pointer);
    }
}

/// Sound safetensors files, and an index of `named` if there are any. Gives how many faults and warnings that has.
fn counts(paths: &[&str], named: &[&str]) -> (usize, usize) {
    let mut folder = Folder::from_iter(paths.iter().map(|&path| (path.into(), safetensors(path, 900))));
    folder.extend((!named.is_empty()).then(|| ("model.safetensors.index.json".into(), index(named))));
    let Verdict { faults, warnings } = verdict(&folder);
    (faults.len(), warnings.len())
}

#[test]
fn the_oddities_of_sound_repositories_are_no_faults() {
    let from_zero = ["m-0-of-2.safetensors", "m-1-of-2.safetensors", "m-2-of-2.safetensors"];
    assert_eq!((counts(&from_zero, &[]), counts(&from_zero[..2], &[])), ((0, 0), (0, 0)));
    let without_last_layer = ["m-1-of-3.safetensors", "m-2-of-3.safetensors"];
    assert_eq!(counts(&without_last_layer, &without_last_layer), (0, 0));
    assert_eq!(counts(&["model.safetensors"], &without_last_layer), (0, 1), "a stale index");
    assert_eq!(
        counts(&["a.safetensors", "m-1-of-3.safetensors"], &["a.safetensors"]),
        (0, 1),
        "a stale shard"
    );
    assert_eq!(counts(&["a.safetensors", "a.safetensors.part"], &[]), (0, 1), "an earlier try");
    assert_eq!(counts(&["model.safetensors", "original/consolidated.00.pth"], &[]), (0, 1), "two formats");
    let others =
        ["train-00000-of-00009.parquet", "._m-1-of-3.safetensors", "notes.part", "v.data-00000-of-00001"];
    assert_eq!(counts(&others, &[]), (0, 0));
    for path in ["sparse-8B-2of4.safetensors", "fold_1_of_5.pt", "model.pt.20260108"] {
        assert_eq!(counts(&[path], &[]), (0, 0), "{path}");
    }
}

#[test]
fn a_name_alone_can_show_that_something_is_absent() {
    for path in [
        "m.gguf.part1of2",
        "shard_1_of_2.pt",
        "m_001_of_002.safetensors",
        "variables/variables.data-00001-of-00002",
        "model.safetensors-00001-of-00002.safetensors",
        "m-1-of-4000000000.safetensors",
        "tokenizer.json.crdownload",
        "model.safetensors.part",
        "model.safetensors.6eA1b2C3",
        "model.safetensors.6ea1b2c3.partial",
        "sub/.model.safetensors.Xy12Zq",
        "model.safetensors_.gstmp",
    ] {
        assert_eq!(counts(&[path], &[]), (1, 0), "{path}");
    }
    assert_eq!(counts(&["a.safetensors"], &["./a.safetensors", "sub/b.safetensors"]), (1, 0));
}

#[test]
fn a_renamed_split_still_needs_the_others() {
    let mut folder = Folder::from([("first.gguf".into(), gguf(0, 2, 64))]);
    assert_eq!(verdict(&folder).faults, ["first.gguf is one of 2 splits, and split 2 is missing"]);
    folder.insert("second.gguf".into(), gguf(1, 2, 64));
    assert!(verdict(&folder).faults.is_empty());
}
