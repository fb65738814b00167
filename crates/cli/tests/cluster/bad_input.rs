//! Bad input gets a clear error and harms nothing. Odd but good input loads.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::{fs::symlink, net::UnixStream},
    path::{Path, PathBuf},
};

use anyhow::Result;
use chainload_lab::{Cluster, Model, Shape};
use chainload_model::{Digest, FileEntry, Manifest};

use crate::cli::{assert_fails, json, one_node, try_run};

fn manifest_path(cluster: &Cluster, digest: &str) -> PathBuf {
    cluster.store_dir().join(".chainload/manifests").join(digest)
}

/// Puts any bytes in the store as a manifest, under their true digest.
fn plant(cluster: &Cluster, bytes: &[u8]) -> Result<String> {
    let digest = Digest::of(bytes).to_string();
    fs::write(manifest_path(cluster, &digest), bytes)?;
    Ok(format!("llama@{digest}"))
}

fn unharmed(cluster: &Cluster, model: &Model) -> Result<()> {
    cluster.load(0, model)?.served()?;
    cluster.check_agents()
}

#[test]
fn an_unknown_version_is_refused() -> Result<()> {
    let (cluster, model) = one_node()?;
    assert_fails(&try_run(&cluster, 0, &format!("llama@{}", Digest::of(b"")), &[])?, 66, "not published");
    assert_fails(&try_run(&cluster, 0, &model.reference.replace("llama", "lama"), &[])?, 66, "not published");
    unharmed(&cluster, &model)
}

#[test]
fn a_name_without_a_version_is_refused() -> Result<()> {
    let (cluster, _) = one_node()?;
    assert_fails(&try_run(&cluster, 0, "llama", &[])?, 2, "names no exact version");
    assert_fails(&try_run(&cluster, 0, "llama:prod", &[])?, 66, "llama:prod");
    Ok(())
}

#[test]
fn a_tampered_manifest_is_refused_until_it_is_mended() -> Result<()> {
    let (cluster, model) = one_node()?;
    let path = manifest_path(&cluster, model.reference.split_once('@').unwrap().1);
    let good = fs::read(&path)?;
    let mut bad = good.clone();
    *bad.last_mut().unwrap() ^= 1;
    fs::write(&path, bad)?;
    assert_fails(&try_run(&cluster, 0, &model.reference, &[])?, 65, "tampered");
    fs::write(&path, good)?;
    unharmed(&cluster, &model)
}

#[test]
fn a_malformed_manifest_is_refused() -> Result<()> {
    let (cluster, model) = one_node()?;
    for bytes in [&b"{}"[..], b"chainload manifest 1\n\x01\xff\xff\xff\xff\x0f"] {
        assert_fails(&try_run(&cluster, 0, &plant(&cluster, bytes)?, &[])?, 65, "malformed");
    }
    unharmed(&cluster, &model)
}

#[test]
fn a_manifest_whose_path_escapes_is_refused() -> Result<()> {
    let (cluster, model) = one_node()?;
    let files = vec![FileEntry { path: "xx/xx/out".into(), size: 0 }];
    let honest = Manifest::new(64, files, Vec::new())?.encode();
    let at = honest.windows(6).position(|bytes| bytes == b"xx/xx/").unwrap();
    for prefix in [b"../../", b"/tmp/x"] {
        let escaping = [&honest[..at], prefix, &honest[at + 6..]].concat();
        assert_fails(
            &try_run(&cluster, 0, &plant(&cluster, &escaping)?, &[])?,
            65,
            "inside the model's directory",
        );
    }
    assert_eq!(json(&cluster, 0, "ls")?, serde_json::json!([]));
    unharmed(&cluster, &model)
}

fn a_spoilt_source_is_named(spoil: fn(&Path, &[u8]) -> std::io::Result<()>) -> Result<()> {
    let (cluster, model) = one_node()?;
    let path = model.source.join("part-00002.bin");
    let good = fs::read(&path)?;
    spoil(&path, &good)?;
    assert_fails(&try_run(&cluster, 0, &model.reference, &[])?, 65, "part-00002.bin");
    fs::write(&path, good)?;
    unharmed(&cluster, &model)
}

