//! Rollouts that last until the next `apply`, and that follow their tags.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use chainload_client::{
    AnyRef, ModelRef, Refusal, RefusalKind,
    status::{Declaration, Rollout},
};
use chainload_registry::{Edit, View, Wishes};
use futures::{StreamExt, stream};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tracing::{info, warn};

use super::Rollouts;
use crate::wanted::{
    self, Wanted,
    tags::{Resolved, Sighting, move_tag},
};

/// Leaves 3 s of the 10 for the store and the registry.
const BETWEEN_LOOKS: Duration = Duration::from_secs(7);
/// The longest-standing agents of each domain read the tags, and so does about one other, drawn afresh each time.
const SENIOR_READERS: usize = 2;
/// In a fleet of this many domains, that holds only for so many of each site's oldest. One in so many of the rest has a reader.
const MANY_DOMAINS: usize = 20;
const SENIOR_DOMAINS: usize = 8;
const DOMAINS_FOR_A_READER: usize = 4;
const TAGS_AT_ONCE: usize = 32;
/// Moves share a write of the record, but do not wait for a tag that hangs.
const BEFORE_A_WRITE: Duration = Duration::from_secs(1);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);
/// Each is a request, at every look of a node that has another store.
const MOST_MOVES_BACK: u64 = 100;
const IS_ELSEWHERE: &str = "the fleet follows a later move of it, or one in another store";

impl Rollouts {
    /// Changes nothing unless storage confirms every version.
    pub async fn apply(&self, models: Vec<Declaration>) -> Result<Vec<Rollout>, Refusal> {
        let no_registry = |error| {
            Refusal::new(crate::kind_of(&error), format_args!("apply needs the registry, but {error}"))
        };
        let (mut rollouts, mut tags) = (Vec::new(), BTreeMap::<_, Sighting>::new());
        let wishes = self.registry.read_wishes().await.map_err(no_registry)?;
        let earlier = Wanted::of(&wishes).rollouts.into_iter().filter(|it| it.declared.is_some());
        let earlier = BTreeSet::from_iter(earlier.map(|it| it.model));
        for Declaration { name, mut model, only, tier, targets, pin } in models {
            if is_movable(&name) {
                let seen = self.look_at(&name, &wishes).await;
                let seen = seen.map_err(|it| crate::refusal(&self.me, RefusalKind::Failed, &model, it))?;
                model = tags.entry(name.clone()).or_insert(seen).now.model.clone();
            }
            let (wish, manifest, _) = self.check_wish(model, only, tier, targets).await?;
            let trouble = self.check_published(&wish.model).await?;
            // Where it would displace nothing, it is left to each target to try.
            if trouble.is_some() || !earlier.is_empty() && !earlier.contains(&wish.model) {
                let checked = self.check_files(&wish.model, &manifest, &trouble).await;
                checked.map_err(|(kind, why)| crate::refusal(&self.me, kind, &wish.model, why))?;
            }
            rollouts.push(Rollout { declared: Some(name), pin, ..wish });
        }
        let declared = wanted::edit(&self.registry, |edit| wanted::declare(edit, &rollouts, &tags)).await;
        let declared = declared.map_err(no_registry)?.map_err(|tag| {
            Refusal::new(RefusalKind::Failed, format_args!("{tag} on {}: {IS_ELSEWHERE}; use another node, or if the store has been restored or replaced, first apply a file without it", self.me.node))
        })?;
        self.agreed.lock().extend(tags.into_iter().map(|(name, seen)| (name, seen.into_agreement())));
        Ok(declared)
    }

