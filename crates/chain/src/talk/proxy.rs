//! A domain that cannot reach the fleet's planner joins the next candidate. If that one does reach the planner, it passes
//! the conversation on instead of planning, so the fleet keeps one plan and reads one copy.
//!
//! Heartbeats and pings are passed on too, so each end judges the other as on any line. The planner may refuse by
//! hanging up, and the candidate then plans after all. If the next candidate is that domain itself, those whom it summons offer their help.

use std::collections::BTreeMap;

use super::{Command, ConnId, Lines, Message, Role};
use crate::{Addr, Level, timing::FAR};

/// A rift leaves out a few domains. If many more come, their planner is failing, and we are about to find that out too.
const MAX_CONVERSATIONS: usize = 64;

#[derive(Default)]
pub struct Proxy {
    planner: Option<Addr>,
    /// Each follower's line, and ours to the planner for it.
    lines: BTreeMap<ConnId, ConnId>,
    refused_by: Option<Addr>,
}

impl Proxy {
    /// A candidate may be on the far side of the rift too. Any more might be going in a circle.
    pub const MAX_IN_A_ROW: u8 = 2;

    /// Returns our own planner, if it is fit to be given others' conversations.
    pub fn target(&self, own: Option<(Addr, ConnId)>, lines: &Lines) -> Option<Addr> {
        let (planner, conn) = own.filter(|&(it, _)| it != lines.me && Some(it) != self.refused_by)?;
        let is_prompt =
            lines.overdue(conn).is_zero() && lines.delay(conn).max(lines.round_trip_of(conn)) < FAR;
        (is_prompt && self.lines.len() < MAX_CONVERSATIONS).then_some(planner)
    }

    pub fn begin(&mut self, follower: ConnId, planner: Addr, lines: &mut Lines) {
        self.follow(Some(planner), lines);
        lines.set_role(follower, Role::Proxy);
        let first = Message::Proxied(lines.proxies(follower) + 1);
        self.lines.insert(follower, lines.open(Role::Proxy, planner, first));
    }

    /// Once we have left a planner, so must those whom we have brought to it.
    pub fn follow(&mut self, planner: Option<Addr>, lines: &mut Lines) {
        if std::mem::replace(&mut self.planner, planner) != planner {
            let all = std::mem::take(&mut self.lines).into_iter().flat_map(<[_; 2]>::from);
            all.for_each(|conn| lines.close(conn));
        }
    }

    /// `None` is the end of the line.
    pub fn handle_message(&mut self, conn: ConnId, message: Option<Message>, lines: &mut Lines) {
        let Some((&down, &up)) = self.lines.iter().find(|&(&down, &up)| conn == down || conn == up) else {
            return;
        };
        match message {
            // The follower's election would take these for ours.
            Some(Message::Present(_) | Message::Summon { .. } | Message::Alone(_)) => return,
            Some(Message::Leave) if conn == down => {
                lines.set_role(down, Role::Candidate(Level::Fleet));
                lines.send(down, Message::Leave);
            }
            Some(last @ Message::Command(Command::Dismiss)) if conn == up => {
                lines.send(down, last);
                lines.close(down);
            }
            Some(message) => return lines.send(if conn == up { down } else { up }, message),
            None => {
                self.refused_by = self.planner.filter(|_| conn == up).or(self.refused_by);
                lines.close(down);
            }
        }
        lines.close(up);
        self.lines.remove(&down);
    }
}
