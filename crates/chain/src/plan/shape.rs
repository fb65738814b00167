//! An experiment: other ways to join domains than a ring, chosen by `CHAINLOAD_SHAPE`.
//!
//! Storage is read in many domains, so a tree's edges work both ways: a domain pulls from its
//! parent and from its children, and each chunk spreads outward from wherever it entered.

use std::{env, sync::LazyLock};

use super::{
    ring::{Ring, Upstreams},
    roster::Health,
};
use crate::{Addr, lanes::Lane};

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Ring,
    /// One binary tree. Inner domains send two copies, and leaves next to nothing.
    Tree,
    /// One tree for even chunks and one for odd, in which each domain is once a leaf.
    TwoTrees,
    /// A single lane, so that every chunk passes through every node.
    OneRing,
}

pub static SHAPE: LazyLock<Shape> = LazyLock::new(|| match env::var("CHAINLOAD_SHAPE").as_deref() {
    Ok("tree") => Shape::Tree,
    Ok("two-trees") => Shape::TwoTrees,
    Ok("one-ring") => Shape::OneRing,
    _ => Shape::Ring,
});

/// Turns a domain's upstreams in the ring into those of the chosen shape, and returns the lane
/// that each primary supplies.
pub fn reshape(ring: &Ring, domain: Addr, upstreams: &mut Upstreams) -> Vec<Lane> {
    let trees: &[Lane] = match *SHAPE {
        Shape::Tree => &[Lane::ALL],
        Shape::TwoTrees => &Lane::HALVES,
        Shape::Ring | Shape::OneRing => &[],
    };
    let places: Vec<_> =
        ring.places.iter().filter(|entry| entry.health != Health::Outcast).map(|entry| entry.addr).collect();
    let Some(place) = places.iter().position(|&addr| addr == domain).filter(|_| !trees.is_empty()) else {
        return vec![Lane::ALL; upstreams.primaries.len()];
    };
    let count = places.len();
    upstreams.primaries.retain(|addr| !places.contains(addr));
    let mut lanes = vec![Lane::ALL; upstreams.primaries.len()];
    let mut standbys = Vec::new();
    for (shift, &lane) in trees.iter().enumerate() {
        let addr = |number: usize| places[(number - 1 + count - shift) % count];
        let neighbours = |of: usize| {
            parent(of, count).into_iter().chain((1..=count).filter(move |&n| parent(n, count) == Some(of)))
        };
        let me = (place + shift) % count + 1;
        for neighbour in neighbours(me) {
            upstreams.primaries.push(addr(neighbour));
            lanes.push(lane);
            standbys.extend(neighbours(neighbour).find(|&beyond| beyond != me).map(addr));
        }
    }
    standbys.retain(|addr| !upstreams.primaries.contains(addr));
    upstreams.standbys = standbys;
    lanes
}

/// Places are numbered in order from 1, so odd ones are leaves and an arrival moves few edges.
fn parent(mut number: usize, count: usize) -> Option<usize> {
    while number != 1 << count.ilog2() {
        let height = 1 << number.trailing_zeros();
        number = (number - height) | (height << 1);
        if number <= count {
            return Some(number);
        }
    }
    None
}
