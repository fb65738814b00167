//! What only a directory has to cope with.

use std::{fs, time::SystemTime};

use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use serde_json::json;

use crate::*;

#[tokio::test]
async fn in_a_directory_an_agent_that_leaves_in_mid_poll_has_left() {
    let dir = tempfile::tempdir().unwrap();
    let backend = &Backend::Directory(dir.path().into());
    let (a1, b1) = (join(backend, "a1").await, join(backend, "b1").await);
    // A poll stops at this pipe, for as long as it is held open.
    let pipe = dir.path().join("members/a/pipe");
    b1.leave().await;
    hears(&a1, &json!({})).await;
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let open = move || {
        let writer = std::fs::File::options().write(true).open(&pipe).unwrap();
        std::fs::remove_file(pipe).map(|()| writer).unwrap()
    };
    let writer = tokio::task::spawn_blocking(open).await.unwrap();
    tokio::spawn(async move {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        drop(writer);
    });
    a1.leave().await;
    tokio::task::yield_now().await;
    assert_eq!(b1.roster().await.unwrap().registered, []);
}

#[tokio::test]
async fn an_agent_that_starts_after_the_registry_was_emptied_doubts_it_for_a_while() {
    let home = tempfile::tempdir().unwrap();
    let [dir, aside] = ["registry", "aside"].map(|name| home.path().join(name));
    let backend = &Backend::Directory(dir.clone());
    let a1 = join(backend, "a1").await;
    put(&a1, "m", &json!(1)).await;
    assert!(!a1.was_lately_forgotten());
    std::fs::rename(&dir, aside).unwrap();
    until("the repair", || dir.join("record/0000000001").exists()).await;
    let b1 = join(backend, "b1").await;
    assert_eq!(json!(b1.read_wishes().await.unwrap()), json!({"m": 1}));
    assert!(b1.was_lately_forgotten());
    until("the end of the doubt", || !b1.was_lately_forgotten()).await;
}

