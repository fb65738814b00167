//! Storage is searched by name, and those who want one version may each call it something else. So a lender
//! blames its storage only once that has failed it under every name that it has heard.

use chainload_model::ModelRef;

/// Each may cost a lender a read that fails. Any more are used only for their own errands.
const MAX_NAMES: usize = 16;

/// Of one version, each with whether it has failed. They last as long as its session.
#[derive(Default)]
pub struct Names(Vec<(ModelRef, bool)>);

impl Names {
    /// Returns whether it is new, and not the first.
    pub fn learn(&mut self, model: &ModelRef) -> bool {
        let is_new = self.0.len() < MAX_NAMES && self.0.iter().all(|(known, _)| known != model);
        self.0.extend(is_new.then(|| (model.clone(), false)));
        is_new && self.0.len() > 1
    }

    /// What to look for, on an errand for `asked`.
    pub fn choose(&self, asked: ModelRef) -> ModelRef {
        let has_failed = self.0.iter().any(|(known, has_failed)| *has_failed && *known == asked);
        self.sound().filter(|_| has_failed).cloned().unwrap_or(asked)
    }

    /// Returns whether no other is left to try.
    pub fn handle_failed(&mut self, model: &ModelRef) -> bool {
        self.0.iter_mut().for_each(|(known, has_failed)| *has_failed |= known == model);
        self.sound().is_none()
    }

    fn sound(&self) -> Option<&ModelRef> {
        self.0.iter().find(|(_, has_failed)| !has_failed).map(|(model, _)| model)
    }
}
