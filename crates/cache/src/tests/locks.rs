//! Each reader of `/proc/locks` holds up every `flock` and file lease on the machine (S18). So the cache never
//! reads it, and takes no lock that it can do without.

use std::{env, fs, path::Path, process::Command};

use super::rig::*;
use crate::*;

const CAPS: [u64; 3] = [0, 4 * ONE, 0];
const MANY: usize = 100;

#[tokio::test]
#[ignore = "the child of the tests below"]
async fn script() {
    let (Ok(memory), Ok(case)) = (env::var("MEMORY"), env::var("CASE")) else { return };
    let cache = Cache::open(config(Path::new(&memory), Path::new(&memory), CAPS)).unwrap();
    match case.as_str() {
        "offers" => {
            let fill = Model::new("a").admit(&cache).await;
            let _offers = Vec::from_iter((0..MANY).map(|_| fill.offer_lease(None).unwrap()));
            assert!(cache.has_readers());
        }
        "empty files" => drop(Model::sized("a", &[0; MANY]).load(&cache).await),
        "queue" => {
            let reader = Model::sized("a", &[4 * CHUNK; 16]).load(&cache).await;
            let folder = fs::canonicalize(&reader.dir).unwrap().with_file_name("");
            let lease =
                |at| fs::File::create(folder.join(format!("lease-{at}-{}-0", std::process::id()))).unwrap();
            let _leases = Vec::from_iter((0..MANY).map(lease).inspect(|it| it.lock_shared().unwrap()));
            let request = Request { no_wait: true, ..Model::new("b").request(Placement::Memory) };
            let mut loads = tokio::task::JoinSet::new();
            for (cache, request) in vec![(cache.clone(), request); 20] {
                loads.spawn(async move { assert!(cache.admit(request, |_| {}).await.is_err()) });
            }
            tokio::join!(cache.settle_leases(), loads.join_all());
        }
        _ => {
            let _readers = [Model::new("a").load(&cache).await, Model::new("b").load(&cache).await];
            assert_eq!(Vec::from_iter(cache.manage().list().iter().map(|it| it.holders.len())), [1, 1]);
        }
    }
}

/// How many of the system calls of that case of the script have this text.
fn count(case: &str, text: &str) -> Option<usize> {
    chainload_abilities::can_trace().then(|| {
        let node = Node::new(CAPS);
        let trace = node.disk.path().join("trace");
        let child = Command::new("strace")
            .args(["--follow-forks", "--trace=openat,flock,fcntl", "--output"])
            .args([&trace, &env::current_exe().unwrap()])
            .args(["--exact", "tests::locks::script", "--ignored"])
            .env("MEMORY", node.memory.path())
            .env("CASE", case)
            .output()
            .unwrap();
        assert!(child.status.success(), "{child:?}");
        fs::read_to_string(trace).unwrap().matches(text).count()
    })
}

#[test]
fn an_offer_does_not_try_the_locks_of_the_agents_other_offers() {
    // It takes its own, and gives that back.
    let Some(calls) = count("offers", "flock(") else { return };
    assert!((2 * MANY..2 * MANY + 20).contains(&calls), "{calls}");
}

#[test]
fn an_empty_file_takes_no_file_lease() {
    let Some(calls) = count("empty files", "F_SETLEASE") else { return };
    assert_eq!(calls, 0);
}

#[test]
fn a_listing_names_holders_without_the_table_of_locks() {
    let Some(reads) = count("listing", "/proc/locks") else { return };
    assert_eq!(reads, 0);
}

#[test]
fn loads_that_need_room_do_not_look_at_every_reader() {
    let Some(looks) = count("queue", "/stat\"") else { return };
    assert!(looks < 10 * MANY, "{looks} looks");
}

#[tokio::test]
async fn what_an_earlier_opener_writes_to_an_empty_file_does_not_reach_the_next_reader() {
    use std::{io::Write, os::unix::fs::PermissionsExt};
    for by_another_name in [false, true] {
        let (node, model) = (Node::new(CAPS), Model::sized("a", &[0; 300]));
        let cache = node.open();
        let path = model.load(&cache).await.dir.join(&model.manifest.files()[0].path);
        let (other, mode) = (node.memory.path().join("other"), fs::metadata(&path).unwrap().permissions());
        fs::hard_link(&path, &other).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        let mut writer =
            fs::File::options().write(true).open([&path, &other][by_another_name as usize]).unwrap();
        fs::set_permissions(&path, mode).and_then(|()| fs::remove_file(&other)).unwrap();
        model.check(&model.load(&cache).await.dir);
        writer.write_all(b"x").unwrap();
        model.check(&model.load(&cache).await.dir);
    }
}
