//! Connections that nobody has vouched for yet, of which only so many are kept.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
};

use tokio::{task::AbortHandle, time::Instant};

/// The tasks that serve them. When it is full, the address that has the most of them loses its
/// oldest. So a flood displaces itself, and nobody waits for a silent client to time out.
pub struct Crowd {
    capacity: usize,
    /// Oldest first. Some may have finished.
    members: VecDeque<(IpAddr, Instant, AbortHandle)>,
}

impl Crowd {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, members: VecDeque::new() }
    }

    /// Returns the address that lost a connection to make room.
    pub fn add(&mut self, from: IpAddr, task: AbortHandle) -> Option<IpAddr> {
        let displaced = self.victim().and_then(|index| self.members.remove(index));
        self.members.push_back((from, Instant::now(), task));
        displaced.map(|(from, _, task)| {
            task.abort();
            from
        })
    }

    /// If it is full, when the connection that would go next was added.
    pub fn next_displaced(&mut self) -> Option<Instant> {
        self.victim().map(|index| self.members[index].1)
    }

    fn victim(&mut self) -> Option<usize> {
        if self.members.len() >= self.capacity {
            self.members.retain(|(.., task)| !task.is_finished());
        }
        if self.members.len() < self.capacity {
            return None;
        }
        let mut counts = HashMap::<IpAddr, usize>::new();
        for (from, ..) in &self.members {
            *counts.entry(*from).or_default() += 1;
        }
        let most = counts.values().max();
        self.members.iter().position(|(from, ..)| counts.get(from) == most)
    }
}
