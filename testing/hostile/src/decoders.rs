//! Decoders that are plain functions. Where a checksum guards one, the target supplies it: an
//! attacker can too, and a fuzzer would never get past it.

use std::path::{Component, Path};

use chainload_chain::Message;
use chainload_client::{
    protocol::{Envelope, Reply},
    status::NodeStatus,
};
use chainload_model::{Digest, Manifest, ModelRef};
use chainload_registry::{Peer, View, memory};
use chainload_relay::{Hello, LenderReply};
use chainload_store::{Location, Tag, VersionRecord, is_source};
use chainload_wire::frame;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

use crate::{Target, fleet, sample, sorts::blanks};

pub const MANIFEST: Target =
    Target { name: "manifest", seeds: || vec![sample::manifest().encode()], run: manifest };
pub const FRAMES: Target = Target { name: "frames", seeds: frame_seeds, run: frames };
pub const SOCKET: Target = Target { name: "socket", seeds: socket_seeds, run: socket };
/// What a peer answers to `status`, once inflated.
pub const STATUS: Target = Target { name: "status", seeds: status_seeds, run: one_line::<Vec<NodeStatus>> };
pub const CATALOG: Target = Target { name: "catalog", seeds: catalog_seeds, run: catalog };
pub const PEERS: Target = Target { name: "peers", seeds: peers_seeds, run: peers };

fn manifest(bytes: &[u8]) -> bool {
    let Ok(manifest) = Manifest::decode(bytes, Digest::of(bytes)) else { return false };
    assert_eq!(manifest.encode(), bytes);
    for (at, file) in manifest.files().iter().enumerate() {
        assert!(!file.path.is_empty() && stays_inside(&file.path), "{:?}", file.path);
        let end = manifest.chunks_of_file(at).map(|id| manifest.chunk(id)).fold(0, |end, chunk| {
            assert!((chunk.file, chunk.offset) == (at, end) && chunk.len > 0, "{chunk:?}");
            end + u64::from(chunk.len)
        });
        assert_eq!(end, file.size);
    }
    true
}

fn stays_inside(path: &str) -> bool {
    Path::new(path).components().all(|part| matches!(part, Component::Normal(_)))
}

fn frames(bytes: &[u8]) -> bool {
    one_frame::<Message>(bytes) | one_frame::<Hello>(bytes) | one_frame::<LenderReply>(bytes)
}

/// What was decoded must encode to something that decodes to the same.
fn one_frame<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    let again = |mut bytes: &[u8]| {
        let read = std::pin::pin!(frame::read::<T>(&mut bytes, 16 << 20));
        let std::task::Poll::Ready(read) =
            read.poll(&mut std::task::Context::from_waker(std::task::Waker::noop()))
        else {
            unreachable!("a slice is always ready")
        };
        read.ok().map(|message| framed(&message))
    };
    again(bytes).inspect(|once| assert_eq!(again(once).as_ref(), Some(once))).is_some()
}

pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    bytes
}

fn frame_seeds() -> Vec<Vec<u8>> {
    let mut seeds: Vec<_> = fleet::sample_messages().iter().map(framed).collect();
    seeds.extend(blanks::<Hello>().iter().map(framed));
    seeds.push(framed(&Hello::LendManifest(crate::sample::lent_model())));
    seeds.push(framed(&Hello::Name(crate::sample::lent_model())));
    seeds.extend(blanks::<LenderReply>().iter().map(framed));
    seeds
}

fn socket(bytes: &[u8]) -> bool {
    one_line::<Envelope>(bytes) | one_line::<Reply>(bytes)
}

fn one_line<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    let again = |bytes: &[u8]| {
        let message: T = serde_json::from_slice(bytes).ok()?;
        Some(serde_json::to_vec(&message).expect("what was decoded can be encoded"))
    };
    let check = |once: &Vec<u8>| assert!(!once.contains(&b'\n') && again(once).as_ref() == Some(once));
    again(bytes).inspect(check).is_some()
}

fn socket_seeds() -> Vec<Vec<u8>> {
    let model = format!("org/m@{}", Digest::of(b""));
    let version = json!({"model": model, "total_bytes": 9, "tiers": {"ram": 9}, "ready": true,
        "pinned": false, "leased": true, "holders": [{"pid": 7, "command": "vllm"}]});
    let lines = [
        json!({"protocol": 1, "op": "load", "model": model, "tier": "accel", "no_wait": true}),
        json!({"protocol": 1, "op": "leased", "whole_process": true}),
        json!({"protocol": 1, "op": "evict", "model": model}),
        json!({"protocol": 1, "op": "prefetch", "model": model, "lifetime_seconds": 60,
            "targets": {"domains": ["rack"], "nodes": ["node"]}}),
        json!({"event": "progress", "stage": "queued", "held_bytes": 1, "total_bytes": 2, "bytes_per_second": 3}),
        json!({"event": "ready", "path": "/a", "lease": "/b"}),
        json!({"event": "versions", "versions": [version]}),
        json!({"event": "error", "kind": "no_room", "message": "full"}),
        json!(Reply::Status(Default::default())),
    ];
    lines.map(|line| line.to_string().into_bytes()).into()
}

