//! Which of a replica's files and folders are [immutable](super::immutable): all that a lease gives, for as long as it lasts.

use std::io;

use super::{part_folder::PartFolder, replica::Replica};

impl Replica {
    /// `checking` is held. It is `on` while the replica has a reader.
    pub(crate) fn set_immutable(&self, on: bool) -> io::Result<()> {
        let (flag, model) = (&self.immutable, &self.model_dir);
        if !on {
            // The files come last, since their flag is what says that any is left.
            let parts = if flag.is_clear() { Ok(()) } else { self.flag_parts(|_| Some(false)) };
            return parts.and_then(|()| flag.clear(model));
        }
        self.make_immutable(|_, is_due| Some(is_due()))
    }

    /// The same for a new reader. It looks at no other part's folders, unless they are known to lack the flag.
    pub(crate) fn protect(&self, own: &PartFolder) -> io::Result<()> {
        self.make_immutable(|it, is_due| {
            let is_done = it.part != own.part && it.links.as_ref().is_some_and(|it| it.was_left_immutable());
            (!is_done && is_due()).then_some(true)
        })
    }

    fn make_immutable(
        &self,
        choose: impl Fn(&PartFolder, &dyn Fn() -> bool) -> Option<bool>,
    ) -> io::Result<()> {
        let (flag, model) = (&self.immutable, &self.model_dir);
        if !(flag.covers(model) || self.is_complete() && !self.folders.are_all_in_model()) {
            flag.set(model)?;
        }
        let is_due = |it: &PartFolder| self.holds_part(&it.part) && it.is_leased();
        self.flag_parts(|it| if flag.is_clear() { None } else { choose(it, &|| is_due(it)) })
    }

    /// Due before the agent changes these files, or the replica's own folders. No change may follow a failure: an
    /// immutable file would pass for root's, and take its whole folder from the readers.
    pub(crate) fn allow_changes(&self, files: &[usize]) -> io::Result<()> {
        self.immutable.lift(&self.model_dir, files)?;
        self.flag_parts(|it| files.iter().any(|&file| it.part.place_of(file).is_some()).then_some(false))
    }

    /// For a file that may be wrong, and so must leave readers' reach at any price.
    pub(crate) fn allow_mending(&self, file: usize) {
        _ = self.allow_changes(&[file]);
    }

    /// `None` leaves a part as it is.
    fn flag_parts(&self, choose: impl Fn(&PartFolder) -> Option<bool>) -> io::Result<()> {
        self.part_folders().try_for_each(|folder| {
            let chosen = folder.links.as_ref().and_then(|links| Some((links, choose(&folder)?)));
            chosen.map_or(Ok(()), |(links, on)| links.set_immutable(&self.immutable.gate, on))
        })
    }
}
