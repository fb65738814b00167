//! A node that holds only some of a version.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use chainload_model::{ChunkSet, Part};
use proptest::{collection::vec, prelude::*};

use super::{crashes, rig::*};
use crate::{ledger::backend::StoredReplica, *};

pub const FILE: usize = 4 * CHUNK;

/// Room for so many of its files, with some folders, and for no more.
pub const fn room(files: usize) -> u64 {
    (files * (FILE + 5120) + FILE - 4096) as u64
}

pub fn model(name: &str) -> Model {
    Model::sized(name, &[[FILE; 11].as_slice(), &[0]].concat())
}

pub fn part(model: &Model, files: impl IntoIterator<Item = usize>, chunks: &[u32]) -> Request {
    let part = Part::new(&model.manifest, files, chunks.iter().copied().collect());
    Request { part: Some(part.into()), ..model.request(Placement::Memory) }
}

pub struct PartReader {
    model: Model,
    part: Arc<Part>,
    dir: PathBuf,
    is_spread: bool,
    /// Each chunk, with its file as it was handed over.
    ranges: Vec<(u32, File)>,
    fetched: ChunkSet,
    lease: Offer,
}

impl PartReader {
    pub async fn load(cache: &Cache, model: &Model, request: Request) -> Self {
        Self::finish(model, cache.admit(request, |_| {}).await.unwrap()).await
    }

    async fn finish(model: &Model, fill: Arc<Fill>) -> Self {
        let mut fetched = ChunkSet::default();
        while let Err(error) = fill.seal().await {
            assert!(matches!(error, SealError::Incomplete), "{error}");
            fill.restore().await.unwrap();
            fetched.add_all(&fill.missing());
            model.write(&fill, fill.missing().iter());
        }
        assert!(fill.show(View::Whole).unwrap());
        let open = |id| (id, fill.open(&model.manifest.files()[model.manifest.chunk(id).file].path).unwrap());
        let (ranges, lease) = (fill.part().iter().map(open).collect(), fill.offer_lease(None).unwrap());
        let reader = Self {
            model: model.clone(),
            part: fill.asked().clone(),
            dir: fill.stable_path(),
            is_spread: fill.gated().is_some_and(|it| it.is_spread),
            ranges,
            fetched,
            lease,
        };
        reader.check();
        reader
    }

    /// Its path. That of a spread part leads to a gate, which this rig lacks, and is followed to what that would show.
    fn folder(&self) -> PathBuf {
        if !self.is_spread || self.dir.exists() {
            return self.dir.clone();
        }
        let target = self.dir.with_file_name(fs::read_link(&self.dir).unwrap());
        assert!(target.parent().unwrap().is_dir(), "{target:?} has no mount point");
        target.iter().filter(|&name| name != "gates").collect()
    }

    fn path(&self, file: usize) -> PathBuf {
        self.folder().join(&self.model.manifest.files()[file].path)
    }

    fn is_told(&self) -> bool {
        fs::metadata(&self.lease.path).unwrap().len() > 0
    }

    pub fn check(&self) {
        assert!(!self.is_told());
        assert_eq!(files_under(&self.folder()).len(), self.part.files().len());
        assert!(self.part.files().iter().all(|&it| fs::read(self.path(it)).unwrap() == self.model.files[it]));
        for (id, file) in &self.ranges {
            let mut bytes = [0; CHUNK];
            file.read_exact_at(&mut bytes, self.model.manifest.chunk(*id).offset).unwrap();
            assert!(bytes == self.model.chunk(*id));
        }
    }
}

#[tokio::test]
async fn the_load_of_a_part_opens_no_file_of_another() {
    use rustix::fs::inotify;
    let (node, model) = (Node::new([0, room(11), 0]), model("m"));
    let cache = node.open();
    let other = PartReader::load(&cache, &model, part(&model, [0], &[])).await;
    let opens = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&opens, other.path(0), inotify::WatchFlags::OPEN).unwrap();
    let fill = cache.admit(part(&model, [1], &[]), |_| {}).await.unwrap();
    fill.open_early().await.unwrap();
    fill.restore().await.unwrap();
    assert_eq!(rustix::io::ioctl_fionread(&opens), Ok(0));
}

