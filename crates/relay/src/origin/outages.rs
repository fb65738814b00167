//! The places of versions that have lately failed a lender. It has no transfer in which to notice that one is down.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use chainload_model::Digest;
use chainload_store::Location;
use parking_lot::Mutex;

/// Longer than a hiccup, and well within the 10 s after which a borrower may give up.
const OUTAGE: Duration = Duration::from_secs(1);
const REMEMBERED: Duration = Duration::from_secs(30);
const MAX_PLACES: usize = 32;

/// The last to fail comes first.
#[derive(Default)]
pub struct Outages(Mutex<VecDeque<Outage>>);

struct Outage {
    version: Digest,
    folder: String,
    /// Of the failures since its last good read.
    first: Instant,
    last: Instant,
}

impl Outages {
    pub fn handle_read(&self, version: Digest, place: &Location, is_down: bool, now: Instant) {
        let mut outages = self.0.lock();
        outages.retain(|it| now - it.last < REMEMBERED);
        let earlier = outages.iter().position(|it| it.is_of(version, place));
        let first = earlier.and_then(|at| outages.remove(at)).map_or(now, |it| it.first);
        if is_down {
            outages.push_front(Outage { version, folder: place.folder.clone(), first, last: now });
            outages.truncate(MAX_PLACES);
        }
    }

    /// The first that is not down, or else the one that failed longest ago.
    pub fn choose(&self, version: Digest, places: Vec<Location>, now: Instant) -> Option<Location> {
        let outages = self.0.lock();
        let lasting =
            || outages.iter().filter(|it| it.last - it.first >= OUTAGE && now - it.last < REMEMBERED);
        places.into_iter().min_by_key(|place| lasting().find(|it| it.is_of(version, place)).map(|it| it.last))
    }
}

impl Outage {
    fn is_of(&self, version: Digest, place: &Location) -> bool {
        self.version == version && self.folder == place.folder
    }
}

#[test]
fn a_place_is_passed_over_only_while_it_keeps_failing() {
    let (outages, version, began) = (Outages::default(), Digest::of(b""), Instant::now());
    let places = ["new", "old"].map(|folder| Location { folder: folder.into(), ..Location::default() });
    let after = |seconds, place: usize, is_down| {
        let now = began + Duration::from_secs(seconds);
        outages.handle_read(version, &places[place], is_down, now);
        outages.choose(version, places.to_vec(), now).unwrap().folder
    };
    assert_eq!([after(0, 0, true), after(1, 0, false), after(2, 0, true)], ["new"; 3]);
    assert_eq!([after(3, 0, true), after(4, 1, true), after(5, 1, true)], ["old", "old", "new"]);
    assert_eq!([after(6, 0, true), after(40, 1, false)], ["old", "new"]);
}
