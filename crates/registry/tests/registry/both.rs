//! One suite, run against etcd and against the embedded registry.

use chainload_registry::Rollouts;
use serde_json::json;

use crate::*;

macro_rules! on_both_backends {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[tokio::test]
            async fn etcd() {
                let etcd = crate::server::Etcd::start().await;
                super::$test(&crate::server::backend([&etcd])).await;
            }

            #[tokio::test]
            async fn directory() {
                let dir = tempfile::tempdir().unwrap();
                super::$test(&crate::Backend::Directory(dir.path().into())).await;
            }
        }
    )*};
}

on_both_backends!(
    the_first_view_is_complete_and_in_order_of_arrival,
    the_seat_passes_on_when_its_holder_leaves_or_dies,
    agents_that_start_together_agree,
    rollouts_reach_members_present_and_future,
    each_of_many_starts_at_once_sees_the_one_before,
);

async fn the_first_view_is_complete_and_in_order_of_arrival(backend: &Backend) {
    // One domain's name begins with the other's, and is no plain file name.
    let z9 = join(backend, "z9").await;
    assert_eq!(first_view(&z9).await, view(&["z9"], &["z9"]));
    let other = join(backend, "z/../%2F1").await;
    assert_eq!(first_view(&other).await, view(&["z/../%2F1"], &["z9", "z/../%2F1"]));
    let z1 = join(backend, "z1").await;
    assert_eq!(first_view(&z1).await, view(&["z9", "z1"], &["z9", "z/../%2F1"]));
    sees(&z9, &["z9", "z1"], &["z9", "z/../%2F1"]).await;
    assert_eq!(other.all_members().await.unwrap(), ["z9", "z1", "z/../%2F1"].map(peer));
}

async fn the_seat_passes_on_when_its_holder_leaves_or_dies(backend: &Backend) {
    let (a1, a2, a3) = (join(backend, "a1").await, join(backend, "a2").await, join(backend, "a3").await);
    let b1 = join(backend, "b1").await;
    a1.leave().await;
    tokio::task::yield_now().await;
    assert_eq!(b1.all_members().await.unwrap(), ["a2", "a3", "b1"].map(peer));
    sees(&a3, &["a2", "a3"], &["b1", "a2"]).await;
    drop(a2);
    sees(&a3, &["a3"], &["b1", "a3"]).await;
    sees(&b1, &["b1"], &["b1", "a3"]).await;
    let _back = join(backend, "a1").await;
    sees(&a3, &["a3", "a1"], &["b1", "a3"]).await;
}

