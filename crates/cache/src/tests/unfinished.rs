//! No path of a reader's leads to a file that is not whole and verified, even if the reader is root.

use std::{fs, path::Path};

use super::{
    rig::*,
    tampering::{complete, first_file, writable},
};
use crate::*;

/// Which of the version's files open in `dir`. Each that does is right, and each that does not is still listed.
fn opening(model: &Model, dir: &Path, failure: i32) -> Vec<usize> {
    let opens = |&file: &usize| {
        let path = model.places(dir).remove(file);
        let read = fs::read(&path).map(|bytes| assert!(bytes == model.files[file], "{path:?} is wrong"));
        assert!(path.symlink_metadata().is_ok(), "{path:?} seems to be no part of the version");
        read.inspect_err(|error| assert_eq!(error.raw_os_error(), Some(failure))).is_ok()
    };
    (0..model.files.len()).filter(opens).collect()
}

#[tokio::test]
async fn a_half_filled_file_does_not_open_beside_one_that_has_arrived() {
    for caps in [[0, ONE, 0], [ONE / 2, ONE, 0]] {
        let (node, model) = (Node::new(caps), Model::new("a"));
        let cache = node.open();
        let fill = model.admit(&cache).await;
        fill.open_early().await.and_then(|_| fill.show(View::Early)).unwrap();
        model.write(&fill, (0..6).chain([9, 15]));
        let dir = fill.stable_path();
        assert_eq!(opening(&model, &dir, libc::ENOENT), [0]);

        drop((fill, cache));
        let cache = node.open();
        assert_eq!(opening(&model, &dir, libc::ENOENT), [0]);
        assert_eq!(model.load(&cache).await.fetched_chunks, 8);
    }
}

#[tokio::test]
async fn a_file_that_is_fetched_again_under_a_lease_does_not_open_until_it_is_right() {
    let accidents: [fn(&Path); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| writable(file).set_len(5).unwrap(),
        |file| std::io::Write::write_all(&mut writable(file), &[7; 2 * CHUNK]).unwrap(),
    ];
    for accident in accidents {
        let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
        let cache = node.open();
        let reader = model.load(&cache).await;
        accident(&first_file(&node));
        let fill = model.admit(&cache).await;
        assert!(matches!(fill.seal().await, Err(SealError::Incomplete)));
        model.write(&fill, [0]);
        assert_eq!(opening(&model, &reader.dir, libc::ELOOP), [1, 2, 3]);
        complete(&model, fill).await;
        assert_eq!(opening(&model, &reader.dir, libc::ELOOP), [0, 1, 2, 3]);
    }
}

#[tokio::test]
async fn a_half_filled_file_that_an_older_agent_left_in_sight_is_taken_out_of_it() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let reader = model.load(&cache).await;
    drop(cache);
    writable(&first_file(&node)).set_len(3 * CHUNK as u64).unwrap();
    writable(&first_file(&node)).set_len(4 * CHUNK as u64).unwrap();
    let mut marks = [1; 16];
    marks[3] = 0;
    fs::write(reader.dir.with_file_name("marks"), marks).unwrap();
    let cache = node.open();
    assert_eq!(opening(&model, &reader.dir, libc::ELOOP), [1, 2, 3]);
    assert_eq!(model.load(&cache).await.fetched_chunks, 1);
}

#[tokio::test]
async fn a_file_that_was_cut_short_is_not_regrown_with_zeros_under_a_reader() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let _reader = model.load(&cache).await;
    let mut opened = fs::File::open(first_file(&node)).unwrap();
    writable(&first_file(&node)).set_len(5).unwrap();
    let fill = model.admit(&cache).await;
    assert!(fill.seal().await.is_err());
    model.write(&fill, [3]);
    let mut bytes = Vec::new();
    std::io::Read::read_to_end(&mut opened, &mut bytes).unwrap();
    assert!(model.files[0].starts_with(&bytes));
    complete(&model, fill).await;
}
