use std::collections::HashMap;

use chainload_model::{Digest, ModelRef};

use super::Policy;

/// Evicted versions are remembered too, or a scan could not be recognised. About 200 bytes each.
const REMEMBERED_VERSIONS: usize = 4096;
/// One load on the policy's clock, so that averages need no fractions.
const TICK: i64 = 256;

/// Evicts replaced versions, and then the one that usually goes longest between loads.
///
/// In a scan every gap is the same, and the latest arrival goes: the others stay put and keep hitting.
#[derive(Default)]
pub struct ReuseGap {
    now: i64,
    history: HashMap<Digest, History>,
}

struct History {
    name: String,
    first_use: i64,
    last_use: i64,
    /// A moving average, once it has been used twice.
    gap: Option<i64>,
    /// A newer version of its name has been loaded since it last was.
    replaced: bool,
    /// The same for an older one, as in a rollback. That may only be a straggler, so a rollout outweighs it.
    left: bool,
}

impl Policy for ReuseGap {
    fn handle_use(&mut self, model: &ModelRef) {
        // Its next version will come under the name that it was last used by.
        self.history.entry(model.digest).and_modify(|known| known.name.clone_from(&model.name));
        // Several workers of one server, starting together, are one use.
        if self.history.get(&model.digest).is_some_and(|known| known.last_use == self.now) {
            return;
        }
        self.now += TICK;
        let now = self.now;
        let used = self.history.entry(model.digest).and_modify(|known| {
            let gap = now - known.last_use;
            known.gap = Some(known.gap.map_or(gap, |average| (3 * average + gap) / 4));
            (known.last_use, known.replaced, known.left) = (now, false, false);
        });
        let new = || History {
            name: model.name.clone(),
            first_use: now,
            last_use: now,
            gap: None,
            replaced: false,
            left: false,
        };
        let first_use = used.or_insert_with(new).first_use;
        for other in self.history.values_mut().filter(|it| it.name == model.name) {
            other.replaced |= other.first_use < first_use;
            other.left |= other.first_use > first_use;
        }
        if self.history.len() > REMEMBERED_VERSIONS {
            let oldest = self.history.values().map(|known| known.last_use).min();
            self.history.retain(|_, known| Some(known.last_use) != oldest);
        }
    }

    fn is_replaced(&self, version: Digest) -> bool {
        self.history.get(&version).is_some_and(|known| known.replaced)
    }

    fn worth(&self, version: Digest) -> i64 {
        let Some(known) = self.history.get(&version) else { return i64::MIN };
        let age = self.now - known.last_use;
        if known.replaced || known.left {
            return i64::MIN + known.last_use;
        }
        // An overdue version has shown that its gap is at least its age.
        let gap = known.gap.unwrap_or(0).max(age);
        age / TICK - gap * TICK
    }
}
