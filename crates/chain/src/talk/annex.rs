//! On the wire, all that a message says of parts goes ahead of it in an annex. Whole loads send none, and so pay nothing.

use std::{collections::BTreeMap, fmt, mem::swap};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::{Command, Exit, Message, Way, bounds};
use crate::{Addr, Part};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Annex {
    part: Part,
    #[serde(with = "bounds::few")]
    classes: Vec<Part>,
    to_read: Part,
    turn: u16,
    #[serde(with = "bounds::addrs")]
    exits: Vec<Exit>,
    #[serde(with = "bounds::addrs")]
    ways: Vec<Way>,
}

impl Annex {
    /// Takes these fields out of a message, or puts them back.
    fn swap(&mut self, message: &mut Message) {
        let mut follower = None;
        match message {
            Message::Join { state, .. } => follower = Some(&mut **state),
            Message::Report(report) => {
                swap(&mut report.ask_of, &mut self.to_read);
                follower = report.state.as_mut();
            }
            Message::Exits(exits) => swap(exits, &mut self.exits),
            Message::Command(Command::Plan(plan)) => swap(&mut plan.imports, &mut self.exits),
            Message::Command(Command::Route(route)) => {
                swap(&mut route.ways, &mut self.ways);
                swap(&mut route.unread, &mut self.to_read);
                swap(&mut route.permit.turn, &mut self.turn);
            }
            _ => {}
        }
        if let Some(state) = follower {
            swap(&mut state.part, &mut self.part);
            swap(&mut state.classes, &mut self.classes);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Bare(#[serde(with = "Message")] Message);

impl Serialize for Message {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let has_turn = matches!(self, Self::Command(Command::Route(route)) if route.permit.turn > 0);
        if !has_turn && self.parts().next().is_none() {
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
