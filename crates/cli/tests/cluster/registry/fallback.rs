//! After a spoilt replacement, a target ends up with the earlier version, even if only one of them fits.

use std::{fs, path::PathBuf};

use chainload_lab::{Model, Shape, Tiers};

use super::{
    replacements::{publish_apart, rolled_out, spoil},
    rollouts::wanted,
    *,
};
use crate::{
    cli::{cached, printed},
    storage_views::stale_mirror,
};

fn publish_large_and_spoilt(cluster: &Cluster) -> Result<Model> {
    let shape = Shape::of(2_800_000);
    cluster.publish("next", shape)?;
    spoil(cluster.publish_folder("next", "llama", shape.chunk_bytes)?)
}

/// By then the agent has acted on all that it had heard or found before.
fn catch_up(cluster: &Cluster, name: &str) -> Result<()> {
    printed(cluster, 0, &["prefetch", &cluster.publish(name, Shape::of(1000))?.reference]).map(drop)
}

#[test]
fn a_version_that_a_spoilt_one_evicted_is_staged_again() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let server = cluster.load(0, &old)?;
    server.served()?;
    printed(&cluster, 0, &["prefetch", &publish_large_and_spoilt(&cluster)?.reference, "--detach"])?;
    wait_until("it waits for room", || cluster.nodes[0].log().contains("load queued"))?;
    drop(server);
    wait_until("it is found spoilt", || cluster.nodes[0].log().contains("cannot stage"))?;
    wait_until("the earlier one is back", || cached(&cluster, 0, &old)["ready"] == true)
}

#[test]
fn but_not_one_that_an_operator_evicted_meanwhile() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let server = cluster.load(0, &cluster.publish("other", Shape::of(500_000))?)?;
    server.served()?;
    printed(&cluster, 0, &["prefetch", &publish_large_and_spoilt(&cluster)?.reference, "--detach"])?;
    wait_until("it waits for room", || cluster.nodes[0].log().contains("load queued"))?;
    printed(&cluster, 0, &["evict", &old.reference])?;
    drop(server);
    wait_until("it is found spoilt", || cluster.nodes[0].log().contains("cannot stage"))?;
    catch_up(&cluster, "last")?;
    assert!(cached(&cluster, 0, &old).is_null(), "it is back");
    Ok(())
}

#[test]
fn a_plain_evict_warns_of_a_rollout_that_would_undo_it() -> Result<()> {
    let (cluster, model) = crate::cli::one_node()?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    let warns = |flags: &[&str]| {
        let (code, said) = outcome(&cluster, 0, &[&["evict", &model.reference], flags].concat()).unwrap();
        assert_eq!(code, 0, "{said}");
        said.contains("a rollout would bring it back")
    };
    assert!(warns(&["--dry-run"]));
    printed(&cluster, 0, &["prefetch", &model.reference, "--cancel"])?;
    wait_until("it has heard of that", || !warns(&["--dry-run"]))?;
    printed(&cluster, 0, &["prefetch", &model.reference])?;
    assert!(warns(&[]));
    Ok(())
}

#[test]
fn an_evicted_version_is_staged_again_if_the_spoilt_one_is_cancelled_before_it_fails_there() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    cluster.start_agents([1])?;
    wait_until("both have staged it", || {
        printed(&cluster, 0, &["status"]).is_ok_and(|it| it.contains("staged on 2 of 2"))
    })?;
    let server = cluster.load(1, &old)?;
    server.served()?;
    let next = publish_large_and_spoilt(&cluster)?;
    printed(&cluster, 0, &["prefetch", &next.reference, "--detach"])?;
    wait_until("it is found spoilt", || wanted(&cluster, 0).contains(&old.reference))?;
    wait_until("it waits for room", || cluster.nodes[1].log().contains("load queued"))?;
    cluster.refuse_files(&next);
    drop(server);
    wait_until("it evicts the earlier one", || cached(&cluster, 1, &old).is_null())?;
    printed(&cluster, 0, &["prefetch", &next.reference, "--cancel"])?;
    wait_until("the earlier one is back", || cached(&cluster, 1, &old)["ready"] == true)
}

#[test]
fn a_spoilt_version_that_storage_withholds_gives_way_to_the_earlier_one() -> Result<()> {
    let (cluster, old) = rolled_out()?;
    let next = publish_large_and_spoilt(&cluster)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &next.reference])?.0, 65);
    cluster.refuse_files(&next);
    cluster.start_agents([1])?;
    wait_until("a latecomer stages it", || cached(&cluster, 1, &old)["ready"] == true)
}

#[test]
fn a_repeat_of_a_spoilt_version_keeps_its_own_ending() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[1]))?;
    let old = publish_apart(&cluster, "old")?;
    printed(&cluster, 0, &["prefetch", &old.reference])?;
    let next = spoil(publish_apart(&cluster, "next")?)?;
    assert_eq!(outcome(&cluster, 0, &["prefetch", &next.reference])?.0, 65);
    let folder = std::path::Path::new(&flag(&cluster, 0, "--registry-dir")).join("rollouts");
    let status = crate::cli::json(&cluster, 0, "status")?;
    let first = status["rollouts"].as_array().unwrap().iter().find(|it| it["model"] == next.reference);
    let mut repeat = first.context("it is not listed")?.clone();

    // A start that has yet to remove the first rollout of the version. Its own has not found it spoilt.
    repeat["id"] = "repeat".into();
    repeat["targets"]["nodes"] = json!(["absent"]);
    let ending = json!({
        "id": "repeat-ending", "ends": repeat["replaces"], "with": next.reference,
        "expires_unix_seconds": repeat["expires_unix_seconds"],
    });
    fs::write(folder.join("repeat"), repeat.to_string())?;
    fs::write(folder.join("repeat-ending"), ending.to_string())?;
    catch_up(&cluster, "last")?;
    assert!(wanted(&cluster, 0).contains(&next.reference));
    assert!(folder.join("repeat-ending").exists(), "it was deleted");
    Ok(())
}

