//! What root does to a memory tier neither kills the agent nor costs it the tier.

use std::{
    ffi::CString,
    fs, io,
    path::Path,
    sync::{Arc, Weak},
};

use chainload_model::{Digest, Manifest};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};

use super::{
    rig::*,
    tampering::{complete, first_file, flip, map, own_descriptor, writable},
};
use crate::{tiers::files::remove_tree, *};

#[tokio::test]
async fn a_file_that_is_cut_short_under_the_agents_mapping_is_fetched_again() {
    const BYTES: usize = 3 << 20;
    let (node, mut model) = (Node::new([0, 4 * BYTES as u64, 0]), Model::sized("a", &[2 * BYTES]));
    let hashes = model.files[0].chunks(BYTES).map(Digest::of).collect();
    model.manifest = Manifest::new(BYTES as u32, model.manifest.files().to_vec(), hashes).unwrap().into();
    let fill = model.admit(&node.open()).await;
    model.write(&fill, [0]);
    let mut slot = fill.slot(1).unwrap();
    slot.write(&model.chunk(1)[..5]).unwrap();
    writable(&first_file(&node)).set_len(0).unwrap();
    slot.write(&model.chunk(1)[5..]).unwrap();
    assert!(slot.commit().is_err());
    complete(&model, fill).await;
}

#[tokio::test]
async fn a_spread_version_gives_its_space_back_when_the_folder_of_its_leases_has_gone() {
    let (node, model) = (Node::new([ONE / 2, 3 * ONE / 4, 0]), Model::new("a"));
    let cache = node.open();
    let dir = model.load(&cache).await.dir.clone();
    remove_tree(dir.ancestors().nth(2).unwrap()).unwrap();
    let home = Tier::MEMORY.into_iter().find(|&tier| fs::metadata(node.root(tier)).is_err());
    assert!(home.is_some());
    wait_until(|| cache.manage().usage().iter().all(|tier| tier.used_bytes == 0));
    model.load(&cache).await;
}

#[allow(unsafe_code, reason = "no library cuts a file without opening it")]
fn truncate_through_proc(node: &Node, size: usize) {
    let own = CString::new(own_descriptor(&first_file(node)).as_os_str().as_encoded_bytes()).unwrap();
    // SAFETY: the path ends in a zero.
    assert_eq!(unsafe { libc::truncate(own.as_ptr(), size as libc::off_t) }, 0);
}

/// `lsof` shows such a file as large and deleted, so it is one that an operator may well try to empty.
#[tokio::test]
async fn a_file_that_is_cut_short_through_the_agents_descriptor_without_being_opened_is_fetched_again() {
    for (chunk_bytes, cut_by) in [CHUNK, 1 << 20].into_iter().flat_map(|it| [(it, 2 * it), (it, 9)]) {
        let size = 2 * chunk_bytes;
        let (node, mut model) = (Node::new([0, 8 << 20, 0]), Model::sized("a", &[size]));
        let (files, hashes) = (model.manifest.files(), model.files[0].chunks(chunk_bytes).map(Digest::of));
        model.manifest = Manifest::new(chunk_bytes as u32, files.to_vec(), hashes.collect()).unwrap().into();
        let fill = model.admit(&node.open()).await;
        model.write(&fill, [1]);
        truncate_through_proc(&node, size - cut_by);
        let mut slot = fill.slot(0).unwrap();
        slot.write(&model.files[0][..chunk_bytes]).unwrap();
        slot.commit().unwrap();
        assert!(matches!(fill.seal().await, Err(SealError::Incomplete)), "zeros were sealed in");
    }
}

#[tokio::test]
async fn so_is_one_that_root_at_once_gives_its_size_back() {
    let orders: [(&[u32], &[u32]); 4] = [(&[0], &[1, 2]), (&[2], &[0, 1]), (&[1, 0], &[2]), (&[0, 2], &[1])];
    for (chunk_bytes, is_resumed) in [CHUNK, 1 << 20].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for ((before, after), is_all_cut) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let size = 2 * chunk_bytes + 100;
            let (node, mut model) = (Node::new([0, 8 << 20, 0]), Model::sized("a", &[size]));
            model.files[0].iter_mut().for_each(|byte| *byte |= 1);
            let hashes = model.files[0].chunks(chunk_bytes).map(Digest::of).collect();
            let files = model.manifest.files().to_vec();
            model.manifest = Manifest::new(chunk_bytes as u32, files, hashes).unwrap().into();
            let cache = node.open();
            if is_resumed {
                model.write(&*model.admit(&cache).await, before.iter().copied());
            }
            let fill = model.admit(&cache).await;
            if is_resumed {
                fill.slot(after[0]).unwrap().spare().unwrap();
            } else {
                model.write(&fill, before.iter().copied());
            }
            let last = model.manifest.chunk(*before.iter().max().unwrap());
            let cut_to = if is_all_cut { 0 } else { last.offset as usize + last.len as usize - 1 };
            [cut_to, size].into_iter().for_each(|size| truncate_through_proc(&node, size));
            model.write(&fill, after.iter().copied());
            complete(&model, fill).await;
        }
    }
}