#[tokio::test]
async fn the_folders_of_idle_parts_give_way_to_a_new_one_even_while_another_is_handed_over() {
    let (node, model) = (Node::new([0, room(11), 0]), model("m"));
    let cache = node.open();
    model.load(&cache).await;
    let _handed_over = cache.admit(part(&model, [11], &[]), |_| {}).await.unwrap();
    for file in 0..10 {
        let request = Request { no_wait: true, ..part(&model, [file, file + 1], &[]) };
        assert!(PartReader::load(&cache, &model, request).await.fetched.is_empty());
        assert_eq!(cache.held(model.digest()).len(), 44);
        node.check_ledger(&cache);
    }
}

#[tokio::test]
async fn the_folders_of_idle_parts_give_way_to_another_version() {
    for is_pinned in [true, false] {
        let (node, [read, next]) = (Node::new([0, room(22), 0]), ["read", "next"].map(model));
        let cache = node.open();
        read.load(&cache).await;
        cache.ledger().set_pinned(read.digest(), is_pinned);
        for file in 0..8 {
            PartReader::load(&cache, &read, part(&read, file..file + 3, &[])).await;
        }
        let request = Request { no_wait: true, ..next.request(Placement::Memory) };
        next.finish(cache.admit(request, |_| {}).await.unwrap()).await;
        assert_eq!(cache.held(read.digest()).len(), 44);
    }
}

#[tokio::test]
async fn parts_of_a_version_that_is_too_large_share_their_bytes_and_outlast_a_restart_and_a_reboot() {
    let (node, model) = (Node::new([0, room(5), room(5)]), model("m"));
    let cache = node.open();
    let whole = cache.admit(model.request(Placement::Memory), |_| {}).await;
    assert!(matches!(whole, Err(AdmitError::NeverFits { .. })));
    let narrow = PartReader::load(&cache, &model, part(&model, [1, 2, 11], &[])).await;
    let wide = PartReader::load(&cache, &model, part(&model, [2, 3, 4], &[21])).await;
    assert_eq!(wide.fetched, (12..20).chain([21]).collect());
    assert_eq!(narrow.path(2).metadata().unwrap().ino(), wide.path(2).metadata().unwrap().ino());
    assert!(!node.root(Tier::Ram).join(model.digest().to_string()).is_symlink());
    let status = model.status(&cache).unwrap();
    assert_eq!((status.ready, status.part_bytes), (false, 17 * CHUNK as u64));

    settle(&cache);
    drop(cache);
    let cache = node.open();
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::Leased(_))));
    [narrow, wide].iter().for_each(PartReader::check);
    node.check_ledger(&cache);

    let cache = node.reboot(cache);
    assert!(PartReader::load(&cache, &model, part(&model, [1, 4], &[21])).await.fetched.is_empty());
    node.check_nothing_leaked(&cache);
}

#[tokio::test]
async fn a_part_neither_waits_for_a_wider_load_nor_keeps_its_room_and_a_whole_copy_serves_any() {
    let (node, model) = (Node::new([room(12), 0, 0]), model("m"));
    let cache = node.open();
    let whole = model.admit(&cache).await;
    let first = PartReader::load(&cache, &model, part(&model, [5], &[])).await;
    drop(whole);
    assert!(cache.manage().usage()[0].used_bytes <= room(1));
    assert_eq!(model.load(&cache).await.fetched_chunks, 40);
    assert!(PartReader::load(&cache, &model, part(&model, [0, 9], &[5])).await.fetched.is_empty());
    first.check();
}

