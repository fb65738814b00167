//! Storage is searched by name, and those who want one version may each call it something else. So a lender
//! blames its storage only once that has failed it under every name that it has heard. The session is told under
//! the lock, or an old name's failure could come after the news of a sound one.

use chainload_chain::{Event, Failure};
use chainload_model::ModelRef;

use crate::Shared;

/// Each may cost a lender a read that fails. Any more are used only for their own errands.
const MAX_NAMES: usize = 16;

/// Of one version, each with whether it has failed. They last as long as its session.
#[derive(Default)]
pub struct Names(Vec<(ModelRef, bool)>);

impl Names {
    /// Returns whether it is new, and not the first.
    fn learn(&mut self, model: &ModelRef) -> bool {
        let is_new = self.0.len() < MAX_NAMES && self.0.iter().all(|(known, _)| known != model);
        self.0.extend(is_new.then(|| (model.clone(), false)));
        is_new && self.0.len() > 1
    }

    fn sound(&self) -> Option<&ModelRef> {
        self.0.iter().find(|(_, has_failed)| !has_failed).map(|(model, _)| model)
    }
}

/// What to look for, on an errand for `asked`.
pub fn choose(asked: ModelRef, shared: &Shared) -> ModelRef {
    let mut sessions = shared.sessions.lock();
    let Some(handle) = sessions.get_mut(&asked.digest) else { return asked };
    if handle.names.learn(&asked) {
        handle.tell(Event::NewName);
    }
    let has_failed = handle.names.0.iter().any(|(known, has_failed)| *has_failed && *known == asked);
    handle.names.sound().filter(|_| has_failed).cloned().unwrap_or(asked)
}

/// After a failure that would come again, and with no other name to try, the planner has to find another lender.
pub fn handle_failed(model: &ModelRef, failure: Option<Failure>, shared: &Shared) {
    let Some(failure) = failure else { return };
    let mut sessions = shared.sessions.lock();
    let Some(handle) = sessions.get_mut(&model.digest) else { return };
    handle.refusals.note(model, &failure);
    handle.names.0.iter_mut().for_each(|(known, has_failed)| *has_failed |= known == model);
    if handle.names.sound().is_none() {
        handle.tell(Event::LendingFailed(failure));
    }
}
