//! `tag` and `untag` against a rival, in a bucket, with each fault at each of their requests.

use super::{
    faults::{Mishap, block_on},
    gateway::Bucket,
    *,
};

/// What the tag's file is at first.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Start {
    Absent,
    Tagged,
    ByHand,
}

/// The tag points to step 0, the victim moves it `to` another or removes it, and a rival may move it to step 2.
/// Gives whether the victim got as far as request number `at`.
async fn play(
    case @ (start, to, has_rival, mishap, at): (Start, Option<usize>, bool, Mishap, usize),
) -> bool {
    let bucket = Bucket::new();
    let (root, gateway, mut models) = (&bucket.root(), bucket.gateway().await, Vec::new());
    let (store, tag) = (&open(root), &"m:prod".parse().unwrap());
    for step in 0..3 {
        models.push(publish_step(store, root, &format!("f{step}"), "m", step).await);
    }
    match start {
        Start::Absent => {}
        Start::Tagged => _ = store.tag(&models[0], "prod").await.unwrap(),
        Start::ByHand => write(root, &[(".chainload/tags/m@prod", models[0].digest.to_string().into())]),
    }
    let now = async || match store.resolve(tag).await {
        Err(StoreError::UnknownTag(_)) => None,
        found => Some(models.iter().position(|it| it == found.as_ref().unwrap()).unwrap()),
    };
    let (before, mut numbers) = (now().await, 0..);
    gateway.plan(mishap.fault(), move |_, _| numbers.next() == Some(at));
    let command = async || match to {
        Some(step) => gateway.store.tag(&models[step], "prod").await.map(drop),
        None => gateway.store.untag(tag).await.map(drop),
    };
    let mut work = Box::pin(command());
    let (outcome, mut expected) = (gateway.until_held(&mut work).await, now().await);
    match &outcome {
        // With one fault, that is left only for what follows a move.
        Some(Ok(()) | Err(StoreError::OutcomeUnknown { .. })) => assert_eq!(expected, to, "{case:?}"),
        Some(Err(_)) => assert_eq!(expected, before, "{case:?}"),
        None => assert!([before, to].contains(&expected), "{case:?}"),
    }
    let has_shown = expected == to;
    if has_rival {
        store.tag(&models[2], "prod").await.unwrap();
        expected = Some(2);
        assert_eq!(now().await, expected, "{case:?}");
    }
    if mishap != Mishap::Kill {
        gateway.release().await;
    }
    let goes_on = outcome.is_none() && mishap == Mishap::Pause;
    if goes_on {
        assert!(work.await.is_ok(), "{case:?}");
        expected = if has_rival { expected } else { to };
    }
    // A move that nobody had seen yet may count as the later one.
    let last = now().await;
    assert!(last == expected || goes_on && !has_shown && last == to, "{case:?} left {last:?}");
    if last.is_some() {
        assert_eq!(
            store.history(tag, 1).await.unwrap()[0].model,
            last.map(|it| models[it].clone()),
            "{case:?}"
        );
    }
    gateway.methods().len() > at
}

fn at_each_request(mishap: Mishap) {
    use Start::*;
    thread::scope(|scope| {
        for (start, to) in [(Absent, Some(1)), (Tagged, Some(1)), (ByHand, Some(1)), (Tagged, None)] {
            // Only a victim that has more to do can end otherwise for having no rival.
            for has_rival in [true]
                .into_iter()
                .chain(matches!(mishap, Mishap::Pause | Mishap::LateLanding).then_some(false))
            {
                let requests =
                    (0..).take_while(move |&at| block_on(play((start, to, has_rival, mishap, at))));
                scope.spawn(|| assert!(requests.count() > 10));
            }
        }
    });
}

#[test]
fn a_tag_that_is_paused_undoes_no_move_that_followed_its_own() {
    at_each_request(Mishap::Pause);
}

#[test]
fn a_tag_that_is_killed_has_moved_or_not_and_holds_up_no_other() {
    at_each_request(Mishap::Kill);
}

#[test]
fn a_tags_request_that_lands_late_changes_nothing() {
    at_each_request(Mishap::LateLanding);
}

#[test]
fn a_tag_that_meets_an_error_has_moved_just_if_it_says_so() {
    [403, 409, 503].map(Mishap::Error).into_iter().for_each(at_each_request);
}