#[tokio::test]
async fn a_lease_on_a_part_keeps_only_its_own_files() {
    let (node, model, next) = (Node::new([room(11), 0, 0]), model("m"), model("next"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    let whole_path = PartReader::finish(&model, fill).await.dir;
    let kept = PartReader::load(&cache, &model, part(&model, [0], &[9])).await;
    let other = PartReader::load(&cache, &next, part(&next, 0..8, &[])).await;
    assert_eq!(cache.held(model.digest()), (0..4).chain(8..12).collect());
    assert!(!whole_path.is_symlink());
    let (_queued, reason) = queue(&cache, part(&model, 3..6, &[])).await;
    assert!(matches!(reason, WaitingFor::Space { .. }));
    [kept, other].iter().for_each(PartReader::check);
    node.check_ledger(&cache);
}

#[tokio::test]
async fn a_trimmed_file_that_is_being_sent_stays_charged_and_is_not_served_for_its_successor() {
    let (node, model) = (Node::new([room(4), 0, 0]), model("m"));
    let cache = node.open();
    let _kept = PartReader::load(&cache, &model, part(&model, [0], &[])).await;
    drop(PartReader::load(&cache, &model, part(&model, [2, 3], &[4])).await);
    let sent = cache.chunk_in_memory(model.digest(), 4).unwrap();
    let of_kept = cache.chunk_in_memory(model.digest(), 0).unwrap();
    drop(PartReader::load(&cache, &model, part(&model, [4, 5], &[])).await);
    assert!(!cache.held(model.digest()).contains(4));
    PartReader::load(&cache, &model, part(&model, [], &[6])).await;
    model.check_served(&cache);

    assert!(poll_once(&mut Box::pin(sent.evicted())).await.is_ready());
    assert!(poll_once(&mut Box::pin(of_kept.evicted())).await.is_pending());
    let used = || cache.manage().usage()[0].used_bytes;
    let before = used();
    drop(sent);
    assert!(before - used() >= CHUNK as u64);
}

#[tokio::test]
async fn a_prefetch_trims_all_but_what_a_higher_one_has_staged() {
    let (node, model, next) = (Node::new([room(6), 0, 0]), model("m"), model("next"));
    let cache = node.open();
    let kept = PartReader::load(&cache, &model, part(&model, [0], &[])).await;
    drop(PartReader::load(&cache, &model, part(&model, 1..5, &[])).await);
    let prefetch = Request { priority: Priority::Prefetch, no_wait: true, ..part(&next, 0..4, &[]) };
    for (ranking, fits) in [([&model, &next], false), ([&next, &model], true)] {
        cache.rank_prefetches(ranking.map(|it| (it.digest(), Placement::Memory)));
        assert_eq!(cache.admit(prefetch.clone(), |_| {}).await.is_ok(), fits);
        assert_eq!(cache.held(model.digest()).len(), if fits { 4 } else { 20 });
    }
    kept.check();
}

#[tokio::test]
#[ignore = "the child of the test below"]
async fn script() {
    let (Some(cache), model) = (crashes::childs_cache(), model("m")) else { return };
    // Or that thread's steps would fall among ours.
    wait_until(|| cache.ledger().entries().all(|(_, it)| !it.replica.is_newly_adopted.load(Relaxed)));
    PartReader::load(&cache, &model, part(&model, [], &[12, 16])).await;
}

#[tokio::test]
async fn a_kill_at_any_step_of_a_trim_spares_the_leased_part_and_leaks_nothing() {
    kill_at_each_step(room(3)).await;
    // A backup's steps fall among the others at random, so only a node with no disk is sure to try them all.
    let steps = kill_at_each_step(0).await;
    for step in ["trimmed file unmarked", "trimmed file withdrawn", "part's folder made"] {
        assert!(steps.contains(step), "{step}");
    }
}

async fn kill_at_each_step(disk_bytes: u64) -> String {
    let (model, mut steps) = (model("m"), String::new());
    for kill_at in 0.. {
        let node = crashes::node([room(3), 0, disk_bytes]);
        let (cache, old) = (node.open(), part(&model, [1], &[9]));
        let kept = PartReader::load(&cache, &model, part(&model, [0], &[])).await;
        drop(PartReader::load(&cache, &model, old.clone()).await);
        settle(&cache);
        drop(cache);
        let Some(said) = crashes::run_and_kill(&node, "tests::parts::script", kill_at) else { break };
        steps += &said;
        let cache = node.open();
        for request in [old, part(&model, [3], &[17])] {
            node.check_ledger(&cache);
            model.check_served(&cache);
            PartReader::load(&cache, &model, request).await;
            kept.check();
        }
        drop(kept);
        node.check_nothing_leaked(&cache);
    }
    steps
}

#[tokio::test]
async fn an_early_reader_keeps_its_path_and_its_room_while_other_files_are_trimmed() {
    let (node, model) = (Node::new([room(5), 0, 0]), model("m"));
    let cache = node.open();
    drop(PartReader::load(&cache, &model, part(&model, 0..3, &[])).await);
    let fill = cache.admit(part(&model, 3..5, &[]), |_| {}).await.unwrap();
    fill.open_early().await.unwrap();
    assert!(fill.show(View::Early).unwrap());
    let (path, _lease) = (fill.stable_path(), fill.offer_lease(None).unwrap());
    drop(fill);
    let _other = PartReader::load(&cache, &model, part(&model, 5..8, &[])).await;
    assert!(path.is_dir() && !cache.held(model.digest()).contains(0));
    PartReader::load(&cache, &model, Request { no_wait: true, ..part(&model, 3..5, &[]) }).await;
    node.check_ledger(&cache);
}

#[tokio::test]
async fn a_part_that_replaces_another_keeps_what_they_share_and_takes_its_place_on_disk() {
    let (node, model) = (Node::new([room(4), 0, room(4)]), model("m"));
    let cache = node.open();
    drop(PartReader::load(&cache, &model, part(&model, 0..4, &[])).await);
    settle(&cache);
    let second = PartReader::load(&cache, &model, part(&model, 2..6, &[])).await;
    assert_eq!(second.fetched, (16..24).collect());
    assert_eq!(cache.manage().counters().restored_bytes, 0);
    wait_until(|| {
        cache.tidy();
        cache.holds(model.digest(), &second.part, Placement::Only(Tier::Disk))
    });
}

#[tokio::test]
async fn only_those_who_have_a_changed_range_file_or_link_are_told() {
    let (node, model) = (Node::new([room(8), 0, 0]), model("m"));
    let (cache, mut readers) = (node.open(), Vec::new());
    let requests =
        [part(&model, [], &[1]), part(&model, [1], &[]), part(&model, [2], &[]), part(&model, [2, 3], &[2])];
    for request in &requests {
        readers.push(PartReader::load(&cache, &model, request.clone()).await);
    }
    let replica = cache.ledger().entries().next().unwrap().1.replica.clone();
    let lift = |path: &std::path::Path| {
        _ = std::process::Command::new("chattr").args(["-f", "-i"]).arg(path).status()
    };
    let write = |file| {
        let place = replica.model_dir.place(file);
        lift(&place.shown());
        tiers::files::set_mode(&place, 0o644).unwrap();
        let opened = fs::File::options().write(true).open(&place);
        tiers::files::set_mode(&place, 0o444).unwrap();
        opened.unwrap().write_all_at(b"wrong", CHUNK as u64).unwrap();
    };
    let unlink = |link: PathBuf| {
        [&*link, link.parent().unwrap()].into_iter().for_each(lift);
        tiers::files::set_mode(link.parent().unwrap(), 0o755).and_then(|()| fs::remove_file(link)).unwrap()
    };
    let accidents: [&dyn Fn(); 3] = [&|| write(0), &|| write(1), &|| unlink(readers[2].path(2))];
    let mut sentinel = cache.sentinel();
    for (at, accident) in accidents.into_iter().enumerate() {
        accident();
        wait_until(|| {
            sentinel.round();
            readers[at].is_told()
        });
        readers[at + 1..].iter().for_each(PartReader::check);
    }
    for (request, fetched) in requests.into_iter().zip([1, 1, 0, 0]) {
        assert_eq!(PartReader::load(&cache, &model, request).await.fetched.len(), fetched);
    }
}

#[tokio::test]
async fn the_folders_of_old_parts_go_unless_they_have_readers() {
    let (node, model) = (Node::new([room(16), 0, 0]), model("m"));
    let cache = node.open();
    let oldest = PartReader::load(&cache, &model, part(&model, [0], &[])).await;
    for id in 4..44 {
        PartReader::load(&cache, &model, part(&model, [], &[id])).await;
    }
    cache.tidy();
    assert_eq!(cache.ledger().entries().next().unwrap().1.replica.parts().len(), 33);
    oldest.check();
}

#[derive(Clone, Debug)]
enum Step {
    /// Which version, its files and chunks, and after how many chunks it is cancelled.
    Load(usize, Vec<usize>, Vec<u32>, Option<usize>),
    Release(usize),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let files = prop_oneof![6 => vec(0..12usize, 0..5), 1 => Just(Vec::from_iter(0..12))];
    let load = (0..2usize, files, vec(0..44u32, 0..3), proptest::option::weighted(0.2, 0..9usize));
    prop_oneof![5 => load.prop_map(|it| Step::Load(it.0, it.1, it.2, it.3)), 4 => (0..4usize).prop_map(Step::Release), 1 => Just(Step::Restart)]
}

async fn play(caps: [u64; 3], steps: Vec<Step>) {
    let (node, models) = (Node::new(caps), [model("a"), model("b")]);
    let (mut cache, mut readers) = (node.open(), Vec::<PartReader>::new());
    for step in steps {
        match step {
            Step::Load(which, files, chunks, cancel_after) => {
                let model = &models[which];
                let request = Request { no_wait: true, ..part(model, files, &chunks) };
                match (cache.admit(request, |_| {}).await, cancel_after) {
                    (Ok(fill), Some(count)) => model.write(&fill, fill.missing().iter().take(count)),
                    // With no gate, a whole version that is spread has no one folder.
                    (Ok(fill), None) if fill.asked().is_whole() => drop(model.finish(fill).await),
                    (Ok(fill), None) => {
                        let held = cache.held(model.digest());
                        assert!(
                            readers
                                .push_mut(PartReader::finish(model, fill).await)
                                .fetched
                                .is_disjoint(&held)
                        );
                    }
                    (Err(AdmitError::WouldWait(reason)), _) => assert!(!readers.is_empty(), "{reason}"),
                    (Err(error), _) => assert!(!matches!(error, AdmitError::Io(_)), "{error}"),
                }
            }
            Step::Release(at) if !readers.is_empty() => drop(readers.remove(at % readers.len())),
            Step::Release(_) => {}
            Step::Restart => {
                drop(cache);
                cache = node.open();
            }
        }
        node.check_ledger(&cache);
        readers.iter().for_each(PartReader::check);
        models.iter().for_each(|model| _ = model.check_served(&cache));
    }
    drop(readers);
    node.check_nothing_leaked(&cache);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 10, max_shrink_iters: 50, ..ProptestConfig::default() })]

    #[test]
    fn random_parts_stay_right_and_within_the_caps_and_fetch_nothing_that_the_node_has(
        files in [0..9usize, 2..9, 0..14],
        steps in vec(step(), 1..20),
    ) {
        let caps = files.map(|files| if files == 0 { 0 } else { room(files) });
        tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(play(caps, steps));
    }
}

