//! The list of pins on real files: when it cannot be written, is lost, or cannot reach a disk.

use std::{fs, path::Path};

use super::{review::tidy_until, rig::*};
use crate::*;

async fn loaded() -> (Node, Cache, Model) {
    let (node, model) = (Node::new([0, ONE, 3 * ONE / 2]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    (node, cache, model)
}

fn is_pinned(cache: &Cache, model: &Model) -> bool {
    model.status(cache).unwrap().pinned
}

/// Leaves the list with no other copy.
pub(super) fn without_spares(node: &Node) -> std::path::PathBuf {
    let list = node.config().pins.list;
    let files = fs::read_dir(list.parent().unwrap()).unwrap().flatten();
    files
        .filter(|it| it.file_name().to_string_lossy().starts_with("spare-"))
        .for_each(|it| fs::remove_file(it.path()).unwrap());
    list
}

/// Not even root can write to a folder.
fn block_writes(file: &Path) -> impl FnOnce() + use<> {
    let draft = file.with_added_extension("next");
    fs::remove_file(&draft).and_then(|()| fs::create_dir(&draft)).unwrap();
    || fs::remove_dir(draft).unwrap()
}

#[tokio::test]
async fn a_pin_outlasts_a_reboot_with_no_disk_tier() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    cache.manage().pin(model.digest()).unwrap();
    assert!(is_pinned(&node.reboot(cache), &model));
}

#[tokio::test]
async fn a_pin_or_unpin_that_cannot_be_written_fails_and_changes_nothing() {
    let (node, mut cache, model) = loaded().await;
    for pins in [true, false] {
        let command = if pins { Manager::pin } else { Manager::unpin };
        let mend = block_writes(&node.config().pins.list);
        assert!(matches!(command(&cache.manage(), model.digest()), Err(ManageError::StateFails(..))));
        assert_eq!(is_pinned(&cache, &model), !pins);
        cache = node.reboot(cache);
        assert_eq!(is_pinned(&cache, &model), !pins);
        mend();
        command(&cache.manage(), model.digest()).unwrap();
        assert_eq!(is_pinned(&cache, &model), pins);
    }
}

#[tokio::test]
async fn an_eviction_that_a_tier_must_hear_of_later_fails_if_that_cannot_be_written() {
    let (mut node, cache, model) = loaded().await;
    drop(cache);
    node.caps[Tier::Ram as usize] = 0;
    let (cache, mend) = (node.open(), block_writes(&node.config().pins.list));
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::StateFails(..))));
    mend();
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::NotCached)));
    drop(cache);
    node.caps[Tier::Ram as usize] = ONE;
    assert!(model.status(&node.open()).is_none());
}

#[tokio::test]
async fn evict_fails_while_the_disk_is_off_until_that_is_forgotten() {
    let (mut node, cache, model) = loaded().await;
    node.caps[Tier::Disk as usize] = 0;
    let cache = node.reboot(cache);
    assert!(matches!(cache.manage().check_reach(), Err(ManageError::DiskAway(_))));
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::DiskAway(_))));
    cache.manage().forget().unwrap();
    let cache = node.reboot(cache);
    model.load(&cache).await;
    cache.manage().evict(model.digest()).unwrap();
}

#[tokio::test]
async fn unpins_of_made_up_digests_leave_nothing() {
    let (node, cache, _) = loaded().await;
    let before = fs::read(node.config().pins.list).unwrap();
    for digest in (0..50u8).map(|number| chainload_model::Digest::of(&[number])) {
        assert!(matches!(cache.manage().unpin(digest), Err(ManageError::NotCached)));
    }
    assert_eq!(fs::read(node.config().pins.list).unwrap(), before);
}

#[tokio::test]
async fn a_lost_or_damaged_list_stops_evictions_until_it_is_back_or_given_up() {
    for (is_damaged, comes_back) in [(false, false), (false, true), (true, false), (true, true)] {
        let ((node, cache, model), other) = (loaded().await, Model::new("b"));
        cache.manage().pin(model.digest()).unwrap();
        drop(cache);
        let list = without_spares(&node);
        let backup = fs::read(&list).unwrap();
        let mut rotten = backup.clone();
        rotten[backup.len() - 2] ^= 1;
        if is_damaged { fs::write(&list, rotten) } else { fs::remove_file(&list) }.unwrap();

        drop(node.open());
        let cache = node.open();
        let (admission, reason) = queue(&cache, other.request(Placement::Memory)).await;
        assert!(reason.to_string().contains("chainload forget"), "{reason}");
        for command in [Manager::pin, Manager::unpin, Manager::evict] {
            assert!(matches!(command(&cache.manage(), model.digest()), Err(ManageError::PinsUnknown(..))));
        }
        if comes_back {
            fs::write(&list, backup).unwrap();
            tidy_until(&cache, || is_pinned(&cache, &model) && cache.manage().pins_trouble().is_none());
            cache.manage().unpin(model.digest()).unwrap();
        } else {
            cache.manage().forget().unwrap();
        }
        other.finish(admission.await.unwrap()).await;
    }
}

