//! On the wire, what a message says of parts, disks, overload, failed calls and a change of planner goes ahead of it in an annex.
//! Most loads send none, and so pay nothing.

use std::{
    collections::BTreeMap,
    fmt,
    mem::{replace, swap},
};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::{Command, Exit, FollowerState, Message, OneWay, Way, bounds};
use crate::{Addr, Part};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Annex {
    part: Part,
    #[serde(with = "bounds::few")]
    classes: Vec<Part>,
    to_read: Part,
    /// A permit's turn, or a reporter's cap on sending.
    number: u64,
    lost_planner: Option<Addr>,
    fed_by: Option<Addr>,
    one_way: Option<OneWay>,
    unanswered: Option<Addr>,
    was_fed: bool,
    is_on_disk: bool,
    /// That a reporter is short of CPU, or that what a permit reads has far to go.
    is_pressed: bool,
    #[serde(with = "bounds::addrs")]
    exits: Vec<Exit>,
    #[serde(with = "bounds::addrs")]
    ways: Vec<Way>,
}

impl Annex {
    fn is_needed(message: &Message) -> bool {
        let by_state = |it: &FollowerState| {
            it.is_on_disk
                || it.was_fed
                || it.one_way.is_some()
                || it.lost_planner.or(it.fed_by).or(it.unanswered).is_some()
        };
        message.parts().next().is_some()
            || match message {
                Message::Join { state, .. } => by_state(state),
                Message::Report(it) => {
                    it.state.as_ref().is_some_and(by_state)
                        || it.stats.is_some_and(|it| it.is_short_of_cpu || it.send_cap.is_some())
                }
                Message::Offer(offer) => offer.allowance.is_on_disk,
                Message::Command(Command::Route(route)) => {
                    route.permit.turn > 0 || route.permit.has_far_to_go
                }
                Message::Command(Command::Plan(plan)) => plan.permit.has_far_to_go,
                _ => false,
            }
    }

    /// Takes these fields out of a message, or puts them back.
    fn swap(&mut self, message: &mut Message) {
        let mut follower = None;
        match message {
            Message::Join { state, .. } => follower = Some(&mut **state),
            Message::Report(report) => {
                swap(&mut report.ask_of, &mut self.to_read);
                if let Some(stats) = &mut report.stats {
                    swap(&mut stats.is_short_of_cpu, &mut self.is_pressed);
                    stats.send_cap =
                        Some(replace(&mut self.number, stats.send_cap.unwrap_or(0))).filter(|&it| it > 0);
                }
                follower = report.state.as_mut();
            }
            Message::Offer(offer) => swap(&mut offer.allowance.is_on_disk, &mut self.is_on_disk),
            Message::Exits(exits) => swap(exits, &mut self.exits),
            Message::Command(Command::Plan(plan)) => {
                swap(&mut plan.imports, &mut self.exits);
                swap(&mut plan.permit.has_far_to_go, &mut self.is_pressed);
            }
            Message::Command(Command::Route(route)) => {
                swap(&mut route.ways, &mut self.ways);
                swap(&mut route.unread, &mut self.to_read);
                route.permit.turn = replace(&mut self.number, route.permit.turn.into()) as u16;
                swap(&mut route.permit.has_far_to_go, &mut self.is_pressed);
            }
            _ => {}
        }
        if let Some(state) = follower {
            swap(&mut state.part, &mut self.part);
            swap(&mut state.classes, &mut self.classes);
            swap(&mut state.lost_planner, &mut self.lost_planner);
            swap(&mut state.fed_by, &mut self.fed_by);
            swap(&mut state.one_way, &mut self.one_way);
            swap(&mut state.unanswered, &mut self.unanswered);
            swap(&mut state.was_fed, &mut self.was_fed);
            swap(&mut state.is_on_disk, &mut self.is_on_disk);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Bare(#[serde(with = "Message")] Message);

impl Serialize for Message {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if !Annex::is_needed(self) {
            return Self::serialize(self, to);
        }
        let (mut annex, mut rest) = (Box::<Annex>::default(), self.clone());
        annex.swap(&mut rest);
        (Bare(Self::Annex(annex)), Bare(rest)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Message {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, OneOrTwo)
    }
}

struct OneOrTwo;

impl<'de> Visitor<'de> for OneOrTwo {
    type Value = Message;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a message, perhaps after an annex")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Message, A::Error> {
        let mut next = || items.next_element::<Bare>()?.ok_or_else(|| A::Error::invalid_length(0, &self));
        match next()?.0 {
            Message::Annex(mut annex) => {
                let Bare(mut message) = next()?;
                annex.swap(&mut message);
                Ok(message)
            }
            message => Ok(message),
        }
    }
}

/// For `#[serde(with)]`, on exits for the whole version.
pub mod whole_exits {
    use super::*;

    pub fn serialize<S: Serializer>(exits: &[Exit], to: S) -> Result<S::Ok, S::Error> {
        bounds::addrs::serialize(&Vec::from_iter(exits.iter().map(|exit| (exit.addr, exit.lane))), to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Exit>, D::Error> {
        let exits: Vec<_> = bounds::addrs::deserialize(from)?;
        Ok(exits.into_iter().map(|(addr, lane)| Exit { addr, lane, part: Part::WHOLE }).collect())
    }
}

/// The same for ways. Their order gives their ranks.
pub mod whole_ways {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Lists {
        #[serde(with = "bounds::addrs")]
        primaries: Vec<Addr>,
        #[serde(with = "bounds::few")]
        standbys: Vec<Addr>,
        #[serde(with = "bounds::addrs")]
        crossings: BTreeMap<Addr, u8>,
    }

    pub fn serialize<S: Serializer>(ways: &[Way], to: S) -> Result<S::Ok, S::Error> {
        let list =
            |is_primary| ways.iter().filter(|it| (it.rank == 0) == is_primary).map(|it| it.domain).collect();
        let crossings = ways.iter().map(|way| (way.domain, way.crossings)).collect();
        Lists { primaries: list(true), standbys: list(false), crossings }.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Way>, D::Error> {
        let Lists { primaries, standbys, crossings } = Lists::deserialize(from)?;
        let ranked = primaries.into_iter().map(|domain| (0, domain)).chain((1..).zip(standbys));
        let sites = |domain| crossings.get(&domain).copied().unwrap_or(0);
        Ok(ranked
            .map(|(rank, domain)| Way { domain, part: Part::WHOLE, rank, crossings: sites(domain) })
            .collect())
    }
}