#[tokio::test]
async fn in_a_directory_an_agent_that_leaves_in_mid_poll_has_left() {
    let dir = tempfile::tempdir().unwrap();
    let backend = &Backend::Directory(dir.path().into());
    let (a1, b1) = (join(backend, "a1").await, join(backend, "b1").await);
    // A poll stops at this pipe, for as long as it is held open.
    let pipe = dir.path().join("rollouts/pipe");
    std::fs::create_dir_all(dir.path().join("rollouts")).unwrap();
    b1.leave().await;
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
    assert_eq!(b1.all_members().await.unwrap(), []);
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
    assert_eq!(b1.all_members().await.unwrap(), ["a1", "b1"].map(peer));
    assert!(a1.was_lately_forgotten());

    // As when a backup is copied in, which has another agent under that number.
    let entry = dir.join("members/a/0000000001");
    std::fs::write(&entry, serde_json::to_vec(&peer("a2")).unwrap()).unwrap();
    let began = tokio::time::Instant::now();
    while b1.all_members().await.unwrap() != ["a1", "b1"].map(peer) {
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

async fn agents_that_start_together_agree(backend: &Backend) {
    let nodes = ('a'..='f').flat_map(|domain| (0..8).map(move |number| format!("{domain}{number}")));
    let agents: Vec<_> = nodes.map(|node| start(backend, &node, None)).collect();
    until("agreement", || {
        let views: Vec<_> =
            agents.iter().map(|agent| agent.view().borrow().clone().unwrap_or_default()).collect();
        let agrees = |domain: &[View]| {
            let View { members, seats } = &domain[0];
            let complete = members.len() == 8 && seats.len() == 6 && seats.contains(&members[0]);
            complete && *seats == views[0].seats && domain.iter().all(|view| *view == domain[0])
        };
        views.chunks(8).all(agrees)
    })
    .await;
}

async fn rollouts_reach_members_present_and_future(backend: &Backend) {
    let (a1, b1) = (join(backend, "a1").await, join(backend, "b1").await);
    let has = |agent: &Registry, rollouts| json!(*agent.watch_rollouts().borrow()) == rollouts;
    put(&a1, "org/m@1", &json!({"tier": "disk"})).await;
    put(&a1, "org/m@1", &json!({"tier": "ram"})).await;
    put(&a1, "..", &json!(2)).await;
    let both = json!({"org/m@1": {"tier": "ram"}, "..": 2});
    assert_eq!(json!(b1.roster().await.unwrap().rollouts), both);
    let late = join(backend, "c1").await;
    until("the rollouts", || has(&b1, both.clone()) && has(&late, both.clone())).await;
    assert_eq!(b1.cancel_rollouts(&|it| it.is_object(), None).await.unwrap(), 1);
    assert_eq!(b1.cancel_rollouts(&|it| it.is_object(), None).await.unwrap(), 0);
    until("the cancellation", || has(&late, json!({"..": 2}))).await;
}

async fn each_of_many_starts_at_once_sees_the_one_before(backend: &Backend) {
    let agents = [join(backend, "a1").await, join(backend, "b1").await];
    let value = &|live: &Rollouts| Some(json!(live.get("m").map_or(0, |it| it.as_u64().unwrap()) + 1));
    let new = || NewRollout { key: "m", value, lifetime: Duration::from_secs(3600), replaces: &|_| false };
    futures::future::try_join_all((0..6).map(|at| agents[at % 2].start_rollout(new()))).await.unwrap();
    assert_eq!(json!(agents[0].roster().await.unwrap().rollouts), json!({"m": 6}));
}

#[tokio::test]
async fn an_agent_alone_ends_a_rollout_on_time_but_not_the_next_under_its_key() {
    let alone = start(&Backend::Alone, "a1", None);
    for key in ["replaced", "brief"] {
        let (value, lifetime) = (&|_: &_| Some(json!(key)), Duration::from_secs(1));
        alone.start_rollout(NewRollout { key, value, lifetime, replaces: &|_| false }).await.unwrap();
    }
    put(&alone, "replaced", &json!(2)).await;
    until("its end", || json!(*alone.watch_rollouts().borrow()) == json!({"replaced": 2})).await;
}

#[tokio::test]
async fn an_agent_alone_is_its_own_senior_and_keeps_its_own_rollouts() {
    let alone = start(&Backend::Alone, "a1", None);
    assert_eq!(first_view(&alone).await, view(&["a1"], &["a1"]));
    put(&alone, "m", &json!(1)).await;
    assert_eq!(json!(alone.roster().await.unwrap().rollouts), json!({"m": 1}));
    assert_eq!(alone.cancel_rollouts(&|_| true, None).await.unwrap(), 1);
}

#[tokio::test]
async fn of_rollouts_that_replace_each_other_at_once_in_a_directory_one_stands() {
    let dir = tempfile::tempdir().unwrap();
    let backend = Backend::Directory(dir.path().into());
    let registries = [join(&backend, "a1").await, join(&backend, "a2").await];
    let start = async |at: usize| {
        let (id, lifetime) = (&at.to_string(), Duration::from_secs(3600));
        let new = NewRollout { key: id, value: &|_| Some(json!(at)), lifetime, replaces: &|_| true };
        registries[at].start_rollout(new).await.unwrap();
    };
    tokio::join!(start(0), start(1));
    assert_eq!(registries[0].roster().await.unwrap().rollouts.len(), 1);
}

#[tokio::test]
async fn of_two_rollouts_in_a_directory_one_stands_though_an_agent_freezes_in_its_turn() {
    let dir = tempfile::tempdir().unwrap();
    let backend = Backend::Directory(dir.path().into());
    let start = async |id: &str, replaces: &(dyn Fn(&serde_json::Value) -> bool + Sync)| {
        let new = NewRollout {
            key: id,
            value: &|_| Some(json!(id)),
            lifetime: Duration::from_secs(3600),
            replaces,
        };
        join(&backend, id).await.start_rollout(new).await
    };
    // This is asked between the listing and the writing. It returns once another's start has ended, either way.
    let freeze = |_: &serde_json::Value| {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        std::thread::scope(|scope| _ = scope.spawn(|| runtime().block_on(start("a3", &|_| true))));
        true
    };
    start("a1", &|_| true).await.unwrap();
    start("a2", &freeze).await.unwrap();
    assert_eq!(join(&backend, "a4").await.roster().await.unwrap().rollouts.len(), 1);
    start("a5", &|_| true).await.expect("the turn is free again");
}
