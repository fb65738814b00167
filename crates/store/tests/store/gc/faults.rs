//! `gc` against publishes, tags and uses, in a bucket, with a fault at any request of any of them.

use std::cell::RefCell;

use chainload_store::{Catalog, Verdict};
use hyper::Method;

use super::{
    gateway::{Bucket, Fault},
    *,
};

const STEPS: u8 = 3;

/// Each is about one step of training.
#[derive(Clone, Copy, Debug)]
enum Command {
    /// From its own folder or a copy, and under its own name or another.
    Publish {
        step: u8,
        is_copy: bool,
        is_renamed: bool,
    },
    Tag(u8),
    Pack(u8),
    Restore(u8),
    /// A load, a lease or a pin, of which the fleet tells `gc`.
    Use(u8),
    Gc,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mishap {
    Pause,
    Kill,
    Error(u16),
    LateLanding,
}

impl Mishap {
    pub fn fault(self) -> Fault {
        match self {
            Self::Pause | Self::Kill => Fault::Hold,
            Self::Error(status) => Fault::Refuse(status),
            Self::LateLanding => Fault::Late,
        }
    }
}

struct World<'a> {
    root: &'a Path,
    models: Vec<ModelRef>,
    used: RefCell<BTreeSet<ModelRef>>,
    /// Each confirmed version must load while no more than this many runs of `gc` have begun.
    owed: RefCell<BTreeMap<ModelRef, usize>>,
    runs: RefCell<usize>,
    ended_runs: RefCell<usize>,
}

impl World<'_> {
    async fn obey(&self, store: &Store, command: Command) -> Result<(), StoreError> {
        let (model, runs) = (|step: u8| self.models[step as usize].clone(), *self.ended_runs.borrow());
        // One run may retire what has no tag, and the next free it.
        let (model, until) = match command {
            Command::Publish { step, is_copy, is_renamed } => {
                let (folder, name) = (folder(step, is_copy), if is_renamed { "other" } else { "m" });
                (store.publish(&folder, name, &Selection::default(), CHUNK_BYTES, |_, _| {}).await?, runs + 1)
            }
            Command::Tag(step) => {
                store.tag(&model(step), &format!("t{step}")).await.map(|_| (model(step), usize::MAX))?
            }
            Command::Pack(step) => {
                store.pack(&model(step), |_, _| {}).await.map(|_| (model(step), runs + 1))?
            }
            Command::Restore(step) => store.restore(&model(step)).await.map(|()| (model(step), runs + 1))?,
            Command::Use(step) if loads(store, &model(step)).await => {
                self.used.borrow_mut().insert(model(step));
                (model(step), usize::MAX)
            }
            Command::Use(_) => return Ok(()),
            Command::Gc => {
                *self.runs.borrow_mut() += 1;
                let mut ask = |_: &[Verdict], it: &mut Policy| {
                    it.in_use.extend(self.used.borrow().iter().map(|it| it.digest))
                };
                let outcome = store.gc_asking(&ruthless(), &mut ask).await;
                *self.ended_runs.borrow_mut() += 1;
                return outcome.map(drop);
            }
        };
        let until = until.max(*self.runs.borrow());
        self.owed.borrow_mut().entry(model).and_modify(|it| *it = until.max(*it)).or_insert(until);
        Ok(())
    }

    async fn obey_all(&self, commands: impl IntoIterator<Item = Command>) {
        let store = &open(self.root);
        for command in commands {
            _ = Box::pin(self.obey(store, command)).await;
            self.check().await;
        }
    }

    async fn check(&self) {
        let (owed, runs) = (self.owed.borrow().clone(), *self.runs.borrow());
        for (model, _) in owed.iter().filter(|it| *it.1 >= runs) {
            assert!(loads(&open(self.root), model).await, "{model} was lost");
        }
    }
}

fn folder(step: u8, is_copy: bool) -> String {
    format!("{}{step}", if is_copy { "copy" } else { UPLOAD })
}

/// The `victim` meets the mishap at request number `at`, and the `rivals` run before it goes on. Gives whether it got that far.
async fn play(
    before: &[Command],
    victim: Command,
    (mishap, at): (Mishap, usize),
    rivals: &[Command],
) -> bool {
    let bucket = Bucket::new();
    let (root, gateway, mut models) = (&bucket.root(), bucket.gateway().await, Vec::new());
    for step in 0..STEPS {
        let files = [("config", vec![0; 10]), ("weights", [vec![step; 2], vec![0; 998]].concat())];
        [false, true].into_iter().for_each(|is_copy| write(&root.join(folder(step, is_copy)), &files));
        let upload = &folder(step, false);
        models.push(as_if_uploaded(root, upload, publish(&open(root), upload, "m").await));
    }
    let (used, owed, runs, ended_runs) = Default::default();
    let world = World { root, models, used, owed, runs, ended_runs };
    world.obey_all(before.iter().copied()).await;

    let mut numbers = 0..;
    gateway.plan(mishap.fault(), move |_, _| numbers.next() == Some(at));
    let mut work = Box::pin(world.obey(&gateway.store, victim));
    let is_paused = gateway.until_held(&mut work).await.is_none() && mishap == Mishap::Pause;
    let is_sent = gateway.methods().iter().skip(at).any(|it| [Method::DELETE, Method::POST].contains(it));
    world.obey_all(rivals.iter().copied()).await;
    if is_paused {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(300)).await;
        tokio::time::resume();
    }
    if mishap != Mishap::Kill {
        gateway.release().await;
    }
    // Any other command deletes only to tidy up, once it has taken effect.
    if is_paused && (!is_sent || matches!(victim, Command::Gc)) {
        _ = work.await;
    }
    world.check().await;

    let left = async || {
        world.obey_all([Command::Gc; 2]).await;
        let Catalog { versions, damage } = open(root).versions(None).await.unwrap();
        assert!(damage.is_empty(), "{damage:?}");
        let is_used = |digest| world.used.borrow().iter().any(|it| it.digest == digest);
        let unneeded = versions.into_iter().filter(|it| it.tags.is_empty() && !is_used(it.model.digest));
        Vec::from_iter(unneeded.map(|it| it.model))
    };
    let mut unneeded = left().await;
    // A move that was announced, and never made, keeps just its version, until the tag is next set.
    if let Command::Tag(step) = victim
        && unneeded == [world.models[step as usize].clone()]
    {
        let start = format!("m@t{step}@moves@");
        let mut files = fs::read_dir(root.join(".chainload/tags")).unwrap();
        let is_announcement = |name: &str| name.starts_with(&start) && name.contains(".to-");
        assert!(files.any(|it| is_announcement(&it.unwrap().file_name().to_string_lossy())));
        let tag = open(root).tag(&unneeded[0], &format!("t{step}")).await.unwrap();
        open(root).untag(&tag).await.unwrap();
        unneeded = left().await;
    }
    assert!(unneeded.is_empty(), "not freed: {unneeded:?}");
    gateway.methods().len() > at
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(Box::pin(work))
}

