//! Seeded races of commands in a bucket, where any request may be denied, late or the last of a killed command. All the
//! answers must fit one order of the commands, and every version that is kept must load at every turn.

use chainload_store::{Catalog, Guarded, PublishedVersion};
use futures::future::LocalBoxFuture;

use super::{
    faults::block_on,
    gateway::{Bucket, Fault, Gateway},
    *,
};

const STEPS: usize = 5;
/// The others are left to the race.
const PUBLISHED_STEPS: usize = 3;
const COMMANDS: usize = 12;
const AT_ONCE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Publish(usize),
    Tag(usize),
    Untag,
    Back,
    Resolve,
    Upload(usize),
    /// Another name for an upload's files, by links to them, with a tag of its own. It is made in the directory.
    Link(usize),
    Restore(usize),
    Gc,
}

type Draw = fn(&mut fastrand::Rng) -> Command;

fn of_tags(random: &mut fastrand::Rng) -> Command {
    match random.u8(..12) {
        0 => Command::Publish(random.usize(PUBLISHED_STEPS..STEPS)),
        1 => Command::Untag,
        2..5 => Command::Back,
        5..7 => Command::Resolve,
        _ => Command::Tag(random.usize(..STEPS)),
    }
}

fn of_all(random: &mut fastrand::Rng) -> Command {
    match random.u8(..14) {
        0..2 => Command::Upload(random.usize(..STEPS - 1)),
        2 => Command::Link(random.usize(..PUBLISHED_STEPS)),
        3 => Command::Restore(random.usize(..PUBLISHED_STEPS)),
        4..8 => Command::Gc,
        8 => Command::Back,
        9 => Command::Resolve,
        10 => Command::Untag,
        _ => Command::Tag(random.usize(..STEPS - 1)),
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Step(usize),
    NoSuchThing,
    /// It says that it has changed nothing.
    Failed,
    /// It exited with 74, or was killed.
    Unknown,
}

#[derive(Debug)]
struct Call {
    command: Command,
    answer: Answer,
    began: usize,
    ended: usize,
}

#[derive(Clone, Debug, Default)]
struct State {
    published: BTreeSet<usize>,
    /// What the tag has named, oldest first.
    history: Vec<Option<usize>>,
    has_gone_back: bool,
    has_freed: bool,
}

impl State {
    fn obey(&mut self, command: Command) -> Answer {
        let now = self.history.last().copied().flatten();
        let earlier = self.history.iter().rev().flatten().copied().find(|&it| Some(it) != now);
        let (next, shown) = match command {
            Command::Publish(step) | Command::Upload(step) => {
                self.published.insert(step);
                (now, Some(step))
            }
            Command::Tag(step) if self.published.contains(&step) => (Some(step), Some(step)),
            Command::Tag(_) => (now, None),
            Command::Untag => (None, now),
            Command::Restore(step) => (now, self.published.get(&step).copied()),
            Command::Link(_) | Command::Gc => unreachable!("they change no answer"),
            Command::Back if !self.has_gone_back => (earlier.or(now), earlier),
            Command::Back | Command::Resolve => (now, now),
        };
        if next != now {
            self.history.push(next);
            self.has_gone_back = command == Command::Back;
        }
        shown.map_or(Answer::NoSuchThing, Answer::Step)
    }

    /// Whether some order of the `calls` gives their answers, and leads from here to `end`.
    fn can_reach(&self, end: &Self, calls: &[&Call]) -> bool {
        let first_end = calls.iter().map(|it| it.ended).min();
        let Some(first_end) = first_end else {
            let are_listed = self.published == end.published
                || end.has_freed && self.published.is_superset(&end.published);
            return are_listed && self.history == end.history;
        };
        calls.iter().enumerate().filter(|it| it.1.began <= first_end).any(|(at, call)| {
            let (mut next, rest) = (self.clone(), [&calls[..at], &calls[at + 1..]].concat());
            let is_right = [next.obey(call.command), Answer::Unknown].contains(&call.answer);
            is_right && end.history.starts_with(&next.history) && next.can_reach(end, &rest)
                || call.answer == Answer::Unknown && self.can_reach(end, &rest)
        })
    }
}

async fn link(root: &Path, model: &ModelRef, step: usize) -> Result<ModelRef, StoreError> {
    let (store, folder) = (&open(root), format!("links{step}"));
    let place = store.locate(model).await?;
    _ = fs::create_dir(root.join(&folder));
    let (own, name) = (root.join(&folder).join("weights"), format!("linked{step}"));
    _ = symlink(format!("../{}", place.path_of("sub/weights")), own);
    let linked = store.publish(&folder, &name, &Selection::default(), CHUNK_BYTES, |_, _| {}).await?;
    store.tag(&linked, "keep").await.map(|_| model.clone())
}

async fn carry_out(store: &Store, root: &Path, models: &[ModelRef], command: Command) -> Answer {
    let tag = &"m:prod".parse().unwrap();
    let outcome = match command {
        Command::Publish(step) => {
            store.publish(&format!("f{step}"), "m", &Selection::default(), CHUNK_BYTES, |_, _| {}).await
        }
        Command::Tag(step) => store.tag(&models[step], "prod").await.map(|_| models[step].clone()),
        // It does not say what a tag in doubt had named.
        Command::Untag => match store.untag(tag).await {
            Ok(None) => return Answer::Unknown,
            was => was.map(Option::unwrap),
        },
        Command::Back => store.tag_back(tag).await,
        Command::Resolve => store.resolve(tag).await,
        Command::Upload(step) => {
            let (local, all) = (tempfile::tempdir().unwrap(), &Selection::default());
            write(local.path(), &files_of(step as u8));
            let store = &store.clone().with_guarded(Guarded { manifests: true, uploads: true, packs: false });
            let upload = store.upload(local.path(), "m", all, CHUNK_BYTES).await;
            async { store.publish_upload(&upload?, "m", all, |_, _| {}).await }.await
        }
        Command::Link(step) => link(root, &models[step], step).await,
        Command::Restore(step) => store.restore(&models[step]).await.map(|()| models[step].clone()),
        Command::Gc => {
            _ = store.gc(&ruthless()).await;
            return Answer::Unknown;
        }
    };
    match outcome {
        Ok(model) => Answer::Step(models.iter().position(|it| *it == model).unwrap()),
        Err(StoreError::OutcomeUnknown { .. }) => Answer::Unknown,
        Err(error) if error.is_not_found() => Answer::NoSuchThing,
        Err(_) => Answer::Failed,
    }
}

/// Whether readers may have stopped waiting for two rivals, of whom one can still land.
fn is_stalled(root: &Path) -> bool {
    let file = |part: String| root.join(format!(".chainload/tags/m@prod@moves@{part}"));
    let last = (1..999).rfind(|number| file(number.to_string()).exists()).unwrap();
    let fenced = file(format!("{last}.fenced")).metadata().map(|it| it.modified().unwrap());
    fenced.is_ok_and(|it| it.elapsed().unwrap_or_default() > Duration::from_secs(4))
}

/// A request may land meanwhile, so a version counts only if it is still there afterwards.
async fn assert_all_load(root: &Path, models: &[ModelRef]) {
    let store = &open(root);
    for model in models {
        let is_there = async || store.record(model).await.is_ok();
        assert!(!is_there().await || loads(store, model).await || !is_there().await, "{model} does not load");
    }
}

/// Lets the commands take turns, a few requests at a time. What a lookup says after it has stopped waiting is left out.
async fn race(
    random: &mut fastrand::Rng,
    draw: Draw,
    gateways: &[Gateway],
    models: &[ModelRef],
    root: &Path,
) -> Vec<Call> {
    let mut last_stall = None;
    let mut running = Vec::<(&Gateway, Command, usize, LocalBoxFuture<Answer>)>::new();
    let (mut calls, mut unused, mut lost) = (Vec::new(), gateways.iter(), Vec::<&Gateway>::new());
    for time in 0.. {
        if running.len() < AT_ONCE
            && let Some(gateway) = unused.next()
        {
            let command = draw(random);
            running.push((
                gateway,
                command,
                time,
                Box::pin(carry_out(&gateway.store, root, models, command)),
            ));
            continue;
        }
        if running.is_empty() {
            break;
        }
        if !lost.is_empty() && random.u8(..8) == 0 {
            lost.swap_remove(random.usize(..lost.len())).release().await;
        }
        let at = random.usize(..running.len());
        let (gateway, command, began, work) = &mut running[at];
        gateway.release().await;
        // Half the turns end at a write, since the races are between those.
        let most = if *command == Command::Gc { 60 } else { 8 };
        let (mut numbers, length, awaits_write) = (0.., random.usize(..most), random.bool());
        let is_end = move |method: &hyper::Method, _: &str| match awaits_write {
            true => method == hyper::Method::PUT,
            false => numbers.next() >= Some(length),
        };
        let fault = match random.u8(..40) {
            0 => Fault::Refuse(403),
            1 => Fault::Refuse(503),
            2 => Fault::Late,
            _ => Fault::Hold,
        };
        gateway.plan(fault, is_end);
        let mut answer = gateway.until_held(work).await;
        if answer.is_none() && random.u8(..25) == 0 {
            answer = Some(Answer::Unknown);
        }
        if gateways.len() > COMMANDS {
            assert_all_load(root, models).await;
        }
        last_stall = is_stalled(root).then_some(time).or(last_stall);
        if let Some(answer) = answer {
            let is_excused = *command == Command::Resolve && last_stall >= Some(*began);
            let answer = if is_excused { Answer::Failed } else { answer };
            lost.push(gateway);
            calls.push(Call { command: *command, answer, began: *began, ended: time });
            drop(running.swap_remove(at));
        }
    }
    calls
}

async fn play(seed: u64, has_gc: bool) {
    let (bucket, other) = (Bucket::new(), tempfile::tempdir().unwrap());
    let (root, tag, mut gateways, mut models) = (&bucket.root(), &"m:prod".parse().unwrap(), vec![], vec![]);
    let (store, mut start) = (&bucket.gateway().await.store, State::default());
    for step in 0..STEPS {
        models.push(
            publish_step(&open(other.path()), other.path(), &format!("f{step}"), "m", step as u8).await,
        );
        write(&root.join(format!("f{step}")), &files_of(step as u8));
    }
    let (first, draw, count): (fn(usize) -> Command, Draw, _) =
        if has_gc { (Command::Upload, of_all, COMMANDS + 4) } else { (Command::Publish, of_tags, COMMANDS) };
    for command in (0..PUBLISHED_STEPS).map(first).chain([Command::Tag(0), Command::Tag(1)]) {
        assert_eq!(carry_out(store, root, &models, command).await, start.obey(command));
    }
    if has_gc {
        store.gc(&ruthless()).await.unwrap();
    }
    for _ in 0..count {
        gateways.push(bucket.gateway().await);
    }
    let mut calls = race(&mut fastrand::Rng::with_seed(seed), draw, &gateways, &models, root).await;

    // A last command always works, and whatever lands after it changes nothing.
    let step = if has_gc { STEPS - 1 } else { seed as usize % PUBLISHED_STEPS };
    if has_gc {
        if let Ok(named) = store.resolve(tag).await {
            assert!(loads(store, &named).await, "seed {seed}: the tag's version is lost: {calls:#?}");
        }
        assert_eq!(
            carry_out(store, root, &models, Command::Upload(step)).await,
            start.obey(Command::Upload(step))
        );
    }
    let (command, began) = (Command::Tag(step), usize::MAX - 1);
    calls.push(Call { command, answer: carry_out(store, root, &models, command).await, began, ended: began });
    assert!(matches!(calls[count].answer, Answer::Step(_)), "seed {seed}: {calls:#?}");
    for gateway in &gateways {
        gateway.release().await;
    }
    // A move that was left in doubt comes before any that is asked for later, and confirmed.
    let is_move = |it: &Call| matches!((it.command, it.answer), (Command::Tag(_), Answer::Step(_)));
    for at in 0..calls.len() {
        let later = calls.iter().filter(|it| is_move(it) && it.began > calls[at].ended).map(|it| it.ended);
        calls[at].ended = match (calls[at].answer, calls[at].command) {
            (Answer::Unknown, Command::Publish(_) | Command::Upload(_)) => usize::MAX,
            (_, Command::Gc) => continue,
            (Answer::Unknown, _) => later.min().unwrap(),
            _ => continue,
        };
    }

    let step_of = |model: &ModelRef| models.iter().position(|it| it == model).unwrap();
    let history = store.history(tag, 99).await.unwrap();
    let history = history.iter().rev().map(|it| it.model.as_ref().map(step_of)).collect();
    let Catalog { versions, damage } = store.versions(None).await.unwrap();
    assert!(damage.is_empty(), "seed {seed}: {damage:?}");
    for PublishedVersion { model, .. } in &versions {
        assert!(loads(store, model).await, "seed {seed}: {model} does not load: {calls:#?}");
    }
    let published = versions.iter().filter(|it| it.model.name == "m").map(|it| step_of(&it.model)).collect();
    let end = State { published, history, has_gone_back: false, has_freed: has_gc };
    let runs = Vec::from_iter(calls.iter().filter(|it| it.command == Command::Gc));
    for call in calls.iter().filter(|it| matches!(it.answer, Answer::Step(_))) {
        // It takes one run to retire a version, and another to free it.
        let may_be_freed = runs.iter().filter(|it| it.ended >= call.began).count() >= 2;
        let is_kept = match call.command {
            Command::Upload(step) | Command::Restore(step) => may_be_freed || end.published.contains(&step),
            Command::Link(step) => versions.iter().any(|it| it.model.name == format!("linked{step}")),
            _ => true,
        };
        assert!(is_kept, "seed {seed}: {call:?} was undone: {calls:#?}");
    }
    let is_counted = |call: &&Call| match (call.command, call.answer) {
        (Command::Link(_) | Command::Gc, _) | (_, Answer::Failed) => false,
        // Its version may have been freed.
        (Command::Tag(_) | Command::Restore(_) | Command::Back, Answer::NoSuchThing) => {
            runs.iter().all(|it| it.began > call.ended)
        }
        _ => true,
    };
    let counted = Vec::from_iter(calls.iter().filter(is_counted));
    assert!(start.can_reach(&end, &counted), "seed {seed}: {calls:#?} ended in {end:?}");
}

fn play_seeds(usual: u64, has_gc: bool) {
    let seeds = std::env::var("SEEDS").map_or(usual, |it| it.parse().unwrap());
    thread::scope(|scope| {
        for first in 0..8 {
            let share = move || (first..seeds).step_by(8).for_each(|seed| block_on(play(seed, has_gc)));
            // As large as a command's main thread.
            thread::Builder::new().stack_size(8 << 20).spawn_scoped(scope, share).unwrap();
        }
    });
}

#[test]
fn every_answer_fits_one_order_of_the_commands() {
    play_seeds(40, false);
}

#[test]
fn so_it_does_beside_uploads_links_restores_and_gc_and_every_kept_version_loads() {
    play_seeds(16, true);
}

/// Runs the command until it is about to write a file whose name ends so.
async fn until_write<T>(gateway: &Gateway, ending: &'static str, work: impl Future<Output = T>) {
    gateway.plan(Fault::Hold, move |method, url| {
        method == hyper::Method::PUT && url.replace("%40", "@").ends_with(ending)
    });
    assert!(gateway.until_held(work).await.is_none());
}

#[tokio::test]
async fn an_untag_that_is_denied_the_last_move_names_no_earlier_version() {
    let bucket = Bucket::new();
    let (root, gateway, tag) = (&bucket.root(), bucket.gateway().await, &"m:prod".parse().unwrap());
    let (store, mut models) = (&open(root), Vec::new());
    for step in 0..2 {
        models.push(publish_step(store, root, &format!("f{step}"), "m", step).await);
    }
    store.tag(&models[0], "prod").await.unwrap();
    let mut untag = Box::pin(gateway.store.untag(tag));
    until_write(&gateway, "turn", &mut untag).await;
    store.tag(&models[1], "prod").await.unwrap();
    gateway.release().await;
    let mut has_number = false;
    gateway.plan(Fault::Refuse(403), move |method, url| {
        has_number |= method == hyper::Method::PUT && url.ends_with("taken");
        has_number && url.ends_with("2")
    });
    assert_ne!(untag.await.unwrap().as_ref(), Some(&models[0]));
}

/// The tag names the first of three uploads.
async fn three_uploads(store: &Store) -> Vec<ModelRef> {
    let mut models = Vec::new();
    for step in 0..3 {
        models.push(upload(store, "m", &files_of(step)).await);
    }
    store.tag(&models[0], "prod").await.unwrap();
    models
}

async fn let_a_grace_pass(store: &Store) {
    for _ in 0..2 {
        fates(store, &ruthless()).await;
    }
}

/// Lets the command end, and looks at the tag before each of its requests.
async fn assert_tag_always_loads<T>(
    store: &Store,
    gateway: &Gateway,
    mut work: impl Future<Output = T> + Unpin,
) -> T {
    loop {
        gateway.release().await;
        gateway.plan(Fault::Hold, |_, _| true);
        let outcome = gateway.until_held(&mut work).await;
        assert!(loads(store, &store.resolve(&"m:prod".parse().unwrap()).await.unwrap()).await, "it is freed");
        if let Some(outcome) = outcome {
            return outcome;
        }
    }
}

#[tokio::test]
async fn a_tag_that_is_held_up_for_a_whole_grace_never_names_a_freed_version() {
    for writes_before in 0..5 {
        let bucket = Bucket::new();
        let (store, gateway) = (&open(&bucket.root()), bucket.gateway().await);
        let (models, mut writes) = (three_uploads(store).await, 0..);
        let mut late = Box::pin(gateway.store.tag(&models[1], "prod"));
        gateway.plan(Fault::Hold, move |method, _| {
            method == hyper::Method::PUT && writes.next() == Some(writes_before)
        });
        assert!(gateway.until_held(&mut late).await.is_none());
        let_a_grace_pass(store).await;
        let has_moved = assert_tag_always_loads(store, &gateway, late).await.is_ok();
        assert_eq!(store.resolve(&"m:prod".parse().unwrap()).await.unwrap(), models[usize::from(has_moved)]);
    }
}

#[tokio::test]
async fn nor_does_one_that_only_repeats_the_last_move_to_overrule_a_rival() {
    for is_announced in [false, true] {
        let bucket = Bucket::new();
        let (store, rival, gateway) = (&open(&bucket.root()), bucket.gateway().await, bucket.gateway().await);
        let models = three_uploads(store).await;
        let mut other = Box::pin(rival.store.tag(&models[1], "prod"));
        until_write(&rival, "@2", &mut other).await;
        let mut late = Box::pin(gateway.store.tag(&models[0], "prod"));
        let start = format!("3.to-{}", &models[0].digest.to_string()[..16]);
        until_write(&gateway, if is_announced { "@3" } else { start.leak() }, &mut late).await;
        rival.release().await;
        until_write(&rival, "", &mut other).await;
        let_a_grace_pass(store).await;
        _ = assert_tag_always_loads(store, &gateway, late).await;
    }
}

#[tokio::test]
async fn a_killed_tag_keeps_only_its_version_and_only_until_the_tag_is_set() {
    let bucket = Bucket::new();
    let (store, gateway) = (&open(&bucket.root()), bucket.gateway().await);
    let models = three_uploads(store).await;
    let mut killed = Box::pin(gateway.store.tag(&models[1], "prod"));
    until_write(&gateway, "@2", &mut killed).await;
    let_a_grace_pass(store).await;
    assert!(loads(store, &models[1]).await && store.record(&models[2]).await.is_err());
    store.tag(&models[0], "prod").await.unwrap();
    let_a_grace_pass(store).await;
    gateway.release().await;
    until_write(&gateway, "", &mut killed).await;
    assert!(store.record(&models[1]).await.is_err());
    assert_eq!(store.resolve(&"m:prod".parse().unwrap()).await.unwrap(), models[0]);
}