#[test]
fn a_changed_source_is_named() -> Result<()> {
    a_spoilt_source_is_named(|path, good| fs::write(path, [&[!good[0]], &good[1..]].concat()))
}

#[test]
fn a_shrunken_source_is_named() -> Result<()> {
    a_spoilt_source_is_named(|path, good| fs::write(path, &good[..good.len() / 2]))
}

#[test]
fn a_missing_source_is_named() -> Result<()> {
    a_spoilt_source_is_named(|path, _| fs::remove_file(path))
}

#[test]
fn a_tier_that_turns_unwritable_fails_the_load_and_not_the_agent() -> Result<()> {
    let (cluster, model) = one_node()?;
    // Permissions do not stop root, but a file in place of the directory does.
    let (dir, aside) = (&cluster.nodes[0].ram_dir, cluster.nodes[0].ram_dir.with_extension("aside"));
    fs::rename(dir, &aside)?;
    fs::write(dir, "")?;
    assert_fails(&try_run(&cluster, 0, &model.reference, &[])?, 1, "cannot write to its tier");
    fs::remove_file(dir)?;
    fs::rename(aside, dir)?;
    unharmed(&cluster, &model)
}

#[test]
fn garbage_on_any_socket_harms_nothing() -> Result<()> {
    let (cluster, model) = one_node()?;
    let (node, mut noise) = (&cluster.nodes[0], vec![0; 300_000]);
    fastrand::Rng::with_seed(1).fill(&mut noise);
    let (endless, deep) = (vec![b'a'; 300_000], [&[b'['; 60_000][..], b"\n"].concat());
    let load = |fields: &str| format!("{{\"protocol\":1,\"op\":\"load\",{fields}}}\n").into_bytes();
    let requests = [
        (noise, "bad_request"),
        (endless, "bad_request"),
        (deep, "bad_request"),
        (load(r#""model":"../../etc@00""#), "not a name"),
        (load(&format!(r#""model":"{}","tier":"disk""#, model.reference)), "only from memory"),
        (b"{\"protocol\":1,\"op\":\"leased\"}\n".to_vec(), "only follows"),
        (b"{\"protocol\":99,\"op\":\"teleport\"}\n".to_vec(), "speaks protocol 99"),
    ];
    let mut left_open = Vec::new();
    for (bytes, phrase) in requests {
        // The agent may hang up before it has heard everything.
        let (mut socket, mut answer) = (UnixStream::connect(&node.socket)?, [0; 4096]);
        let _ = socket.write_all(&bytes);
        let length = socket.read(&mut answer)?;
        let answer = String::from_utf8_lossy(&answer[..length]);
        assert!(answer.contains(phrase), "expected {phrase:?} in: {answer}");
        for addr in [node.addr, node.metrics_addr] {
            let mut stream = TcpStream::connect(addr)?;
            let _ = stream.write_all(&bytes);
            left_open.push(stream);
        }
    }
    let _silent = UnixStream::connect(&node.socket)?;
    unharmed(&cluster, &model)
}

#[test]
fn empty_tiny_large_nested_and_symlinked_files_load() -> Result<()> {
    let (cluster, _) = one_node()?;
    let (blobs, snapshot) = (cluster.store_dir().join("hub/blobs"), cluster.store_dir().join("hub/snapshot"));
    Shape { files: 1, ..Shape::of(1_000_001) }.write(&blobs)?;
    fs::create_dir_all(snapshot.join("a/b c/d"))?;
    symlink("../blobs/part-00000.bin", snapshot.join("model.safetensors"))?;
    for (path, size) in [("empty", 0), ("a/one byte", 1), ("a/b c/d/50% é#?.json", 4096), (".hidden", 4097)]
    {
        fs::write(snapshot.join(path), vec![7; size])?;
    }
    unharmed(&cluster, &cluster.publish_folder("hub/snapshot", "org/odd", 4096)?)?;

    fs::create_dir(cluster.store_dir().join("hollow"))?;
    fs::write(cluster.store_dir().join("hollow/empty"), "")?;
    unharmed(&cluster, &cluster.publish_folder("hollow", "hollow", 4096)?)
}