#[tokio::test]
async fn agents_register_again_in_a_directory_that_is_replaced_or_written_over() {
    let home = tempfile::tempdir().unwrap();
    let [dir, aside] = ["registry", "aside"].map(|name| home.path().join(name));
    let backend = &Backend::Directory(dir.clone());
    let a1 = join(backend, "a1").await;
    std::fs::rename(&dir, aside).unwrap();
    let b1 = join(backend, "b1").await;
    until("its seat", || b1.view().borrow().iter().any(|it| it.seats.contains(&peer("a1")))).await;
    assert_eq!(b1.roster().await.unwrap().registered, ["a1", "b1"].map(peer));
    assert!(a1.was_lately_forgotten());

    // As when a backup is copied in, which has another agent under that number.
    let entry = dir.join("members/a/0000000001");
    std::fs::write(&entry, serde_json::to_vec(&peer("a2")).unwrap()).unwrap();
    let began = tokio::time::Instant::now();
    while b1.roster().await.unwrap().registered != ["a1", "b1"].map(peer) {
        assert!(began.elapsed() < DEADLINE, "it has not registered again");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn in_a_directory_juniors_know_eight_seats_until_they_are_promoted() {
    let dir = tempfile::tempdir().unwrap();
    let backend = &Backend::Directory(dir.path().into());
    let seats = ["a1", "b1", "c1", "d1", "e1", "f1", "g1", "h1", "i1", "j1"];
    let mut agents = Vec::new();
    for node in ["a1", "a2", "a3", "a4"].iter().chain(&seats[1..]) {
        agents.push(join(backend, node).await);
    }
    sees(&agents[2], &["a1", "a2", "a3", "a4"], &seats).await;
    sees(&agents[3], &["a1", "a2", "a3", "a4"], &seats[..8]).await;
    sees(&join(backend, "j2").await, &["j1", "j2"], &seats).await;
    agents[1].leave().await;
    sees(&agents[3], &["a1", "a3", "a4"], &seats).await;
}

#[tokio::test]
async fn another_machines_entry_lives_while_it_is_renewed_and_is_named_for_ten_minutes() {
    let dir = tempfile::tempdir().unwrap();
    let a1 = join(&Backend::Directory(dir.path().into()), "a1").await;
    let mut card = json!(peer("a2"));
    card["machine"] = "another".into();
    let files = ["members/a/0000000002", "marks/a2"].map(|it| dir.path().join(it));
    files.iter().for_each(|it| fs::write(it, card.to_string()).unwrap());
    sees(&a1, &["a1", "a2"], &["a1"]).await;
    let own = || dir.path().join("members/a/0000000001").metadata().unwrap().modified().unwrap();
    let first = own();
    sees(&a1, &["a1"], &["a1"]).await;
    assert!(own() > first, "other machines would take it for dead");
    assert_eq!(a1.roster().await.unwrap().absent, [peer("a2")]);
    fs::File::open(&files[1]).unwrap().set_modified(SystemTime::now() - Duration::from_secs(660)).unwrap();
    assert_eq!(a1.roster().await.unwrap().absent, []);
}

#[tokio::test]
async fn a_directory_that_is_full_raises_an_alarm() {
    let dir = tempfile::tempdir().unwrap();
    if !has_own_mounts() {
        return;
    }
    mount("shared", dir.path(), "tmpfs", MountFlags::empty(), c"size=1m,mode=755").unwrap();
    let (a1, filler) = (join(&Backend::Directory(dir.path().into()), "a1").await, dir.path().join("filler"));
    assert_eq!(a1.roster().await.unwrap().alarm, None);
    fs::write(&filler, vec![1; 2 << 20]).unwrap_err();
    let roster = a1.roster().await.unwrap();
    assert!(roster.registered == [peer("a1")] && roster.alarm.is_some(), "{roster:?}");
    fs::remove_file(filler).unwrap();
    assert_eq!(a1.roster().await.unwrap().alarm, None);
    unmount(dir.path(), UnmountFlags::DETACH).unwrap();
}

#[tokio::test]
async fn a_directory_that_cannot_be_made_is_a_registry_that_is_down() {
    let home = tempfile::tempdir().unwrap();
    let obstacle = home.path().join("shared");
    fs::write(&obstacle, "").unwrap();
    let a1 = start(&Backend::Directory(obstacle.join("fleet")), "a1", None);
    let error = a1.roster().await.unwrap_err().to_string();
    assert!(error.contains("Not a directory") && !a1.is_connected(), "{error}");
    fs::remove_file(obstacle).unwrap();
    until("joining", || a1.is_connected()).await;
}

#[tokio::test]
async fn a_node_that_returns_in_another_domain_is_not_absent() {
    let dir = tempfile::tempdir().unwrap();
    let backend = &Backend::Directory(dir.path().into());
    join(backend, "a1").await.leave().await;
    join(backend, "b1").await.leave().await;
    let me = Peer { domain: "c".into(), ..peer("a1") };
    let moved = Registry::start(RegistryConfig { me, ..config(backend, "a1") }).unwrap();
    until("joining", || moved.is_connected()).await;
    assert_eq!(moved.roster().await.unwrap().absent, [peer("b1")]);

    let mut me = Peer { domain: "c".into(), ..peer("b1") };
    me.addr.set_port(7401);
    let namesake = Registry::start(RegistryConfig { me, ..config(backend, "b1") }).unwrap();
    until("joining", || namesake.is_connected()).await;
    assert_eq!(namesake.roster().await.unwrap().absent, [peer("b1")], "it is another agent of that machine");
}

#[tokio::test]
async fn an_agent_that_restarts_while_its_directory_is_down_knows_its_peers() {
    let [home, state] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [shared, aside] = ["shared", "aside"].map(|name| home.path().join(name));
    let backend = &Backend::Directory(shared.join("fleet"));
    let (a1, a2) = (join(backend, "a1").await, start(backend, "a2", Some(state.path())));
    let memory = || fs::read_to_string(state.path().join("peers")).unwrap_or_default();
    until("remembering", || memory().contains(r#""a1""#)).await;
    for agent in [a2, a1] {
        agent.leave().await;
    }
    fs::rename(&shared, aside).and_then(|()| fs::write(&shared, "")).unwrap();
    assert_eq!(first_view(&start(backend, "a2", Some(state.path()))).await, view(&["a1", "a2"], &["a1"]));
}

#[tokio::test]
async fn a_poll_opens_few_of_a_large_domains_entries_and_the_dead_still_leave() {
    use rustix::fs::inotify;
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("members/a");
    fs::create_dir_all(&folder).unwrap();
    let entry = |number: usize| {
        let path = folder.join(format!("{number:010}"));
        let card = Peer { domain: "a".into(), ..peer(&format!("n{number}")) };
        fs::write(&path, json!(card).to_string()).unwrap();
        let file = fs::File::open(path).unwrap();
        file.lock().map(|()| file).unwrap()
    };
    let mut living = Vec::from_iter((1..=200).map(entry));
    let a1 = join(&Backend::Directory(dir.path().into()), "a1").await;
    let count = || a1.view().borrow().as_ref().map(|it| it.members.len());
    until("the whole domain", || count() == Some(201)).await;

    let openings = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&openings, folder.join("0000000180"), inotify::WatchFlags::OPEN).unwrap();
    a1.refresher().refresh().await;
    living.truncate(199);
    until("its neighbour's death", || count() == Some(200)).await;
    assert_eq!(rustix::io::read(&openings, &mut [0; 256]), Err(rustix::io::Errno::AGAIN));

    // Unlocked, since a child of another test may have inherited the descriptors.
    living[50..].iter().chain(&living[..20]).for_each(|it| it.unlock().unwrap());
    until("the rest", || count() == Some(31)).await;
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 31);
}

#[tokio::test]
async fn an_agent_that_was_down_while_the_registry_was_emptied_still_names_those_whom_it_knew() {
    let [home, state] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let backend = &Backend::Directory(home.path().join("fleet"));
    let (a1, a2) = (join(backend, "a1").await, start(backend, "a2", Some(state.path())));
    put(&a2, "m", &json!(1)).await;
    let memory = || fs::read_to_string(state.path().join("peers")).unwrap_or_default();
    until("remembering", || memory().contains(r#""a1""#)).await;
    for agent in [a2, a1] {
        agent.leave().await;
    }
    fs::rename(home.path().join("fleet"), home.path().join("aside")).unwrap();
    let a2 = start(backend, "a2", Some(state.path()));
    until("noticing", || a2.missing_since_a_loss() == [peer("a1")]).await;
}

#[tokio::test]
async fn a_dead_member_leaves_though_none_of_its_neighbours_deletes_it() {
    let dir = tempfile::tempdir().unwrap();
    let a1 = join(&Backend::Directory(dir.path().into()), "a1").await;
    let entry = |number: usize| {
        let draft = dir.path().join("draft");
        fs::write(&draft, json!(Peer { domain: "a".into(), ..peer(&format!("n{number}")) }).to_string())
            .unwrap();
        let file = fs::File::open(&draft).unwrap();
        file.lock()
            .and_then(|()| fs::rename(draft, dir.path().join(format!("members/a/{number:010}"))))
            .unwrap();
        file
    };
    let others = Vec::from_iter((2..=40).map(entry));
    let count = || a1.view().borrow().as_ref().map(|it| it.members.len());
    until("the whole domain", || count() == Some(40)).await;
    others[20].unlock().unwrap();
    until("its death", || count() == Some(39)).await;
}