    /// Nodes stage what the record says, not what their own stores do, so all stage one version. Never returns.
    pub(super) async fn follow_tags(&self) {
        let mut looks = interval(BETWEEN_LOOKS);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            looks.tick().await;
            let is_reader =
                self.registry.view().borrow().as_ref().is_none_or(|it| is_a_reader(self.me.addr, it));
            let wishes = self.registry.watch_wishes().borrow().clone().unwrap_or_default();
            let names = Wanted::of(&wishes).rollouts.into_iter().filter_map(|it| it.declared);
            let mut tags = BTreeSet::from_iter(names.filter(|it| is_movable(it)));
            self.agreed.lock().retain(|name, _| tags.contains(name));
            if !is_reader {
                tags.clear();
            }
            let mut troubles = self.follow_each(tags, &wishes).await;
            troubles.iter().for_each(
                |(tag, error)| warn!(%tag, %error, "cannot follow a declared tag; other nodes may"),
            );
            *self.tag_trouble.lock() = troubles
                .pop_first()
                .map(|(tag, error)| format!("cannot follow the declared tag {tag}: {error}"));
        }
    }

    /// The `wishes` were read first, so that a move in between does not make the store seem behind. Returns the troubles.
    async fn follow_each(&self, tags: BTreeSet<String>, wishes: &Wishes) -> BTreeMap<String, String> {
        let tags = tags.into_iter().filter_map(|tag| Some((Resolved::of(&tag, wishes)?, tag)));
        let look = async |(fleets, tag): (Resolved, String)| (self.look_at(&tag, wishes).await, fleets, tag);
        let mut looks = stream::iter(Vec::from_iter(tags)).map(look).buffer_unordered(TAGS_AT_ONCE).fuse();
        let mut troubles = BTreeMap::new();
        while !looks.is_done() {
            let mut moved = Vec::new();
            for (seen, fleets, tag) in
                looks.by_ref().take_until(sleep(BEFORE_A_WRITE)).collect::<Vec<_>>().await
            {
                match seen {
                    Err(error) => _ = troubles.insert(tag, error.to_string()),
                    Ok(seen) if !seen.may_follow(&fleets) => {
                        let model = seen.now.model.short();
                        let advice = "if the store was restored, `chainload apply` again";
                        troubles.insert(tag, format!("it is {model} here, but {IS_ELSEWHERE}; {advice}"));
                    }
                    Ok(seen) if seen.is_news(&fleets) => moved.push((tag, seen)),
                    Ok(seen) => _ = self.agreed.lock().insert(tag, seen.into_agreement()),
                }
            }
            if moved.is_empty() {
                continue;
            }
            let move_all = |edit: &mut Edit| moved.iter().for_each(|(tag, seen)| move_tag(edit, tag, seen));
            let outcome = wanted::edit(&self.registry, move_all).await;
            for (tag, seen) in moved {
                if let Err(error) = &outcome {
                    troubles.insert(tag, error.to_string());
                } else {
                    info!(%tag, model = %seen.now.model.short(), "a declared tag has moved");
                    self.agreed.lock().insert(tag, seen.into_agreement());
                }
            }
        }
        troubles
    }

    async fn look_at(&self, name: &str, wishes: &Wishes) -> anyhow::Result<Sighting> {
        let before = self.agreed.lock().get(name).cloned();
        let look = async {
            let (in_store, model) = self.store.last_move(name).await?;
            let mut seen = Sighting { now: Resolved { model, in_store }, before, has_had: None };
            if let Some(fleets) = Resolved::of(name, wishes).filter(|it| !seen.may_follow(it)) {
                let moves_since = in_store.saturating_sub(fleets.in_store).min(MOST_MOVES_BACK) as usize;
                let has_had = self.store.locate(&fleets.model).await.is_ok()
                    || moves_since > 0 && self.has_named(name, &fleets.model, moves_since).await?;
                seen.has_had = has_had.then_some(fleets.model);
            }
            Ok(seen)
        };
        timeout(LOOKUP_TIMEOUT, look).await.map_err(|_| anyhow::anyhow!("the store does not answer"))?
    }

    /// A hub's name has no history.
    async fn has_named(&self, name: &str, model: &ModelRef, moves_since: usize) -> anyhow::Result<bool> {
        let Ok(tag) = name.parse() else { return Ok(false) };
        Ok(self.store.history(&tag, moves_since + 1).await?.iter().any(|it| it.model.as_ref() == Some(model)))
    }
}

fn is_a_reader(me: SocketAddr, view: &View) -> bool {
    let Some(place) = view.members.iter().position(|it| it.addr == me) else { return true };
    let (me, site) = (&view.members[place], view.members[place].site());
    let before = view.seats.iter().take_while(|it| it.domain != me.domain).filter(|it| it.site() == site);
    if view.seats.len() >= MANY_DOMAINS && before.take(SENIOR_DOMAINS).count() == SENIOR_DOMAINS {
        return fastrand::usize(..view.members.len() * DOMAINS_FOR_A_READER) == 0;
    }
    place < SENIOR_READERS || fastrand::usize(..view.members.len()) == 0
}

fn is_movable(name: &str) -> bool {
    matches!(name.parse(), Ok(AnyRef::Movable(_)))
}

#[cfg(test)]
mod tests {
    use chainload_registry::Peer;

    use super::*;

    /// In each of 1,000 rounds, among the 16 members of a rack, beside so many racks of the site `a`.
    fn readers(site: &str, rack: u8, racks: u8) -> Vec<usize> {
        let peer = |site, rack, node| Peer {
            node: String::new(),
            domain: format!("{site}/{rack}"),
            addr: ([10, 0, rack, node], 1).into(),
        };
        let members = Vec::from_iter((0..16).map(|node| peer(site, rack, node)));
        let view = View::new(members, (0..racks).map(|rack| peer("a", rack, 0)).collect());
        (0..1000).map(|_| view.members.iter().filter(|it| is_a_reader(it.addr, &view)).count()).collect()
    }

    #[test]
    fn the_longest_standing_agents_always_read_the_tags() {
        for rounds in [readers("a", 7, 20), readers("a", 18, 19), readers("b", 20, 20)] {
            assert!(rounds.iter().all(|&it| it >= 2) && (2500..3300).contains(&rounds.iter().sum::<usize>()));
        }
    }

    #[test]
    fn some_later_domain_reads_the_tags_in_every_round() {
        let domains = Vec::from_iter((8..20).map(|rack| readers("a", rack, 20)));
        let unread = (0..1000).filter(|&round| domains.iter().all(|it| it[round] == 0)).count();
        chainload_abilities::known_bug("F503", "none reads", || assert_eq!(unread, 0, "none reads"));
    }

    #[test]
    fn a_large_fleets_later_domains_seldom_do() {
        assert!((120..400).contains(&readers("a", 8, 20).iter().sum::<usize>()));
    }
}
