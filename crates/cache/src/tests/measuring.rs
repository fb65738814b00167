//! What a folder is found to hold while its files move, both by the cache and by the tests' check of its books.

use std::{fs, sync::Arc, thread};

use super::rig::*;
use crate::{ledger::backend::StoredReplica, tiers::replica::Replica, *};

fn only_replica(cache: &Cache) -> Arc<Replica> {
    cache.ledger().entries().next().unwrap().1.replica.clone()
}

/// To a walk, a file that moves ahead of it looks the same.
#[tokio::test]
async fn the_check_of_the_books_counts_a_file_once_under_two_names() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let _reader = model.load(&cache).await;
    let folders = &only_replica(&cache).folders;
    fs::hard_link(folders.in_model(0), folders.in_filling(0)).unwrap();
    node.check_ledger(&cache);
}

#[tokio::test]
#[should_panic(expected = "charged, cap")]
async fn the_check_of_the_books_finds_one_page_that_is_not_charged() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let _reader = model.load(&cache).await;
    fs::write(only_replica(&cache).folders.in_filling(0), "x").unwrap();
    node.check_ledger(&cache);
}

/// The threads that finish a file, or withdraw a rotten one, have no claim. So they may run as a charge is lowered.
#[tokio::test]
async fn an_unfinished_copy_is_charged_for_a_file_that_moves_as_it_is_measured() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.write(&*model.admit(&cache).await, 0..5);
    let replica = only_replica(&cache);
    wait_until(|| replica.folders.is_in_model(0));
    let (folders, at_rest) = (&replica.folders, replica.measure().unwrap());
    let (in_model, in_filling) = (folders.in_model(0), folders.in_filling(0));
    thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for _ in 0..2000 {
                folders.relocate(0, false, || fs::rename(&in_model, &in_filling)).unwrap();
                folders.relocate(0, true, || fs::rename(&in_filling, &in_model)).unwrap();
            }
        });
        for _ in (0..2000).take_while(|_| !mover.is_finished()) {
            let measured = replica.measure().unwrap();
            assert!(at_rest.fits_in(measured), "{measured:?} of {at_rest:?}");
        }
    });
}
