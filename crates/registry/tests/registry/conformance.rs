//! One suite for every backend. To run it on another, implement [`Service`], and name that in `on_every_backend`.

use std::{fs, path::PathBuf, process::Command};

use chainload_registry::{Edit, Labels};
use chainload_wire::{Secret, Security};
use serde_json::json;
use tempfile::TempDir;

use crate::*;

/// A real service that a test has to itself.
trait Service {
    type Backup;

    async fn start() -> Self;
    fn backend(&self) -> Backend;
    async fn back_up(&mut self) -> Self::Backup;
    /// With no backup, it loses everything.
    async fn restore(&mut self, backup: Option<Self::Backup>);
}

impl Service for server::Etcd {
    type Backup = TempDir;

    async fn start() -> Self {
        Self::start().await
    }

    fn backend(&self) -> Backend {
        server::backend([self])
    }

    async fn back_up(&mut self) -> TempDir {
        let backup = Self::back_up(self);
        until("its return", || self.post("kv/range", r#"{"key":"AA=="}"#)).await;
        backup
    }

    async fn restore(&mut self, backup: Option<TempDir>) {
        Self::restore(self, backup.unwrap_or_else(|| TempDir::new().unwrap()));
    }
}

impl Service for api_server::ApiServer {
    type Backup = TempDir;

    async fn start() -> Self {
        Self::start().await
    }

    fn backend(&self) -> Backend {
        self.fleet("fleet")
    }

    async fn back_up(&mut self) -> TempDir {
        let backup = Service::back_up(&mut self.etcd).await;
        while self.get("/api/v1/namespaces/default").await.is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        backup
    }

    /// Kubernetes has its API servers stopped for that.
    async fn restore(&mut self, backup: Option<TempDir>) {
        self.kill();
        Service::restore(&mut self.etcd, backup).await;
        self.spawn().await;
    }
}

struct Directory(TempDir);

impl Directory {
    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }
}

impl Service for Directory {
    type Backup = PathBuf;

    async fn start() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn backend(&self) -> Backend {
        Backend::Directory(self.path("registry"))
    }

    async fn back_up(&mut self) -> PathBuf {
        fs::create_dir(self.path("backup")).unwrap();
        let copy =
            Command::new("cp").arg("-a").args([self.path("registry/record"), self.path("backup")]).status();
        assert!(copy.unwrap().success());
        self.path("backup")
    }

    async fn restore(&mut self, backup: Option<PathBuf>) {
        // A running agent may make the folder again in between.
        for aside in 0.. {
            _ = fs::rename(self.path("registry"), self.path(&format!("lost-{aside}-{}", fastrand::u64(..))));
            if backup.as_ref().is_none_or(|it| fs::rename(it, self.path("registry")).is_ok()) {
                break;
            }
        }
    }
}

macro_rules! on_every_backend {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            use super::Service;

            #[tokio::test]
            async fn etcd() {
                super::$test(<crate::server::Etcd as Service>::start().await).await;
            }

            #[tokio::test]
            async fn kubernetes() {
                super::$test(crate::api_server::ApiServer::start().await).await;
            }

            #[tokio::test]
            async fn directory() {
                super::$test(super::Directory::start().await).await;
            }
        }
    )*};
}

on_every_backend!(
    the_first_view_is_complete_and_in_order_of_arrival,
    the_seat_passes_on_when_its_holder_leaves_or_dies,
    agents_that_start_together_agree,
    those_that_leave_or_die_are_named_with_their_labels_until_they_return,
    edits_reach_members_present_and_future,
    each_of_many_edits_at_once_sees_the_one_before,
    an_agent_that_freezes_in_its_edit_neither_holds_up_nor_undoes_another,
    an_entry_ends_after_its_lifetime_though_its_writer_has_gone,
    a_restore_or_a_loss_sets_nothing_back_whether_agents_run_through_it_or_not,
    a_record_of_the_greatest_size_is_kept_and_a_larger_one_refused,
    an_agent_with_another_secret_neither_reads_the_record_nor_harms_it,
    times_of_use_only_rise_and_outlast_their_writer,
);

async fn the_first_view_is_complete_and_in_order_of_arrival(service: impl Service) {
    let backend = &service.backend();
    // One domain's name begins with the other's, and is no plain file name.
    let z9 = join(backend, "z9").await;
    assert_eq!(first_view(&z9).await, view(&["z9"], &["z9"]));
    let other = join(backend, "z/../%2F1").await;
    assert_eq!(first_view(&other).await, view(&["z/../%2F1"], &["z9", "z/../%2F1"]));
    let z1 = join(backend, "z1").await;
    assert_eq!(first_view(&z1).await, view(&["z9", "z1"], &["z9", "z/../%2F1"]));
    sees(&z9, &["z9", "z1"], &["z9", "z/../%2F1"]).await;
    assert_eq!(other.roster().await.unwrap().registered, ["z9", "z1", "z/../%2F1"].map(peer));
}