#[tokio::test]
async fn loads_go_on_without_the_list_if_it_had_no_pins_or_the_node_has_rebooted() {
    for pins in [false, true] {
        let (node, cache, model) = loaded().await;
        pins.then(|| cache.manage().pin(model.digest()).unwrap());
        drop(cache);
        fs::remove_file(without_spares(&node)).unwrap();
        let cache = if pins { node.reboot(node.open()) } else { node.open() };
        for other in ["b", "c"].map(Model::new) {
            other.load(&cache).await;
            settle(&cache);
        }
        assert_eq!(model.check_served(&cache), if pins { 16 } else { 0 });
    }
}

#[tokio::test]
async fn a_running_agent_puts_back_a_list_that_is_deleted_damaged_or_old() {
    let (node, mut cache, model) = loaded().await;
    let list = node.config().pins.list;
    let old = fs::read(&list).unwrap();
    cache.manage().pin(model.digest()).unwrap();
    for bytes in [None, Some(&old[..9]), Some(&old)] {
        let sound = fs::read(&list).unwrap();
        bytes.map_or_else(|| fs::remove_file(&list), |it| fs::write(&list, it)).unwrap();
        tidy_until(&cache, || fs::read(&list).is_ok_and(|it| it == sound));
        cache = node.reboot(cache);
        assert!(is_pinned(&cache, &model));
    }
}

#[tokio::test]
async fn a_copy_with_no_record_gets_one_again_unless_it_was_evicted() {
    for evicts in [false, true] {
        let (node, cache, model) = loaded().await;
        fs::remove_file(super::review::disk_file(&node, "record")).unwrap();
        let cache = node.reboot(cache);
        evicts.then(|| cache.manage().evict(model.digest()).unwrap());
        let cache = node.reboot(cache);
        assert_eq!(model.load(&cache).await.fetched_chunks, if evicts { 16 } else { 0 });
        tidy_until(&cache, || super::review::is_on_disk(&cache, &model));
        node.check_ledger(&cache);
        assert_eq!(model.check_served(&node.reboot(cache)), 16);
    }
}

#[tokio::test]
async fn a_list_that_is_old_is_noticed_and_stops_evictions() {
    let (node, cache, model) = loaded().await;
    let list = node.config().pins.list;
    let old = fs::read(&list).unwrap();
    cache.manage().pin(model.digest()).unwrap();
    drop(cache);
    fs::write(without_spares(&node), old).unwrap();
    let cache = node.open();
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::PinsUnknown(..))));
    let (_, reason) = queue(&cache, Model::new("b").request(Placement::Memory)).await;
    assert!(reason.to_string().contains("chainload forget"), "{reason}");
}

#[tokio::test]
async fn a_node_cannot_vouch_while_its_list_or_a_tier_is_away_until_that_is_forgotten() {
    for away in [None, Some(Tier::Ram), Some(Tier::Disk)] {
        let (mut node, cache, model) = loaded().await;
        cache.manage().pin(model.digest()).unwrap();
        assert_eq!(node.reboot(cache).manage().cannot_vouch(), None);
        match away {
            Some(tier) => node.caps[tier as usize] = 0,
            None => fs::remove_file(without_spares(&node)).unwrap(),
        }
        let cache = node.open();
        assert!(cache.manage().cannot_vouch().is_some(), "{away:?}");
        cache.manage().forget().unwrap();
        assert_eq!(cache.manage().cannot_vouch(), None);
    }
}

