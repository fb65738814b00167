//! A difference's secret is random, and is kept only under *openers*: chunks of the new version that differ much from the base.
//!
//! A node fetches one opener along the chains, as it would any chunk, so nothing is read twice. There are many only so
//! that a part has one too. No I/O.

use std::cmp::Reverse;

use chainload_model::{ChunkId, Manifest};
use serde::{Deserialize, Serialize};

use crate::Key;

/// Of the difference's files.
pub const LOCK_FILE: &str = "lock";
/// Coded changes of this size cannot be guessed.
const ENOUGH_NEWS_BYTES: usize = 256;
/// The publisher reads each again. A version that is split over sixteen servers then has some in every share.
const MAX_OPENERS: usize = 64;
/// Unless files are shorter, so that this costs little beside reading the version.
const LEAST_CHUNKS_PER_OPENER: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct Lock {
    /// The best first, each with the secret encrypted under it.
    openers: Vec<(ChunkId, Key)>,
    /// The keys of the steps before, the newest first, encrypted under the secret.
    earlier: Vec<Key>,
}

impl Lock {
    /// Each opener comes with its [`Self::key_of`].
    pub(crate) fn new(secret: Key, openers: &[(ChunkId, Key)], earlier: &[Key]) -> Self {
        let openers = openers.iter().map(|&(id, opener)| (id, opener.apply_to_key(id, secret))).collect();
        Self { openers, earlier: apply_to_each(secret, earlier).collect() }
    }

    /// Later locks hold only this. With the secret, each would open the one before it, back to the run's first step.
    pub(crate) fn key_of_patches(secret: Key) -> Key {
        secret.with(b"patches")
    }

    /// `name` is the difference's.
    pub fn key_of(name: &str, opener: &[u8]) -> Key {
        Key::of(opener, name.as_bytes())
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a Vec takes any length")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn openers(&self) -> impl Iterator<Item = ChunkId> {
        self.openers.iter().map(|it| it.0)
    }

    /// The keys of this step and of those before it. Wrong bytes give wrong keys.
    pub fn open(&self, (id, opener): (ChunkId, Key)) -> Option<Vec<Key>> {
        let secret = opener.apply_to_key(id, self.openers.iter().find(|it| it.0 == id)?.1);
        Some([Self::key_of_patches(secret)].into_iter().chain(apply_to_each(secret, &self.earlier)).collect())
    }
}

fn apply_to_each(key: Key, others: &[Key]) -> impl Iterator<Item = Key> {
    (0..).zip(others).map(move |(number, &other)| key.apply_to_key(number, other))
}

/// The best first. `news` has, for each chunk, how much its patch tells one who has the base and the manifest.
///
/// If no chunk has enough, only those with most will do: whoever can guess one can guess the others from their hashes
/// anyway. Settings, which are often copied from elsewhere, count only if no weights have changed.
pub fn choose_openers(manifest: &Manifest, news: &[usize]) -> Vec<ChunkId> {
    let worth = |&id: &ChunkId| {
        let news = news[id as usize];
        (news > 0 && manifest.files()[manifest.chunk(id).file].is_weights(), news)
    };
    let all = Vec::from_iter(0..manifest.chunk_count());
    let least = (all.len() / manifest.files().len().max(1)).clamp(1, LEAST_CHUNKS_PER_OPENER);
    let groups = all.chunks(all.len().div_ceil(MAX_OPENERS).max(least));
    let mut openers = Vec::from_iter(groups.filter_map(|group| group.iter().copied().max_by_key(worth)));
    openers.sort_by_key(|id| Reverse(worth(id)));
    let (is_weights, most) = openers.first().map(worth).unwrap_or_default();
    openers.retain(|id| worth(id) >= (is_weights, most.min(ENOUGH_NEWS_BYTES)));
    openers
}

#[cfg(test)]
mod tests {
    use chainload_model::{Digest, FileEntry};
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn no_opener_is_easier_to_guess_than_the_weights_that_it_guards(
            news in (1..2000usize).prop_flat_map(|most| vec(prop_oneof![9 => Just(0), 1 => 0..most], 100)),
        ) {
            let files = [("a.json", 10), ("w.bin", 90)].map(|(path, size)| FileEntry { path: path.into(), size });
            let manifest = Manifest::new(1, files.into(), vec![Digest::of(b""); 100]).unwrap();
            let (openers, most) = (choose_openers(&manifest, &news), *news[10..].iter().max().unwrap());
            prop_assert!(!openers.is_empty());
            for id in openers.into_iter().filter(|_| most > 0) {
                prop_assert!(id >= 10 && news[id as usize] >= most.min(ENOUGH_NEWS_BYTES));
            }
        }
    }

    #[test]
    fn any_opener_gives_every_key_and_other_bytes_give_none() {
        let secret = Key::random();
        let keys = [Lock::key_of_patches(secret), Key::random(), Key::random()];
        let openers = [(4, b"four"), (9, b"nine")];
        let lock = Lock::new(secret, &openers.map(|(id, bytes)| (id, Lock::key_of("d", bytes))), &keys[1..]);
        let lock = Lock::decode(&lock.encode()).unwrap();
        assert!(
            openers.iter().all(|&(id, bytes)| lock.open((id, Lock::key_of("d", bytes))).unwrap() == keys)
        );
        let wrong = lock.open((4, Lock::key_of("d", b"fous"))).unwrap();
        let stored = lock.openers.iter().map(|it| &it.1).chain(&lock.earlier);
        assert!(!stored.chain(&wrong).any(|it| keys.contains(it)));
    }

    #[test]
    fn the_key_that_later_locks_hold_opens_no_earlier_one() {
        let (opener, earlier) = ((0, Key::random()), Key::random());
        let lock = Lock::new(Key::random(), &[opener], &[earlier]);
        let passed_on = lock.open(opener).unwrap()[0];
        assert!(apply_to_each(passed_on, &lock.earlier).all(|it| it != earlier));
    }
}
