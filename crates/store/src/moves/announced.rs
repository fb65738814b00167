//! A request cannot be recalled, so a tag's move may land at any later time, until a higher move overrules it. Its writer
//! therefore announces the version first, and only then checks that it is there. `gc` frees none that is still announced.

use std::collections::BTreeMap;

use chainload_model::{Digest, ModelRef};

use crate::Tag;

const SEPARATOR: &str = ".to-";
/// A file's name has no room for a whole digest.
const DIGITS: usize = 16;

/// The moves that may yet land, each with the start of its digest.
pub struct Announced(Vec<(Tag, String)>);

/// What follows the head's path.
pub(super) fn announcement(number: u64, digest: Digest) -> String {
    format!("{number}{SEPARATOR}{}", &digest.to_string()[..DIGITS])
}

impl Announced {
    /// `entries` are the names in the folder of tags. The tags must be read after that listing.
    pub fn among(entries: &[String]) -> Self {
        let (mut landed, mut announced) = (BTreeMap::new(), Vec::new());
        for entry in entries {
            let [name, label, "moves", part] = Vec::from_iter(entry.split('@'))[..] else { continue };
            let (number, start) = part.split_once(SEPARATOR).unwrap_or((part, ""));
            let Ok(number) = number.parse::<u64>() else { continue };
            if start.is_empty() {
                let last = landed.entry((name, label)).or_default();
                *last = number.max(*last);
            } else {
                announced.push(((name, label), number, start));
            }
        }
        announced.retain(|(tag, number, _)| landed.get(tag).is_none_or(|last| last < number));
        let tag = |(name, label): (&str, &str)| Tag { name: name.into(), label: label.into() };
        Self(announced.into_iter().map(|it| (tag(it.0), it.2.into())).collect())
    }

    /// A tag that may yet come to name this version. A mount may ignore letter case.
    pub fn tag_of(&self, model: &ModelRef) -> Option<&Tag> {
        let digest = model.digest.to_string();
        let is_it =
            |it: &&(Tag, String)| it.0.name.eq_ignore_ascii_case(&model.name) && digest.starts_with(&it.1);
        self.0.iter().find(is_it).map(|it| &it.0)
    }
}
