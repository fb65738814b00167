//! A lender reads for one version at a time, unless storage is failing the borrower.
//!
//! A borrower takes back a read that is long overdue, and sees only its own version's queue. Errands of other versions, its
//! own or another node's, would make a healthy lender look that late, and the chunk would be read twice.

use std::sync::{Arc, Weak};

use chainload_model::Digest;
use parking_lot::Mutex;

#[derive(Default)]
pub struct SoleVersion(Mutex<Weak<Digest>>);

impl SoleVersion {
    /// Others are refused until all that this has returned is dropped.
    pub fn enter(&self, version: Digest) -> Option<Arc<Digest>> {
        let mut current = self.0.lock();
        let sole = current.upgrade().unwrap_or_else(|| version.into());
        *current = Arc::downgrade(&sole);
        (*sole == version).then_some(sole)
    }
}

#[test]
fn another_version_is_refused_until_the_last_errand_has_ended() {
    let (sole, [a, b]) = (SoleVersion::default(), [b"a", b"b"].map(|it| Digest::of(it)));
    let mut errands = vec![sole.enter(a).unwrap(), sole.enter(a).unwrap()];
    while !errands.is_empty() {
        assert!(sole.enter(b).is_none());
        errands.pop();
    }
    assert!(sole.enter(b).is_some());
}