#[tokio::test]
async fn a_list_of_0_3_0_is_taken_up_once_if_it_is_this_nodes() {
    if !chainload_abilities::has_a_disk() {
        return;
    }
    for (name, keeps_a_tier, is_ours) in [
        ("pins-0-0-0.json", false, true),
        ("spare-pins-0-0-0.json", false, true),
        ("spare-pins-0-0-renamed.json", false, true),
        ("pins-1-1-1.json", true, true),
        ("pins-0-1-1.json", false, false),
    ] {
        let (mut node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
        node.disk = tempfile::TempDir::new_in("/var/tmp").unwrap();
        let (cache, list) = (node.open(), node.config().pins.list);
        model.load(&cache).await;
        cache.manage().pin(model.digest()).unwrap();
        drop(cache);
        fs::rename(without_spares(&node), list.with_file_name(name)).unwrap();
        if !keeps_a_tier {
            crate::tiers::files::remove_tree(&node.root(Tier::Ram)).unwrap();
        }
        let cache = node.open();
        assert_eq!(model.status(&cache).is_some_and(|it| it.pinned), is_ours, "{name}");
        assert!(!node.config().pins.old_lists.iter().any(|it| it.exists()), "{name}");
        assert_eq!(cache.manage().unpin(model.digest()).is_ok(), is_ours, "{name}");
        assert!(model.status(&node.reboot(cache)).is_none(), "{name}");
    }
}

#[test]
fn the_newer_copy_is_taken_whole_and_a_start_alone_makes_none_newer() {
    use crate::pins::list::List;
    let with = |mut list: List, version: u8, now| {
        list.command(chainload_model::Digest::of(&[version]), Some("m".into()), now);
        list
    };
    let here = Default::default();
    let backup = with(List::default(), 0, 10);
    let (true_one, fork) = (with(backup.clone(), 1, 30), with(backup.clone(), 2, 20));
    let (mut restarted, mut begun_apart) = (backup, List::default());
    (restarted.number, begun_apart.number) = (99, 99);
    for mut older in [fork, restarted, begun_apart] {
        assert!(!true_one.clone().take_if_newer(older.clone(), &here));
        assert!(older.take_if_newer(true_one.clone(), &here) && older == true_one);
    }
    assert!(!true_one.clone().take_if_newer(with(List::default(), 3, 40), &here));
}

#[tokio::test]
async fn the_list_of_0_4_0_takes_no_more_room_for_what_was_obeyed_and_0_4_0_cannot_read_ours() {
    let (node, cache, model) = loaded().await;
    cache.manage().pin(model.digest()).unwrap();
    drop(cache);
    let (list, obeyed) = (without_spares(&node), "x".repeat(50_000));
    let text = fs::read_to_string(&list).unwrap();
    assert!(!text.starts_with('"'), "0.4.0 would take it, and obey old orders again");
    let json = text.lines().nth(1).unwrap().replacen("\"number\":", "\"unknown\":", 1);
    fs::write(&list, format!("\"{}\"\n{json}", chainload_model::Digest::of(json.as_bytes()))).unwrap();
    fs::write(list.with_file_name("obeyed"), &obeyed).unwrap();
    node.open().manage().unpin(model.digest()).unwrap();
    assert!(fs::read(&list).unwrap().len() < 4096);
    assert_eq!(node.open().manage().note("obeyed"), Some(obeyed));
}

#[tokio::test]
#[ignore = "the child of the test below"]
async fn forty_writes() {
    // A disk tier would sync the same folders for its stamp.
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    println!("list {}", node.config().pins.list.canonicalize().unwrap().display());
    for _ in 0..20 {
        cache.manage().pin(model.digest()).and_then(|()| cache.manage().unpin(model.digest())).unwrap();
    }
}

#[test]
fn a_later_write_of_the_list_syncs_only_its_own_folder() {
    if !chainload_abilities::can_trace() {
        return;
    }
    let child = std::process::Command::new("strace")
        .args(["--follow-forks", "--trace=fsync", "-y"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", "tests::pin_list::forty_writes", "--ignored", "--nocapture"])
        .output()
        .unwrap();
    assert!(child.status.success(), "{child:?}");
    let [said, trace] = [child.stdout, child.stderr].map(|it| String::from_utf8(it).unwrap());
    let list = Path::new(said.lines().find_map(|it| Some(it.split_once("list /")?.1)).unwrap());
    let [own, above] = [1, 2].map(|up| format!("</{}>", list.ancestors().nth(up).unwrap().display()));
    let [own, above] = [own, above].map(|it| trace.matches(&it).count());
    assert!(own >= 40 && (1..20).contains(&above), "{own} syncs of its folder, and {above} of the one above");
}