#[tokio::test]
async fn a_file_that_is_cut_through_a_handle_that_outlasts_the_agents_descriptor_is_fetched_again() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    model.write(&fill, [0]);
    let _handle = rustix::fs::open(own_descriptor(&first_file(&node)), OFlags::PATH, Mode::empty()).unwrap();
    drop(fill);
    cache.tidy();
    [0, 4 * CHUNK].into_iter().for_each(|size| truncate_through_proc(&node, size));
    complete(&model, model.admit(&cache).await).await;
}

/// The kernel reports two closes in a row as one, so nothing may rest on hearing this one.
#[tokio::test]
async fn a_writer_that_comes_through_proc_is_noticed_though_it_closes_together_with_the_agent() {
    struct Shadowed(Arc<dyn Region>, Mutex<Option<memmap2::MmapMut>>);
    impl Region for Shadowed {
        fn window(self: Arc<Self>, offset: u64, len: u32) -> io::Result<Box<dyn Window>> {
            self.1.lock().iter_mut().filter(|_| offset == 3 * CHUNK as u64).for_each(|it| flip(it));
            self.0.clone().window(offset, len)
        }

        fn is_heard(&self) -> bool {
            self.0.is_heard()
        }

        fn can_vouch(&self) -> bool {
            self.0.can_vouch()
        }
    }
    struct Intruder(Mutex<Weak<Shadowed>>, bool);
    impl Device for Intruder {
        fn allocate(&self, path: &Path, size: u64, chunk_bytes: u32) -> io::Result<Arc<dyn Region>> {
            let region = SharedMemory.allocate(path, size, chunk_bytes)?;
            let mut first = self.0.lock();
            if !first.ptr_eq(&Weak::new()) {
                return Ok(region);
            }
            let region = Arc::new(Shadowed(region, self.1.then(|| map(&own_descriptor(path))).into()));
            *first = Arc::downgrade(&region);
            Ok(region)
        }
    }
    for comes_at_once in [false, true] {
        let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
        let accel = Arc::new(Intruder(Mutex::default(), comes_at_once));
        let cache = Cache::open_with(node.config(), Parts { accel: accel.clone(), ..Parts::default() });
        let fill = model.admit(&cache.unwrap()).await;
        model.write(&fill, [0]);
        if !comes_at_once {
            let region = accel.0.lock().upgrade().unwrap();
            *region.1.lock() = Some(map(&own_descriptor(&first_file(&node))));
        }
        complete(&model, fill).await;
    }
}

#[tokio::test]
async fn a_file_that_root_deletes_or_replaces_is_charged_for_as_long_as_a_reader_has_it_open() {
    let accidents: [fn(&Path); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| writable(file).set_len(4 * CHUNK as u64 - 1).unwrap(),
        |file| {
            fs::copy(file, file.with_extension("new"))
                .and_then(|_| fs::rename(file.with_extension("new"), file))
                .unwrap()
        },
    ];
    for accident in accidents {
        let (node, model) = (Node::new([0, 2 * ONE, 0]), Model::new("a"));
        let cache = node.open();
        let (_reader, file) = (model.load(&cache).await, first_file(&node));
        let (opened, before) = (fs::File::open(&file).unwrap(), used(&cache));
        accident(&file);
        complete(&model, model.admit(&cache).await).await;
        assert_eq!(used(&cache), before + 4 * CHUNK as u64);
        drop(opened);
        wait_until(|| used(&cache) == before);
    }
}

fn used(cache: &Cache) -> u64 {
    cache.manage().usage()[0].used_bytes
}

#[tokio::test]
async fn the_next_agent_charges_it_until_the_readers_of_that_time_have_ended() {
    for (is_in_between, is_replaced) in [(false, false), (true, false), (true, true)] {
        let (node, model) = (Node::new([0, 2 * ONE, 0]), Model::new("a"));
        let cache = node.open();
        let (reader, file) = (model.load(&cache).await, first_file(&node));
        let (_opened, before) = (fs::File::open(&file).unwrap(), used(&cache));
        fs::remove_file(&file).unwrap();
        if is_replaced {
            // The kernel's clock for files may tick only every 10 ms.
            std::thread::sleep(std::time::Duration::from_millis(30));
            fs::write(&file, &model.files[0]).unwrap();
            if file.metadata().unwrap().created().is_err() {
                continue;
            }
        }
        if !is_in_between {
            complete(&model, model.admit(&cache).await).await;
        }
        drop(cache);
        let cache = node.open();
        let later = complete(&model, model.admit(&cache).await).await;
        assert_eq!(used(&cache), before + 4 * CHUNK as u64);
        drop(reader);
        wait_until(|| used(&cache) == before);
        drop(later);
        node.check_nothing_leaked(&cache);
    }
}