async fn the_seat_passes_on_when_its_holder_leaves_or_dies(service: impl Service) {
    let backend = &service.backend();
    let (a1, a2, a3) = (join(backend, "a1").await, join(backend, "a2").await, join(backend, "a3").await);
    let b1 = join(backend, "b1").await;
    a1.leave().await;
    tokio::task::yield_now().await;
    assert_eq!(b1.roster().await.unwrap().registered, ["a2", "a3", "b1"].map(peer));
    sees(&a3, &["a2", "a3"], &["b1", "a2"]).await;
    drop(a2);
    sees(&a3, &["a3"], &["b1", "a3"]).await;
    sees(&b1, &["b1"], &["b1", "a3"]).await;
    let _back = join(backend, "a1").await;
    sees(&a3, &["a3", "a1"], &["b1", "a3"]).await;
}

async fn agents_that_start_together_agree(service: impl Service) {
    let backend = &service.backend();
    let nodes = ('a'..='f').flat_map(|domain| (0..8).map(move |number| format!("{domain}{number}")));
    let agents: Vec<_> = nodes.map(|node| start(backend, &node, None)).collect();
    until("agreement", || {
        let views: Vec<_> =
            agents.iter().map(|agent| agent.view().borrow().clone().unwrap_or_default()).collect();
        let agrees = |domain: &[View]| {
            let View { members, seats, .. } = &domain[0];
            let complete = members.len() == 8 && seats.len() == 6 && seats.contains(&members[0]);
            complete && *seats == views[0].seats && domain.iter().all(|view| *view == domain[0])
        };
        views.chunks(8).all(agrees)
    })
    .await;
}

async fn those_that_leave_or_die_are_named_with_their_labels_until_they_return(service: impl Service) {
    let (backend, labels) = (&service.backend(), Labels::from([("pool".into(), "a".into())]));
    let a1 = join(backend, "a1").await;
    let start =
        |node| Registry::start(RegistryConfig { labels: labels.clone(), ..config(backend, node) }).unwrap();
    let (a2, b1) = (start("a2"), start("b1"));
    sees(&a1, &["a1", "a2"], &["a1", "b1"]).await;
    a2.leave().await;
    drop(b1);
    sees(&a1, &["a1"], &["a1"]).await;
    let mut roster = a1.roster().await.unwrap();
    roster.absent.sort();
    assert_eq!(roster.absent, ["a2", "b1"].map(peer));
    assert!(roster.absent.iter().all(|it| roster.labels[it] == labels));
    let _back = join(backend, "b1").await;
    assert_eq!(a1.roster().await.unwrap().absent, [peer("a2")]);
}

async fn edits_reach_members_present_and_future(service: impl Service) {
    let backend = &service.backend();
    let (a1, b1) = (join(backend, "a1").await, join(backend, "b1").await);
    put(&a1, "org/m@1", &json!({"tier": "disk"})).await;
    put(&a1, "org/m@1", &json!({"tier": "ram"})).await;
    put(&a1, "..", &json!(2)).await;
    let both = json!({"org/m@1": {"tier": "ram"}, "..": 2});
    assert_eq!(json!(b1.read_wishes().await.unwrap()), both);
    let late = join(backend, "c1").await;
    hears(&late, &both).await;
    b1.edit(|it| it.end("org/m@1".into())).await.unwrap();
    hears(&late, &json!({"..": 2})).await;
    assert!(a1.fleet_id().is_some() && a1.fleet_id() == late.fleet_id());
}

async fn each_of_many_edits_at_once_sees_the_one_before(service: impl Service) {
    let agents = [join(&service.backend(), "a1").await, join(&service.backend(), "b1").await];
    let count = |it: &mut Edit| {
        it.put("m".into(), json!(it.wishes.get("m").map_or(0, |it| it.as_u64().unwrap()) + 1), None)
    };
    futures::future::try_join_all((0..12).map(|at| agents[at % 2].edit(count))).await.unwrap();
    assert_eq!(json!(agents[0].read_wishes().await.unwrap()), json!({"m": 12}));
}

async fn an_agent_that_freezes_in_its_edit_neither_holds_up_nor_undoes_another(service: impl Service) {
    let (backend, once) = (&service.backend(), std::sync::Once::new());
    let overtake = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { put(&join(backend, "b1").await, "theirs", &json!(1)).await });
    };
    // This is called between the reading and the writing.
    let count = |it: &mut Edit| {
        once.call_once(|| std::thread::scope(|scope| _ = scope.spawn(overtake)));
        it.put("ours".into(), json!(it.wishes.contains_key("theirs")), None)
    };
    join(backend, "a1").await.edit(count).await.unwrap();
    hears(&join(backend, "c1").await, &json!({"ours": true, "theirs": 1})).await;
}

