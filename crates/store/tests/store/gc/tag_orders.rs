//! Seeded races of publishes, tags and lookups in a bucket, where any request may be denied, late or the last of a killed
//! command. All the answers must fit one order of the commands.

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
}

impl State {
    fn obey(&mut self, command: Command) -> Answer {
        let now = self.history.last().copied().flatten();
        let earlier = self.history.iter().rev().flatten().copied().find(|&it| Some(it) != now);
        let (next, shown) = match command {
            Command::Publish(step) => {
                self.published.insert(step);
                (now, Some(step))
            }
            Command::Tag(step) if self.published.contains(&step) => (Some(step), Some(step)),
            Command::Tag(_) => (now, None),
            Command::Untag => (None, now),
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
            return (&self.published, &self.history) == (&end.published, &end.history);
        };
        calls.iter().enumerate().filter(|it| it.1.began <= first_end).any(|(at, call)| {
            let (mut next, rest) = (self.clone(), [&calls[..at], &calls[at + 1..]].concat());
            let is_right = [next.obey(call.command), Answer::Unknown].contains(&call.answer);
            is_right && end.history.starts_with(&next.history) && next.can_reach(end, &rest)
                || call.answer == Answer::Unknown && self.can_reach(end, &rest)
        })
    }
}

async fn carry_out(store: &Store, models: &[ModelRef], command: Command) -> Answer {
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

/// Lets the commands take turns, a few requests at a time. What a lookup says after it has stopped waiting is left out.
async fn race(
    random: &mut fastrand::Rng,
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
            let command = match random.u8(..12) {
                0 => Command::Publish(random.usize(PUBLISHED_STEPS..STEPS)),
                1 => Command::Untag,
                2..5 => Command::Back,
                5..7 => Command::Resolve,
                _ => Command::Tag(random.usize(..STEPS)),
            };
            running.push((gateway, command, time, Box::pin(carry_out(&gateway.store, models, command))));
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
        let (mut numbers, length, awaits_write) = (0.., random.usize(..8), random.bool());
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

async fn play(seed: u64) {
    let (bucket, other) = (Bucket::new(), tempfile::tempdir().unwrap());
    let (root, tag, mut gateways, mut models) = (&bucket.root(), &"m:prod".parse().unwrap(), vec![], vec![]);
    let (store, mut start) = (&bucket.gateway().await.store, State::default());
    for step in 0..STEPS {
        models.push(
            publish_step(&open(other.path()), other.path(), &format!("f{step}"), "m", step as u8).await,
        );
        write(&root.join(format!("f{step}")), &files_of(step as u8));
    }
    for command in (0..PUBLISHED_STEPS).map(Command::Publish).chain([Command::Tag(0), Command::Tag(1)]) {
        assert_eq!(carry_out(store, &models, command).await, start.obey(command));
    }
    for _ in 0..COMMANDS {
        gateways.push(bucket.gateway().await);
    }
    let mut calls = race(&mut fastrand::Rng::with_seed(seed), &gateways, &models, root).await;

    // A last command always works, and whatever lands after it changes nothing.
    let (command, began) = (Command::Tag(seed as usize % PUBLISHED_STEPS), usize::MAX - 1);
    calls.push(Call { command, answer: carry_out(store, &models, command).await, began, ended: began });
    assert!(matches!(calls[COMMANDS].answer, Answer::Step(_)), "seed {seed}: {calls:#?}");
    for gateway in &gateways {
        gateway.release().await;
    }
    // A move that was left in doubt comes before any that is asked for later, and confirmed.
    let is_move = |it: &Call| matches!((it.command, it.answer), (Command::Tag(_), Answer::Step(_)));
    for at in 0..calls.len() {
        let later = calls.iter().filter(|it| is_move(it) && it.began > calls[at].ended).map(|it| it.ended);
        calls[at].ended = match (calls[at].answer, calls[at].command) {
            (Answer::Unknown, Command::Publish(_)) => usize::MAX,
            (Answer::Unknown, _) => later.min().unwrap(),
            _ => continue,
        };
    }

    let step_of = |model: &ModelRef| models.iter().position(|it| it == model).unwrap();
    let history = store.history(tag, 99).await.unwrap();
    let history = history.iter().rev().map(|it| it.model.as_ref().map(step_of)).collect();
    let published =
        store.versions(None).await.unwrap().versions.iter().map(|it| step_of(&it.model)).collect();
    let end = State { published, history, has_gone_back: false };
    for &step in &end.published {
        assert!(loads(store, &models[step]).await, "seed {seed}: step {step} does not load");
    }
    let counted = Vec::from_iter(calls.iter().filter(|it| it.answer != Answer::Failed));
    assert!(start.can_reach(&end, &counted), "seed {seed}: {calls:#?} ended in {end:?}");
}

#[test]
fn every_answer_fits_one_order_of_the_commands() {
    let seeds = std::env::var("SEEDS").map_or(40, |it| it.parse().unwrap());
    thread::scope(|scope| {
        for first in 0..8 {
            scope.spawn(move || (first..seeds).step_by(8).for_each(|seed| block_on(play(seed))));
        }
    });
}
