//! Sites: sets of racks, or of smaller sites, each behind a link of its own.

use fastrand::Rng;

use crate::{
    Cut, Fault, Fleet, Scenario, Step, Time, When, Who,
    draw::{fleet, pick, populate},
    ms,
};

pub type SiteId = usize;

#[derive(Clone, Debug, Default)]
pub struct Sites {
    /// By rack: the sites that it lies in, outermost first.
    paths: Vec<Vec<SiteId>>,
    /// Bytes a second, each way, between a site and what is outside it. Storage is outside them all.
    pub link: f64,
    /// One way, between hosts in different outermost sites, on top of the fleet's own.
    pub latency: Time,
}

impl Sites {
    /// Each level lists how many racks its sites have, outermost level first. Sites are numbered in that order.
    pub fn new(levels: &[&[usize]], link: f64, latency: Time) -> Self {
        let mut paths = vec![Vec::new(); levels.iter().map(|sizes| sizes.iter().sum()).max().unwrap_or(0)];
        let mut numbers = 0..;
        for sizes in levels {
            let sites = sizes.iter().zip(&mut numbers).flat_map(|(&size, site)| vec![site; size]);
            paths.iter_mut().zip(sites).for_each(|(path, site)| path.push(site));
        }
        Self { paths, link, latency }
    }

    pub fn count(&self) -> usize {
        self.paths.iter().flatten().max().map_or(0, |last| last + 1)
    }

    pub fn around(&self, rack: usize) -> &[SiteId] {
        self.paths.get(rack).map_or(&[], Vec::as_slice)
    }

    /// The sites that bytes enter on their way to a rack, from another or else from storage.
    pub fn entered(&self, from: Option<usize>, to: usize) -> impl Iterator<Item = SiteId> {
        let left = from.map_or(&[][..], |from| self.around(from));
        self.around(to).iter().copied().filter(|site| !left.contains(site))
    }
}

/// Up to three levels of sites, of any sizes, near or far apart.
pub fn draw_sited(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 2);
    let (count, largest) = pick(rng, [(3, 6), (5, 4), (8, 3), (12, 2), (28, 1)]);
    let mut fleet = Fleet { racks: (0..count).map(|_| rng.usize(1..=largest)).collect(), ..fleet(rng) };
    let mut levels = vec![vec![count]];
    for _ in 0..pick(rng, [1, 1, 2, 3]) {
        let inner = levels[levels.len() - 1].iter().flat_map(|&size| split(rng, size)).collect();
        levels.push(inner);
    }
    let levels: Vec<_> = levels[1..].iter().map(Vec::as_slice).collect();
    fleet.sites = Sites::new(&levels, fleet.link * pick(rng, [0.5, 1.5, 4.0]), ms(pick(rng, [0, 15, 40])));
    fleet.set_queues(fleet.queue, true);

    let mut scenario = populate(rng, seed, fleet);
    if rng.u8(..6) == 0 {
        let (site, when) = (rng.usize(..scenario.fleet.sites.count()), When::Progress(rng.f64()));
        let duration = rng.bool().then(|| Time::from_secs_f64(rng.f64() * 20.0));
        let strike = |fault| (when, Step::Strike(Who::Site(site), fault, duration));
        scenario.script.extend([Fault::Cut(Cut::Both), Fault::NoEtcd].map(strike));
    }
    scenario
}

/// Into at most four parts.
fn split(rng: &mut Rng, racks: usize) -> Vec<usize> {
    let mut cuts: Vec<_> = (0..rng.usize(1..=3)).map(|_| rng.usize(..racks)).chain([0, racks]).collect();
    cuts.sort();
    cuts.dedup();
    cuts.windows(2).map(|pair| pair[1] - pair[0]).collect()
}