fn command() -> impl Strategy<Value = Command> {
    // Most are about one step, so that they meet.
    let step = || prop_oneof![2 => Just(0), 1 => 0..STEPS];
    prop_oneof![
        3 => (step(), any::<[bool; 2]>()).prop_map(|(step, [is_copy, is_renamed])| Command::Publish { step, is_copy, is_renamed }),
        1 => step().prop_map(Command::Tag),
        1 => step().prop_map(Command::Pack),
        1 => step().prop_map(Command::Restore),
        1 => step().prop_map(Command::Use),
        5 => Just(Command::Gc),
    ]
}

/// With the number of one of its requests.
fn victim() -> impl Strategy<Value = (Command, usize)> {
    let writer = command().prop_filter("it writes", |it| !matches!(it, Command::Use(_) | Command::Gc));
    prop_oneof![(writer, 0..30_usize), (Just(Command::Gc), 0..120_usize)]
}

fn mishap() -> impl Strategy<Value = Mishap> {
    prop_oneof![
        3 => Just(Mishap::Pause),
        2 => Just(Mishap::LateLanding),
        1 => Just(Mishap::Kill),
        1 => prop::sample::select(&[403, 409, 503][..]).prop_map(Mishap::Error),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 30, ..ProptestConfig::with_cases(64) })]
    #[test]
    fn whatever_befalls_a_request_what_was_confirmed_or_used_loads_and_the_rest_is_freed(
        (mut before, is_retired) in (vec(command(), 0..3), prop::bool::weighted(0.7)),
        (victim, at) in victim(),
        mishap in mishap(),
        rivals in vec(command(), 1..5),
    ) {
        before.extend(is_retired.then_some(Command::Gc));
        block_on(play(&before, victim, (mishap, at), &rivals));
    }
}

fn at_each_request(before: &[Command], victim: Command, mishap: Mishap, rivals: &[Command]) {
    const THREADS: usize = 4;
    let share = |first| {
        (first..)
            .step_by(THREADS)
            .take_while(|&at| block_on(play(before, victim, (mishap, at), rivals)))
            .count()
    };
    thread::scope(|scope| (0..THREADS).for_each(|first| _ = scope.spawn(move || assert!(share(first) > 0))));
}

const AGAIN: Command = Command::Publish { step: 0, is_copy: false, is_renamed: false };

#[test]
fn a_gc_that_is_paused_while_it_frees_heeds_what_came_meanwhile() {
    at_each_request(
        &[Command::Tag(2), Command::Gc],
        Command::Gc,
        Mishap::Pause,
        &[Command::Pack(0), Command::Use(1)],
    );
}

#[test]
fn a_deletion_that_lands_late_undoes_no_publish() {
    let (before, copy) = (
        [Command::Tag(1), Command::Tag(2), Command::Gc],
        Command::Publish { step: 0, is_copy: true, is_renamed: false },
    );
    at_each_request(&before, Command::Gc, Mishap::LateLanding, &[copy]);
}

#[test]
fn a_tag_that_is_paused_or_killed_while_gc_runs_names_nothing_that_is_freed() {
    for mishap in [Mishap::Pause, Mishap::Kill] {
        at_each_request(&[], Command::Tag(0), mishap, &[Command::Gc; 2]);
    }
    let renamed = [false, true].map(|is_copy| Command::Publish { step: 0, is_copy, is_renamed: true });
    at_each_request(&[Command::Gc], Command::Tag(0), Mishap::Kill, &renamed);
}

#[test]
fn one_conflict_leaves_no_published_version_retired() {
    at_each_request(&[Command::Gc], AGAIN, Mishap::Error(409), &[]);
}

#[test]
fn a_gc_that_is_killed_or_denied_while_it_frees_undoes_no_publish_and_the_next_frees_the_rest() {
    for mishap in [Mishap::Kill, Mishap::Error(403)] {
        at_each_request(&[Command::Tag(1), Command::Use(2), Command::Gc], Command::Gc, mishap, &[AGAIN]);
    }
}
