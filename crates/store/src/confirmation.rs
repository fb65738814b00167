//! Each `publish` or restoring of a version leaves a *confirmation*: a file beside the record, whose name says it all.
//!
//! A record can be overwritten by a `gc` that read it long ago, and a confirmation cannot. So a record lists those that
//! its writer knew of, and any other overrules it.

use std::collections::BTreeSet;

use chainload_model::ModelRef;
use serde::{Deserialize, Serialize};

use crate::{Store, StoreError, VersionRecord, layout::record_path, retry::retrying, sweep::unix_seconds};

const PUBLISHED: &str = "published";
const RESTORED: &str = "restored";

/// `KIND-SECONDS-RANDOM`, which follows the record's name and a dot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Confirmation(String);

impl Confirmation {
    pub(crate) fn of_restoring() -> Self {
        Self::new(RESTORED, unix_seconds())
    }

    fn new(kind: &str, unix_seconds: u64) -> Self {
        Self(format!("{kind}-{unix_seconds}-{:08x}", u32::from_le_bytes(crate::random())))
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let [PUBLISHED | RESTORED, seconds, random] = Vec::from_iter(text.split('-'))[..] else {
            return None;
        };
        (seconds.parse::<u64>().is_ok() && u32::from_str_radix(random, 16).is_ok()).then(|| Self(text.into()))
    }

    pub(crate) fn unix_seconds(&self) -> u64 {
        self.0.split('-').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0)
    }

    /// Whether it undoes this retirement.
    pub(crate) fn overrules(&self, retired: &VersionRecord) -> bool {
        retired.clone().in_view_of(&[self.clone()].into()).retired_unix_seconds.is_none()
    }

    fn is_of_publishing(&self) -> bool {
        self.0.starts_with(PUBLISHED)
    }

    pub(crate) fn path(&self, model: &ModelRef) -> String {
        format!("{}.{}", record_path(model), self.0)
    }
}

impl VersionRecord {
    /// What it would say had its writer known of all these.
    pub(crate) fn in_view_of(mut self, all: &BTreeSet<Confirmation>) -> Self {
        // An earlier build lists none, so there the dates must tell.
        let written = self.published_unix_seconds.max(self.retired_unix_seconds.unwrap_or(0));
        let known = self.confirmations.replace(all.clone());
        for new in all.iter().filter(|it| known.as_ref().is_none_or(|known| !known.contains(it))) {
            if new.is_of_publishing() {
                self.add_publishing(new.unix_seconds());
            }
            if known.is_some() || new.unix_seconds() > written {
                self.retired_unix_seconds = None;
            }
        }
        self
    }
}

impl Store {
    /// Our clock may be slow, so it is dated no earlier than any other of that name.
    pub(crate) async fn date_publishing(&self, model: &ModelRef) -> Result<Confirmation, StoreError> {
        let record = record_path(model);
        let (folder, own) = record.rsplit_once('/').expect("it is in our folder");
        let names = retrying(|| self.names_in(folder)).await?;
        let namesakes = names.iter().filter(|it| it.split('@').next() == own.split('@').next());
        let others = namesakes.filter_map(|it| Confirmation::parse(it.rsplit('.').next()?));
        let latest = others.filter(Confirmation::is_of_publishing).map(|it| it.unix_seconds()).max();
        let now = unix_seconds();
        Ok(Confirmation::new(PUBLISHED, latest.filter(|&it| it > now).map_or(now, |it| it.saturating_add(1))))
    }

    /// Gives those that were there before it.
    pub(crate) async fn confirm(
        &self,
        model: &ModelRef,
        own: &Confirmation,
    ) -> Result<BTreeSet<Confirmation>, StoreError> {
        let endings = retrying(|| self.beside_record(model)).await?;
        let (path, record) = (own.path(model), record_path(model));
        retrying(|| self.write_once(&path, "{}".into(), &record)).await?;
        self.sync(&path).await?;
        Ok(endings.iter().filter_map(|it| Confirmation::parse(it)).collect())
    }

    /// Due once the record is written. Whoever has missed one of the `earlier` has missed `own` too, so of those only
    /// the dates of publishing still matter. A publisher need not be allowed to delete.
    pub(crate) async fn thin_out(
        &self,
        model: &ModelRef,
        earlier: &BTreeSet<Confirmation>,
        own: &Confirmation,
    ) {
        let (published, restored): (Vec<_>, Vec<_>) = earlier.iter().partition(|it| it.is_of_publishing());
        let replaced = published.into_iter().skip(1).filter(|_| own.is_of_publishing()).chain(restored);
        for old in replaced {
            if self.delete_once(&old.path(model)).await.is_err() {
                break;
            }
        }
    }
}