#[tokio::test]
async fn it_is_not_fetched_again_past_the_cap_but_is_once_its_reader_lets_go() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let (_reader, file) = (model.load(&cache).await, first_file(&node));
    let opened = fs::File::open(&file).unwrap();
    fs::remove_file(file).unwrap();
    let fill = model.admit(&cache).await;
    assert!(matches!(fill.seal().await, Err(SealError::Incomplete)));
    let refusal = fill.slot(0).unwrap().spare().unwrap_err();
    assert!(refusal.to_string().contains("restart those"), "{refusal}");
    drop(opened);
    wait_until(|| used(&cache) <= ONE);
    complete(&model, fill).await;
}

#[tokio::test]
async fn nothing_is_removed_or_made_through_a_link_in_the_place_of_one_of_a_replicas_folders() {
    let folders = ["early", "arrived", "filling", "opening", "model"];
    for (folder, is_restarted) in folders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (node, model) = (Node::new([0, 2 * ONE, 0]), Model::new("a"));
        let outside = node.memory.path().join("outside");
        fs::create_dir(&outside).unwrap();
        (0..4).for_each(|name| fs::write(outside.join(name.to_string()), "theirs").unwrap());
        let mut cache = node.open();
        let fill = model.admit(&cache).await;
        fill.open_early().await.unwrap();
        model.write(&fill, 0..8);
        let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
        let place = replica.home().join(folder).shown();
        remove_tree(&place).and_then(|()| std::os::unix::fs::symlink(&outside, &place)).unwrap();
        if !is_restarted {
            replica.forget(4);
        }
        drop((replica, fill));
        if is_restarted {
            drop(cache);
            cache = node.open();
        }
        let fill = model.admit(&cache).await;
        fill.open_early().await.unwrap();
        complete(&model, fill).await;
        let left = files_under(&outside).into_iter().map(|it| fs::read(it).unwrap());
        assert_eq!(Vec::from_iter(left), [b"theirs"; 4], "through {folder}, restarted: {is_restarted}");
    }
}

#[tokio::test]
async fn a_copy_that_was_finished_after_its_tier_ran_out_is_not_dropped_for_a_rotten_chunk() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    replica.handle_write_error(&io::ErrorKind::StorageFull.into());
    model.finish(fill).await;
    cache.manage().pin(model.digest()).unwrap();
    replica.forget(0);
    settle(&cache);
    assert_eq!(model.load(&cache).await.fetched_chunks, 1);
}

#[test]
fn a_clock_that_was_set_back_during_a_load_costs_no_other_version_its_place() {
    let test = async {
        let (node, [leased, idle]) = (Node::new([0, 2 * ONE, 0]), ["a", "b"].map(Model::new));
        let cache = node.open();
        idle.load(&cache).await;
        let reader = leased.load(&cache).await;
        let marks = fs::File::options().write(true).open(reader.dir.with_file_name("marks")).unwrap();
        marks.set_modified(std::time::SystemTime::now() - std::time::Duration::from_secs(60)).unwrap();
        drop(cache);
        for _ in 0..2 {
            assert!(idle.status(&node.open()).is_some(), "it is evicted");
        }
    };
    super::rot::block_on(test);
}

#[tokio::test]
async fn a_large_chunk_lands_whole_from_pieces_of_any_size_and_a_wrong_byte_in_any_of_them_is_found() {
    const STEP: usize = chainload_hash::STEP_BYTES;
    let (chunk_bytes, size) = (4 << 20, (7 << 20) + 100);
    for piece_bytes in [1000, STEP - 1, STEP, 3 * STEP + 1, 1 << 20, size] {
        let (node, mut model) = (Node::new([0, 16 << 20, 0]), Model::sized("a", &[size]));
        let (files, hashes) = (model.manifest.files(), model.files[0].chunks(chunk_bytes).map(Digest::of));
        model.manifest = Manifest::new(chunk_bytes as u32, files.to_vec(), hashes.collect()).unwrap().into();
        let fill = model.admit(&node.open()).await;
        let write = |id, bytes: &[u8]| {
            let mut slot = fill.slot(id).unwrap();
            bytes.chunks(piece_bytes).for_each(|piece| slot.write(piece).unwrap());
            assert!(slot.write(&[0; STEP]).is_err());
            slot.commit()
        };
        for id in 0..2 {
            for at in [0, STEP, model.chunk(id).len() - 1] {
                let mut wrong = model.chunk(id).to_vec();
                wrong[at] ^= 1;
                assert!(matches!(write(id, &wrong), Err(CommitError::Mismatch)));
            }
            write(id, model.chunk(id)).unwrap();
        }
        assert_eq!(model.finish(fill).await.fetched_chunks, 0);
    }
}