async fn an_entry_ends_after_its_lifetime_though_its_writer_has_gone(service: impl Service) {
    let (a1, b1) = (join(&service.backend(), "a1").await, join(&service.backend(), "b1").await);
    let (began, lifetime) = (tokio::time::Instant::now(), Duration::from_secs(3));
    put(&a1, "kept", &json!(1)).await;
    a1.edit(|it| it.put("brief".into(), json!(1), Some(lifetime))).await.unwrap();
    drop(a1);
    b1.read_wishes().await.unwrap();
    hears(&b1, &json!({"kept": 1})).await;
    assert!(began.elapsed() >= lifetime, "it ended early");
}

async fn a_restore_or_a_loss_sets_nothing_back_whether_agents_run_through_it_or_not(
    mut service: impl Service,
) {
    let (backend, state) = (&service.backend(), TempDir::new().unwrap());
    let mut a1 = start(backend, "a1", Some(state.path()));
    for (round, (has_backup, restarts)) in
        [(true, false), (true, true), (false, false), (false, true)].into_iter().enumerate()
    {
        until("joining", || a1.is_connected()).await;
        put(&a1, "ended", &json!(1)).await;
        let backup = if has_backup { Some(service.back_up().await) } else { None };
        a1.edit(|it| (it.end("ended".into()), it.put("later".into(), json!(round), None))).await.unwrap();
        let (fleet, running) = (a1.fleet_id(), Some(a1).filter(|_| !restarts));
        service.restore(backup).await;
        let newcomer = join(backend, &format!("b{round}")).await;
        put(&newcomer, "meanwhile", &json!(round)).await;
        a1 = running.unwrap_or_else(|| start(backend, "a1", Some(state.path())));
        for agent in [&a1, &newcomer] {
            hears(agent, &json!({"later": round, "meanwhile": round})).await;
        }
        assert!(a1.fleet_id() == newcomer.fleet_id() && a1.fleet_id() <= fleet);
    }
}

async fn a_record_of_the_greatest_size_is_kept_and_a_larger_one_refused(service: impl Service) {
    let (a1, large) = (join(&service.backend(), "a1").await, json!("x".repeat(990_000)));
    put(&a1, "large", &large).await;
    let refusal = a1.edit(|it| it.put("more".into(), json!("x".repeat(20_000)), None)).await.unwrap_err();
    assert!(refusal.to_string().contains("no room"), "{refusal}");
    hears(&join(&service.backend(), "a2").await, &json!({"large": large})).await;
    a1.edit(|it| it.end("large".into())).await.unwrap();
}

async fn an_agent_with_another_secret_neither_reads_the_record_nor_harms_it(service: impl Service) {
    let (backend, dir) = (&service.backend(), TempDir::new().unwrap());
    let start = |node: &str, secret: &str| {
        fs::write(dir.path().join(node), secret).unwrap();
        let security = Security::new(Some(Secret::read(&dir.path().join(node)).unwrap()), None).unwrap();
        Registry::start(RegistryConfig { security, ..config(backend, node) }).unwrap()
    };
    put(&start("a1", "old"), "ours", &json!(1)).await;
    let stranger = start("a2", "wrong");
    put(&stranger, "theirs", &json!(1)).await;
    hears(&stranger, &json!({"theirs": 1})).await;
    // A change of secret, in two steps.
    put(&start("a3", "old\nalso new"), "more", &json!(1)).await;
    hears(&start("a4", "new"), &json!({"ours": 1, "more": 1})).await;
}

async fn times_of_use_only_rise_and_outlast_their_writer(service: impl Service) {
    let (a1, name) = (join(&service.backend(), "a1").await, "0".repeat(64));
    for (time, enough) in [(100.0, 100.0), (300.0, 200.0), (400.0, 300.0), (50.0, 50.0)] {
        a1.raise_time_of_use(&name, time, enough).await.unwrap();
    }
    a1.leave().await;
    let names = Vec::from_iter((0..256).map(|it| it.to_string()).chain([name]));
    let times = join(&service.backend(), "b1").await.times_of_use(&names).await.unwrap();
    assert_eq!(times, [vec![None; 256], vec![Some(300.0)]].concat());
    let c1 = join(&service.backend(), "c1").await;
    for name in ["node1", "node2"] {
        c1.raise_time_of_use(name, 1.0, 1.0).await.unwrap();
    }
    for name in ["node1", "node3"] {
        c1.forget_time_of_use(name).await.unwrap();
    }
    assert_eq!(c1.names_of_uses("node").await.unwrap(), ["node2"]);
}

#[tokio::test]
async fn an_agent_alone_is_its_own_senior_and_keeps_its_own_record() {
    let alone = start(&Backend::Alone, "a1", None);
    assert_eq!(first_view(&alone).await, view(&["a1"], &["a1"]));
    alone.edit(|it| it.put("brief".into(), json!(1), Some(Duration::from_secs(1)))).await.unwrap();
    put(&alone, "m", &json!(1)).await;
    hears(&alone, &json!({"m": 1})).await;
}