pub fn status_seeds() -> Vec<Vec<u8>> {
    let seeds = blanks::<NodeStatus>().into_iter().map(|node| json!([node]).to_string().into_bytes());
    seeds.collect()
}

fn catalog(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let record = VersionRecord::decode(bytes).inspect(|record| {
        for Location { folder, elsewhere, targets, .. } in record.fallbacks.iter().chain([&record.location]) {
            assert!(stays_inside(folder), "{folder:?}");
            assert!(elsewhere.values().all(|place| is_source(place) && stays_inside(place)), "{elsewhere:?}");
            assert!(targets.values().all(|place| stays_inside(place)), "{targets:?}");
        }
    });
    let model = text.parse::<ModelRef>().inspect(|model| assert!(stays_inside(&model.to_string())));
    let tag = text.parse::<Tag>().inspect(|tag| assert!(stays_inside(&text) && tag.to_string() == text));
    record.is_ok() || model.is_ok() || tag.is_ok()
}

fn catalog_seeds() -> Vec<Vec<u8>> {
    let record = VersionRecord {
        is_unguarded: true,
        retired_locally_unix_seconds: Some(1),
        location: Location { folder: "a/b".into(), ..Location::default() },
        fallbacks: vec![Location { targets: [("w".into(), "c/d".into())].into(), ..Location::default() }],
        files: 1,
        bytes: 2,
        published_unix_seconds: 3,
        first_published_unix_seconds: Some(2),
        retired_unix_seconds: Some(4),
        confirmations: serde_json::from_value(json!(["published-3-0a"])).ok(),
        packs: ["floats-1".into()].into(),
    };
    let mut at_source = record.clone();
    at_source.location.folder = "hf://org/repo@main".into();
    at_source.location.elsewhere.insert("w".into(), "oci://host/repo@sha256:00+512".into());
    let [record, at_source] = [record, at_source].map(|record| json!(record).to_string());
    [record, at_source, format!("org/m@{}", Digest::of(b"")), "org/m:prod".into()].map(Vec::from).into()
}

fn peers(bytes: &[u8]) -> bool {
    let sealed = [format!("{}\n", Digest::of(bytes)).as_bytes(), bytes].concat();
    let view = [bytes, &sealed].into_iter().find_map(|it| memory::decode::<View>(str::from_utf8(it).ok()?));
    view.inspect(|view| assert_eq!(memory::decode::<View>(&memory::encode(view)).as_ref(), Some(view)))
        .is_some()
}

fn peers_seeds() -> Vec<Vec<u8>> {
    let peer =
        |addr: &str| Peer { node: "n".into(), domain: "d".into(), addr: addr.parse().expect("an address") };
    let view = View::new(vec![peer("10.0.0.1:7400")], vec![peer("[::1]:7400")]);
    vec![memory::encode(&view).into_bytes(), json!(view).to_string().into_bytes()]
}

/// What the seeds' first frames decode to.
#[cfg(test)]
pub fn first_frames<T: DeserializeOwned>(seeds: &[Vec<u8>]) -> Vec<T> {
    let runtime = crate::runtime();
    seeds.iter().filter_map(|seed| runtime.block_on(frame::read(&mut &seed[..], 16 << 20)).ok()).collect()
}

#[test]
fn a_status_has_seeds() {
    assert!(!status_seeds().is_empty());
}

#[test]
fn the_frame_seeds_have_every_variant() {
    use crate::sorts::assert_every_variant;
    let seeds = frame_seeds();
    assert_every_variant::<Message>(first_frames(&seeds));
    assert_every_variant::<Hello>(first_frames(&seeds));
    assert_every_variant::<LenderReply>(first_frames(&seeds));
}

#[test]
fn a_record_cannot_climb_out_of_a_source() {
    let seed = String::from_utf8(catalog_seeds().remove(1)).unwrap();
    assert!(catalog(seed.as_bytes()));
    for part in ["//org", "//host"] {
        assert!(!catalog(seed.replace(part, "//../..").as_bytes()));
    }
}
