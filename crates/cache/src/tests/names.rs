//! One version under several names.

use super::rig::*;
use crate::{Tier::Disk, *};

fn names(cache: &Cache) -> Vec<String> {
    let mut names = Vec::from_iter(cache.models().into_iter().map(|model| model.name));
    names.sort();
    names
}

#[tokio::test]
async fn a_second_name_outlasts_a_restart_and_a_reboot() {
    let (node, staging) = (Node::new([ONE, 0, 2 * ONE]), Model::new("staging"));
    let cache = node.open();
    staging.load(&cache).await;
    Model { name: "org/prod".into(), ..staging.clone() }.load(&cache).await;
    settle(&cache);
    drop(cache);
    let cache = node.open();
    assert_eq!(names(&cache), ["org/prod", "staging"]);
    cache.tidy();
    wait_until(|| files_under(&node.root(Disk)).iter().any(|it| it.ends_with("name.org+prod")));
    let cache = node.reboot(cache);
    assert_eq!(names(&cache), ["org/prod", "staging"]);
    node.check_nothing_leaked(&cache);
}

#[tokio::test]
async fn every_name_of_a_crowd_outlasts_a_restart() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("m"));
    let (cache, crowd) = (node.open(), Vec::from_iter((100..200).map(|at| format!("n{at}"))));
    for name in &crowd {
        Model { name: name.clone(), ..model.clone() }.load(&cache).await;
    }
    node.check_ledger(&cache);
    drop(cache);
    assert_eq!(names(&node.open()), crowd);
}

#[tokio::test]
async fn a_crowd_of_names_spares_a_second_one() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("staging"));
    let cache = node.open();
    model.load(&cache).await;
    for name in ["prod".into()].into_iter().chain((0..20).map(|at| format!("n{at}"))) {
        Model { name, ..model.clone() }.load(&cache).await;
    }
    let is_known = names(&cache).contains(&"prod".into());
    assert!(is_known, "it is forgotten");
    drop(cache);
    let cache = node.open();
    for at in 20..40 {
        Model { name: format!("n{at}"), ..model.clone() }.load(&cache).await;
    }
    assert!(names(&cache).contains(&"prod".into()), "the next agent forgets it");
}