#[tokio::test]
async fn a_parts_lease_is_none_on_the_whole_though_0_3_0_linked_to_it() {
    let (node, model) = (Node::new([0, room(20), 0]), model("m"));
    let cache = node.open();
    let reader = PartReader::load(&cache, &model, part(&model, [0], &[])).await;
    let replica = cache.ledger().entries().next().unwrap().1.replica.clone();
    let folder = reader.lease.path.parent().unwrap();
    let link = replica.home().join(format!("heir-of-{}", folder.file_name().unwrap().display()));
    std::os::unix::fs::symlink(folder.parent().unwrap(), link).unwrap();
    assert!(replica.is_leased() && !replica.is_leased_for(&replica.whole));
    assert!(replica.home().join("record").exists());
}

#[tokio::test]
async fn a_wider_part_waits_for_the_leases_of_others_but_never_for_its_readers_own() {
    let (model, mut outcomes) = (model("m"), Vec::new());
    for cap in (room(5)..room(7)).step_by(4096) {
        let node = Node::new([0, cap, 0]);
        let cache = node.open();
        let _own = PartReader::load(&cache, &model, part(&model, 0..3, &[])).await;
        let other = PartReader::load(&cache, &model, part(&model, [9, 10], &[])).await;
        let wider = Request { has_lease: true, no_wait: true, ..part(&model, 0..6, &[]) };
        let is_refused =
            matches!(cache.admit(wider.clone(), |_| {}).await, Err(AdmitError::NeverFits { .. }));
        drop(other);
        let waiting = cache.admit(Request { no_wait: false, ..wider }, |_| {});
        let tidying = async {
            for _ in 0..3000 {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
                cache.tidy();
            }
        };
        tokio::select! {
            outcome = waiting => assert_eq!(outcome.is_err(), is_refused, "in {cap} bytes"),
            () = tidying => panic!("it queues for good in {cap} bytes"),
        }
        outcomes.push(is_refused);
    }
    outcomes.dedup();
    assert_eq!(outcomes, [true, false]);
}

#[tokio::test]
async fn a_part_waits_for_a_load_into_another_tier_only_if_that_is_fetching_some_of_it() {
    for placement in [Placement::Memory, Placement::Only(Tier::Accel)] {
        let (node, model) = (Node::new([room(4), room(4), 0]), model("m"));
        let cache = node.open();
        let first = if placement == Placement::Memory { Tier::Accel } else { Tier::Ram };
        let ask = |files, placement| {
            cache.admit(Request { no_wait: true, placement, ..part(&model, files, &[]) }, |_| {})
        };
        let stalled = ask(0..4, Placement::Only(first)).await.unwrap();
        assert!(matches!(ask(3..7, placement).await, Err(AdmitError::WouldWait(WaitingFor::OtherLoad))));
        model.write(&stalled, 12..16);
        let second = PartReader::finish(&model, ask(3..7, placement).await.unwrap()).await;
        assert_eq!(second.fetched, (16..28).collect());
        assert_eq!(PartReader::finish(&model, stalled).await.fetched, (0..12).collect());
        second.check();
        node.check_ledger(&cache);
    }
}
