//! Limits on the lists in messages. A few bytes name an address, and each may cost its hearer a connection.
//!
//! A longer list is refused where it is decoded. It is cut short where it is encoded, so that no honest node is ever
//! refused: these lists are advice, and a load that is sent to too few places still ends.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serializer,
    de::{Error, SeqAccess, Visitor},
};

/// A plan names about ten, unless a version lies in pieces on many nodes.
pub const MAX_ADDRS: usize = 1024;
/// A domain usually offers 16 lenders, and a node hurries its upstream with 13 sets at most.
pub const MAX_FEW: usize = 64;
/// More versions than this are listed in several messages.
pub const MAX_KEYS: usize = 1024;
/// Of chunks of one length, which is two for each file. They take far less than the manifest.
const MAX_RUNS: usize = 2 * chainload_model::Manifest::MAX_FILES;

macro_rules! at_most {
    ($name:ident, $most:expr) => {
        /// For `#[serde(with)]`.
        pub mod $name {
            use super::*;

            pub fn serialize<'a, L, S: Serializer>(list: &'a L, to: S) -> Result<S::Ok, S::Error>
            where
                &'a L: IntoIterator<Item: serde::Serialize>,
            {
                to.collect_seq(list.into_iter().take($most))
            }

            pub fn deserialize<'de, L, D: Deserializer<'de>>(from: D) -> Result<L, D::Error>
            where
                L: IntoIterator<Item: Deserialize<'de>> + FromIterator<L::Item>,
            {
                from.deserialize_seq(AtMost::<L::Item>($most, PhantomData)).map(L::from_iter)
            }
        }
    };
}

at_most!(addrs, MAX_ADDRS);
at_most!(few, MAX_FEW);
at_most!(keys, MAX_KEYS);
at_most!(runs, MAX_RUNS);

/// The sites that a domain lies in. A planner keeps their names, and recurses once for each.
pub mod site {
    use super::*;

    const MAX_NAME_BYTES: usize = 256;

    pub fn serialize<S: Serializer>(names: &[String], to: S) -> Result<S::Ok, S::Error> {
        let names: Vec<_> =
            names.iter().map(|name| &name[..name.floor_char_boundary(MAX_NAME_BYTES)]).collect();
        few::serialize(&names, to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
        let names: Vec<String> = few::deserialize(from)?;
        let is_short = names.iter().all(|name| name.len() <= MAX_NAME_BYTES);
        if is_short { Ok(names) } else { Err(D::Error::custom("a site's name is too long")) }
    }
}

struct AtMost<T>(usize, PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for AtMost<T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a list of at most {}", self.0)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
        let mut list = Vec::new();
        while let Some(item) = items.next_element()? {
            if list.len() == self.0 {
                return Err(A::Error::invalid_length(self.0 + 1, &self));
            }
            list.push(item);
        }
        Ok(list)
    }
}
