//! Readers map and re-check models while loads, evictions, demotions and SIGKILLs race around them.
//!
//! `PRESSURE_SECONDS` makes it run for longer, and `PRESSURE_SEED` draws the same actions again.

use std::{
    collections::HashMap,
    env,
    fs::{self, File},
    os::unix::{fs::MetadataExt, process::ExitStatusExt},
    path::{Path, PathBuf},
    process::{Child, Stdio},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use chainload_lab::{Cluster, Model, Node, NodeId, PATIENCE, Shape, Spec, Tiers, wait_until};
use fastrand::Rng;
use memmap2::Mmap;

use crate::BINARY;

/// Memory holds about three of the six models, the disk four, and the largest only when spread.
const TIERS: Tiers = Tiers { accel: 2_500_000, ram: 3_000_000, disk: 7_000_000 };
const MODEL_BYTES: [u64; 6] = [600_000, 1_000_000, 1_400_000, 1_800_000, 2_200_000, 3_400_000];
const READERS: usize = 6;
/// However slow the machine, the race lasts until this many readers have checked their bytes.
const LEAST_SERVED: usize = 60;

struct Race {
    cluster: Cluster,
    models: Vec<Model>,
    until: Instant,
    failed: AtomicBool,
    served: AtomicUsize,
    killed_readers: AtomicUsize,
    killed_agents: AtomicUsize,
}

type Actor = fn(&Race, &mut Rng) -> Result<()>;

#[test]
fn no_race_gives_a_wrong_byte_overfills_a_tier_or_leaks_space() -> Result<()> {
    let setting = |name, default| env::var(name).map_or(Ok(default), |value| value.parse::<u64>());
    let (seconds, seed) = (setting("PRESSURE_SECONDS", 8)?, setting("PRESSURE_SEED", fastrand::u64(..))?);
    println!("PRESSURE_SEED={seed}");
    let cluster = Cluster::start(Spec { tiers: TIERS, ..Spec::new(BINARY, &[2]) })?;
    let models = MODEL_BYTES.iter().map(|&bytes| cluster.publish(&format!("m{bytes}"), Shape::of(bytes)));
    let models = models.collect::<Result<_>>()?;
    let [served, killed_readers, killed_agents] = Default::default();
    let until = Instant::now() + Duration::from_secs(seconds);
    let race = Race { cluster, models, until, failed: false.into(), served, killed_readers, killed_agents };

    let others: [Actor; 4] = [Race::outstay_a_lease, Race::evict, Race::kill_an_agent, Race::check_caps];
    let actors = [Race::read as Actor; READERS].into_iter().chain(others);
    thread::scope(|scope| {
        let (race, mut random) = (&race, Rng::with_seed(seed));
        let start = |actor| (actor, random.fork());
        let threads: Vec<_> = actors
            .map(start)
            .map(|(actor, random)| scope.spawn(move || race.repeat(actor, random)))
            .collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no actor panics"))
    })?;

    race.cluster.check_agents()?;
    let logged = |what| race.cluster.nodes.iter().map(|node| node.log().matches(what).count()).sum::<usize>();
    let (evictions, demotions) = (logged("evicted model"), logged("demoted to RAM"));
    println!(
        "{:?} readers served, {:?} killed; {:?} agents killed; {evictions} evictions, {demotions} demotions",
        race.served, race.killed_readers, race.killed_agents
    );
    race.cluster.all().try_for_each(|node| race.check_nothing_leaked(node))
}

impl Race {
    fn repeat(&self, actor: Actor, mut random: Rng) -> Result<()> {
        while !self.failed.load(Relaxed)
            && (Instant::now() < self.until || self.served.load(Relaxed) < LEAST_SERVED)
        {
            actor(self, &mut random).inspect_err(|_| self.failed.store(true, Relaxed))?;
        }
        Ok(())
    }

    fn pick(&self, random: &mut Rng) -> (NodeId, &Model) {
        (random.usize(self.cluster.all()), &self.models[random.usize(..self.models.len())])
    }

    /// Starts [`reader`] under `run`, and sometimes kills it, before or after it is served.
    fn read(&self, random: &mut Rng) -> Result<()> {
        let (node, model) = self.pick(random);
        let (flags, refusal): (&[&str], _) = match random.u8(..8) {
            0 => (&["--no-wait"], Some(75)),
            1 => (&["--timeout", "30ms"], Some(124)),
            2 | 3 if model.bytes < TIERS.accel => (&["--tier", "accel"], None),
            _ => (&[], None),
        };
        let mut run = self.cluster.command();
        run.args(["run", &model.reference]).args(flags).arg("--socket").arg(&self.cluster.nodes[node].socket);
        run.arg("--").arg(env::current_exe()?).args(["--exact", "pressure::reader", "--ignored"]);
        run.env("TRUTH", &model.source).env("HOLD_MS", random.u64(..150).to_string());
        let mut child = run.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let is_doomed = random.u8(..5) == 0;
        let life = if is_doomed { Duration::from_millis(random.u64(..200)) } else { PATIENCE };
        kill_after(&mut child, life)?;
        let output = child.wait_with_output()?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let (code, signal) = (output.status.code(), output.status.signal());
        let is_served = code == Some(0) && said.contains("1 passed");
        let is_killed = is_doomed && signal == Some(9);
        self.served.fetch_add(is_served.into(), Relaxed);
        self.killed_readers.fetch_add(is_killed.into(), Relaxed);
        ensure!(
            is_served || is_killed || code.is_some() && code == refusal,
            "{} {flags:?}: {}\n{said}",
            model.folder,
            output.status
        );
        Ok(())
    }

    /// Keeps its mappings after its lease is over and the version is evicted.
    fn outstay_a_lease(&self, random: &mut Rng) -> Result<()> {
        let (node, model) = self.pick(random);
        let load = self.cluster.load(node, model)?;
        load.served()?;
        let Some(chainload_lab::Outcome::Served { dir, .. }) = load.outcome() else {
            unreachable!("it was served")
        };
        let mapped = Mapped::new(&dir, &model.source)?;
        drop(load);
        self.cluster.cli(node, &["evict", &model.reference])?;
        thread::sleep(Duration::from_millis(random.u64(..500)));
        mapped.check()
    }

    /// Refusals are expected: the version may be absent or in use, and the agent dead.
    fn evict(&self, random: &mut Rng) -> Result<()> {
        thread::sleep(Duration::from_millis(random.u64(..400)));
        let (node, model) = self.pick(random);
        self.cluster.cli(node, &["evict", &model.reference]).map(drop)
    }

    fn kill_an_agent(&self, random: &mut Rng) -> Result<()> {
        thread::sleep(Duration::from_millis(random.u64(..1500)));
        self.cluster.check_agents()?;
        let node = random.usize(self.cluster.all());
        self.cluster.nodes[node].kill_agent();
        self.killed_agents.fetch_add(1, Relaxed);
        self.cluster.start_agents([node])
    }

    fn check_caps(&self, _: &mut Rng) -> Result<()> {
        thread::sleep(Duration::from_millis(5));
        for node in &self.cluster.nodes {
            let state = walkdir::WalkDir::new(node.disk_dir.join("state")).into_iter().flatten();
            let used: u64 = state.filter_map(|it| Some(it.metadata().ok()?.blocks() * 512)).sum();
            ensure!(used <= 2 << 20, "the spares of {} take {used} bytes", node.name);
        }
        for (node, (dir, cap)) in self.cluster.nodes.iter().flat_map(|it| tiers(it).map(|tier| (it, tier))) {
            // A walk takes time. What two walks both find was all there in the moment between them.
            let (first, second) = (occupied(node, dir), occupied(node, dir));
            let in_both = first.iter().filter(|(path, _)| second.contains_key(*path));
            // A file has two names while it is opened to be filled.
            let by_inode: HashMap<_, _> = in_both.map(|(_, it)| (it.ino(), it.blocks() * 512)).collect();
            let used: u64 = by_inode.values().sum();
            ensure!(used <= cap, "{} holds {used} bytes, over its cap of {cap}", dir.display());
        }
        Ok(())
    }

    fn check_nothing_leaked(&self, id: NodeId) -> Result<()> {
        let node = &self.cluster.nodes[id];
        for model in &self.models {
            let is_gone = || {
                self.cluster
                    .cli(id, &["evict", &model.reference])
                    .is_ok_and(|said| said.status.code() == Some(66))
            };
            wait_until("every lease and reservation has ended", is_gone)?;
        }
        let is_stamp =
            |path: &Path| path.file_name().is_some_and(|it| it.to_string_lossy().starts_with("folder."));
        let left_in = |dir| {
            occupied(node, dir)
                .into_keys()
                .filter(|path| !is_stamp(path) && !path.ends_with("probe") && !path.ends_with("granule"))
        };
        let folders = tiers(node);
        let left = || Vec::from_iter(folders.iter().flat_map(|(dir, _)| left_in(dir)));
        let emptied = wait_until("the tiers are empty", || left().is_empty());
        emptied.map_err(|error| error.context(format!("they hold {:?}", left())))?;
        let process = PathBuf::from(format!("/proc/{}", node.pid().context("no agent")?.as_raw_nonzero()));
        wait_until("the agent has let go of every evicted file", || {
            let open = fs::read_dir(process.join("fd")).unwrap().flat_map(|fd| fs::read_link(fd?.path()));
            let open: String = open.map(|path| format!("{}\n", path.display())).collect();
            let held = open + &fs::read_to_string(process.join("maps")).unwrap();
            !held.lines().any(|line| {
                line.contains("/model/") || line.contains("/filling/") || line.ends_with("/data (deleted)")
            })
        })?;
        // The books agree: the largest model needs most of both memory tiers.
        self.cluster.load_with(id, &self.models[MODEL_BYTES.len() - 1], &["--no-wait"])?.served().map(drop)
    }
}

#[test]
#[ignore = "the inference server that the test above starts"]
fn reader() -> Result<()> {
    let (Ok(dir), Ok(truth)) = (env::var("CHAINLOAD_MODEL_DIR"), env::var("TRUTH")) else { return Ok(()) };
    let until = Instant::now() + Duration::from_millis(env::var("HOLD_MS")?.parse()?);
    let mapped = Mapped::new(dir.as_ref(), truth.as_ref())?;
    while Instant::now() < until {
        mapped.check()?;
        thread::sleep(Duration::from_millis(20));
    }
    Mapped::new(dir.as_ref(), truth.as_ref()).context("the files went while leased")?.check()
}

/// Each file of a model, with the bytes it should have.
struct Mapped(Vec<(PathBuf, Mmap, Vec<u8>)>);

impl Mapped {
    #[allow(unsafe_code, reason = "inference servers map their weights")]
    fn new(dir: &Path, truth: &Path) -> Result<Self> {
        let map = |source: PathBuf| {
            let path = dir.join(source.strip_prefix(truth)?);
            let file = File::open(&path).with_context(|| path.display().to_string())?;
            // SAFETY: a served file never changes or shrinks, which is the very claim under test.
            Ok((path, unsafe { Mmap::map(&file) }?, fs::read(source)?))
        };
        let files =
            walkdir::WalkDir::new(truth).into_iter().flatten().filter(|entry| entry.file_type().is_file());
        Ok(Self(files.map(|entry| map(entry.into_path())).collect::<Result<_>>()?))
    }

    fn check(&self) -> Result<()> {
        for (path, map, truth) in &self.0 {
            ensure!(map[..] == truth[..], "{} has wrong bytes", path.display());
        }
        Ok(())
    }
}

fn kill_after(child: &mut Child, life: Duration) -> Result<()> {
    let until = Instant::now() + life;
    while child.try_wait()?.is_none() && Instant::now() < until {
        thread::sleep(Duration::from_millis(2));
    }
    Ok(child.kill()?)
}

fn tiers(node: &Node) -> [(&Path, u64); 3] {
    [(&node.accel_dir, TIERS.accel), (&node.ram_dir, TIERS.ram), (&node.disk_dir, TIERS.disk)]
}

/// Everything in the cache's folder under a tier's directory. Beside it, the disk has a spare of the node's state.
fn occupied(node: &Node, dir: &Path) -> HashMap<PathBuf, fs::Metadata> {
    let entries = walkdir::WalkDir::new(dir).same_file_system(true).min_depth(2).into_iter().flatten();
    let is_spare = |path: &Path| {
        let name = path.strip_prefix(node.disk_dir.join("state")).ok().and_then(Path::to_str);
        name.is_some_and(|it| it.starts_with("spare-") || it.starts_with("owner"))
    };
    let entries = entries.filter(|entry| !is_spare(entry.path()));
    entries.filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?))).collect()
}
