//! Which cards have lately failed with which peers. Chunks go by the other cards meanwhile, or by TCP.

use std::{
    collections::{BTreeSet, VecDeque},
    net::SocketAddr,
    time::{Duration, Instant},
};

/// Each try of a dead path holds up a few chunks for 2 s, so a load should pay for only one.
const REST: Duration = Duration::from_secs(300);

/// A peer, and one of our cards by its place in the list.
pub type Path = (SocketAddr, usize);

/// Oldest first, and one for each path.
#[derive(Default)]
pub struct Failures(VecDeque<(Path, Instant, String)>);

impl Failures {
    /// Returns whether it is news.
    pub fn note(&mut self, path: Path, cause: String, now: Instant) -> bool {
        let is_news = !self.bars(path, now);
        if is_news {
            self.0.push_back((path, now, cause));
        }
        is_news
    }

    pub fn bars(&mut self, path: Path, now: Instant) -> bool {
        self.forget(now);
        self.0.iter().any(|it| it.0 == path)
    }

    pub fn describe(&mut self, now: Instant) -> Option<String> {
        self.forget(now);
        let ((peer, _), _, cause) = self.0.back()?;
        let others = match BTreeSet::from_iter(self.0.iter().map(|it| it.0.0)).len() - 1 {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        Some(format!("RDMA from {peer}{others} failed, so it uses TCP or its other cards ({cause})"))
    }

    fn forget(&mut self, now: Instant) {
        while self.0.pop_front_if(|it| now >= it.1 + REST).is_some() {}
    }
}

#[test]
fn a_failure_bars_only_its_own_path_and_is_shown_until_that_is_tried_again() {
    let (mut failures, now) = (Failures::default(), Instant::now());
    let [one, other] = [1, 2].map(|it| SocketAddr::from(([10, 0, 0, it], 7400)));
    assert!(failures.note((one, 0), "first".into(), now));
    assert!(!failures.note((one, 0), "again".into(), now + REST / 2));
    assert_eq!([(one, 0), (one, 1), (other, 0)].map(|it| failures.bars(it, now)), [true, false, false]);
    failures.note((other, 0), "last".into(), now + REST / 2);
    let shown = "RDMA from 10.0.0.2:7400 and 1 more failed, so it uses TCP or its other cards (last)";
    assert_eq!(failures.describe(now + REST / 2).unwrap(), shown);
    assert_eq!([one, other].map(|it| failures.bars((it, 0), now + REST)), [false, true]);
    assert_eq!(failures.describe(now + REST * 2), None);
}