/// With `--registry-dir`, `next` has evicted `old` from the only node, and storage withholds its files.
struct Ousted {
    cluster: Cluster,
    old: Model,
    next: Model,
    /// The file of `next`'s rollout.
    first: PathBuf,
}

impl Ousted {
    fn new() -> Result<Self> {
        let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
        let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
        let old = cluster.publish("llama", Shape::of(2_000_000))?;
        printed(&cluster, 0, &["prefetch", &old.reference])?;
        let server = cluster.load(0, &old)?;
        server.served()?;
        let next = publish_large_and_spoilt(&cluster)?;
        printed(&cluster, 0, &["prefetch", &next.reference, "--detach"])?;
        wait_until("it waits for room", || cluster.nodes[0].log().contains("load queued"))?;
        cluster.refuse_files(&next);
        drop(server);
        wait_until("it evicts the earlier one", || cached(&cluster, 0, &old).is_null())?;
        let status = crate::cli::json(&cluster, 0, "status")?;
        let first = status["rollouts"].as_array().unwrap().iter().find(|it| it["model"] == next.reference);
        let id = first.context("it is not listed")?["id"].as_str().unwrap();
        let first = PathBuf::from(flag(&cluster, 0, "--registry-dir")).join("rollouts").join(id);
        Ok(Self { cluster, old, next, first })
    }

    /// Records a repeat of `next`'s rollout in that file, in one step.
    fn repeat(&self, file: &std::path::Path) -> Result<()> {
        let mut repeat: Value = serde_json::from_slice(&fs::read(&self.first)?)?;
        repeat["id"] = "repeat".into();
        let draft = PathBuf::from(flag(&self.cluster, 0, "--registry-dir")).join("draft");
        fs::write(&draft, repeat.to_string())?;
        fs::rename(draft, file)?;
        catch_up(&self.cluster, "repeated")
    }

    /// Deletes the ending, as a target that finds `next` spoilt does, and then cancels `next`.
    fn cancel_as_spoilt(&self) -> Result<()> {
        fs::remove_file(format!("{}-ending", self.first.display()))?;
        printed(&self.cluster, 0, &["prefetch", &self.next.reference, "--cancel"])?;
        ensure!(wanted(&self.cluster, 0).contains(&self.old.reference), "the earlier rollout is over");
        Ok(())
    }

    fn is_old_back(&self) -> bool {
        cached(&self.cluster, 0, &self.old)["ready"] == true
    }
}

#[test]
fn an_evicted_version_is_staged_again_although_a_repeat_was_seen_half_recorded() -> Result<()> {
    let ousted = Ousted::new()?;
    ousted.repeat(&ousted.first.with_file_name("repeat"))?;
    fs::remove_file(&ousted.first)?;
    ousted.cancel_as_spoilt()?;
    catch_up(&ousted.cluster, "last")?;
    wait_until("it is back", || ousted.is_old_back())
}

#[test]
fn an_operators_eviction_stands_after_a_repeat_of_the_spoilt_version() -> Result<()> {
    let ousted = Ousted::new()?;
    // Over the first, so that the node never sees both.
    ousted.repeat(&ousted.first)?;
    printed(&ousted.cluster, 0, &["evict", &ousted.old.reference, "--fleet"])?;
    ousted.cancel_as_spoilt()?;
    catch_up(&ousted.cluster, "last")?;
    assert!(cached(&ousted.cluster, 0, &ousted.old).is_null(), "it is back");
    assert!(outcome(&ousted.cluster, 0, &["status"])?.1.contains("evicted since"), "it is on its way back");
    Ok(())
}

/// Node 2 could read it for node 0, but its senior has another secret.
#[test]
fn one_targets_bad_view_of_a_sound_version_does_not_bring_the_earlier_one_back() -> Result<()> {
    let mut cluster = Cluster::without_agents(with_etcd(&[1, 2]))?;
    let (old, mirror) = (publish_apart(&cluster, "old")?, tempfile::tempdir()?);
    cluster.publish("next", Shape::of(2000))?;
    let next = cluster.publish_folder("next", "llama", Shape::of(2000).chunk_bytes)?;
    stale_mirror(&cluster, &next, mirror.path())?;
    cluster.nodes[0].store_url = mirror.path().display().to_string();
    cluster.start_agents([0])?;
    printed(&cluster, 0, &["prefetch", &old.reference, "--domains=rack-0"])?;
    let secret = tempfile::NamedTempFile::new()?;
    fs::write(&secret, "another secret, of this test alone")?;
    let _senior = start_with(&cluster, 1, &[("--secret-file", &secret.path().to_string_lossy())])?;
    await_keys(&cluster, "members", 2)?;
    cluster.start_agents([2])?;
    await_keys(&cluster, "members", 3)?;
    outcome(&cluster, 0, &["prefetch", &next.reference, "--domains=rack-0"])?;
    let is_back = wanted(&cluster, 0).contains(&old.reference);
    chainload_abilities::known_bug("L8r", "it is back", || assert!(!is_back, "it is back"));
    Ok(())
}
