//! Each connection is one conversation, named by its first message. State lasts as long as the
//! connection, so a node that returns on an old address cannot be mistaken for its former self.
//! Fields that serde skips travel in an [`Annex`].

use std::sync::Arc;

use chainload_model::{ChunkId, ChunkSet};
use serde::{Deserialize, Serialize};

use super::{
    Listing, Sizes,
    annex::{Annex, whole_exits, whole_ways},
    bounds,
};
use crate::{
    Addr, Level, Part, PeakRates, Proof, Source, Want, health::Crawl, lanes::Lane, transfer::Allowance,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Whether a node is fit to plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Ready,
    /// It would hear its followers late and misjudge them, so anyone who is ready comes first.
    Aside,
    /// The same, and its link is known to have fallen.
    Fallen,
    /// It is late for all the planning that it does for the fleet. Any other would be too, so it stands aside only in its domain.
    Busy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Message {
    /// "You will hear from me at least this often."
    Heartbeat {
        every_ms: u16,
    },

    /// Answered at once.
    Ping,
    Pong,

    /// To a candidate for planner.
    Knock(Level),
    /// From a planner, to one who has not joined. A candidate that has paused also sends it on the lines that it has,
    /// to name its deputy: the planner of its domain, whom other domains would not find.
    Summon {
        level: Level,
        planner: Addr,
        /// It follows itself, and comes first in its own directory.
        is_senior: bool,
    },
    /// A link that has fallen is slow to carry it.
    Ballast(super::Ballast),
    /// Answers any of those. A candidate also says it after a summons, and whenever its standing changes.
    Present(Standing),

    /// From a follower, with all that a new planner needs to know of it.
    Join {
        level: Level,
        follower: Addr,
        state: Box<FollowerState>,
        have: ChunkSet,
        permit: ChunkSet,
        /// See [`Report::spent`].
        spent: ChunkSet,
    },
    Report(Box<Report>),
    /// Answers [`Command::TellSizes`].
    Sizes(Sizes),
    /// From a follower that has found another planner. The line stays open, and once this is echoed it may join again.
    Leave,
    Command(Command),

    /// From a domain planner, to the planner of a domain that feeds it.
    WatchExits,
    Exits(#[serde(with = "whole_exits")] Vec<Exit>),

    /// From downstream. Sent again, it changes the feed.
    Subscribe {
        by: Addr,
        feed: Feed,
        have: ChunkSet,
    },
    /// From downstream, to an upstream that is behind: what those ahead of it lack, most urgent first.
    Hurry(#[serde(with = "bounds::few")] Vec<Lack>),
    Offer(Offer),
    /// Ahead of an offer to a mate: our own domain has read these, so all others wait for them to reach its exits.
    Outbound(ChunkSet),
    /// From downstream in another domain, every second for as long as it lasts.
    Crawl(Crawl),
    /// Refuses a knock, a summons or a follower, from one who plans only for itself for this reason.
    Alone(Proof),
    /// Ballast follows that suits a link with this peak rate. One that is far slower, or busy, answers ahead of it.
    Test(u64),

    /// Between indexes: which versions have you anything to do with, or has your domain? Sent again, it asks for news.
    Watch(Level),
    /// Answers that, and follows each change.
    Versions(Listing),

    /// To the fleet's planner: what follows is passed on, by so many in a row, for a domain that cannot reach you.
    Proxied(u8),
    /// Answers a summons for the fleet: we follow this planner, and could pass your conversation on to it.
    Reaches(Addr),
    /// Whether most of its domain follows this planner. That goes ahead of its first answer, and follows each change.
    Incumbent(bool),
    /// Answered with so many bytes of ballast.
    WantBallast(u32),
    /// From a member that has waited too long: it would read up to so many of these. Answered by a grant, or not at all.
    Overdue(ChunkSet, u32),
    /// For the fleet planner, under a cap: so many bytes have been asked of storage without a grant.
    Unpaid(u32),

    /// Only on the wire, ahead of another message.
    Annex(Box<Annex>),
}

impl Message {
    /// Every set of chunks in it, and how many chunks it says that the version has.
    pub fn claims(&self) -> (Vec<&ChunkSet>, Option<u32>) {
        let (mut sets, state) = match self {
            Self::Join { state, have, permit, spent, .. } => (vec![have, permit, spent], Some(&**state)),
            Self::Report(it) => (
                vec![&it.gained, &it.lost, &it.returned, &it.spent, &it.unread, &it.late, &it.errands],
                it.state.as_ref(),
            ),
            Self::Hurry(lacks) => (lacks.iter().map(|lack| &lack.chunks).collect(), None),
            Self::Subscribe { have: chunks, .. }
            | Self::Overdue(chunks, _)
            | Self::Offer(Offer { chunks, .. })
            | Self::Outbound(chunks)
            | Self::Command(
                Command::Grant(chunks)
                | Command::Regrant(chunks, _)
                | Command::Withdraw(chunks)
                | Command::Covered { chunks, .. },
            ) => (vec![chunks], None),
            Self::Command(Command::Lend(granted, refused)) => (vec![granted, refused], None),
            Self::Command(Command::Census(chunks)) => (vec![&**chunks], None),
            _ => (Vec::new(), None),
        };
        sets.extend(state.into_iter().flat_map(|it| [&it.restoring, &it.first, &it.trapped, &it.forgone]));
        sets.extend(self.parts());
        (sets, state.and_then(|state| state.chunk_count))
    }

    /// Every part in it, other than the whole.
    pub(super) fn parts(&self) -> impl Iterator<Item = &ChunkSet> {
        let (parts, state) = match self {
            Self::Join { state, .. } => (Vec::new(), Some(&**state)),
            Self::Report(report) => (vec![&report.ask_of], report.state.as_ref()),
            Self::Exits(exits) | Self::Command(Command::Plan(Plan { imports: exits, .. })) => {
                (exits.iter().map(|exit| &exit.part).collect(), None)
            }
            Self::Command(Command::Route(it)) => {
                (it.ways.iter().map(|way| &way.part).chain([&it.unread]).collect(), None)
            }
            _ => (Vec::new(), None),
        };
        let of_state = state.into_iter().flat_map(|it| it.classes.iter().chain([&it.part]));
        parts.into_iter().chain(of_state).filter_map(Part::listed)
    }

    /// How many addresses and sites it lists.
    pub fn listed(&self) -> usize {
        let of = |it: &FollowerState| it.site.len() + it.lenders.len() + it.deposed.len() + it.accused.len();
        match self {
            Self::Join { state, .. } => of(state),
            Self::Report(report) => report.state.as_ref().map_or(0, of),
            Self::Exits(exits) => exits.len(),
            Self::Command(Command::Plan(it)) => {
                it.feeds.len() + it.imports.len() + it.fallen.len() + it.permit.lenders.len()
            }
            Self::Command(Command::Route(it)) => it.ways.len() + it.permit.lenders.len(),
            _ => 0,
        }
    }
}

/// From upstream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub chunks: ChunkSet,
    /// Chunks that it has yet to load. `None` if it is not loading.
    pub left: Option<u32>,
    pub allowance: Allowance,
}

/// Chunks that a node with `left` to go is waiting for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lack {
    pub left: u32,
    pub chunks: ChunkSet,
}

/// The slowly changing facts about a follower.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FollowerState {
    pub want: Want,
    /// What it is loading, or last was.
    #[serde(skip)]
    pub part: Part,
    /// The different parts of a domain's able members, other than the whole.
    #[serde(skip)]
    pub classes: Vec<Part>,
    /// It has joined only because a planner of its own domain asked, and does not know of anyone who needs it.
    pub is_bystander: bool,
    /// The sites that a domain lies in, outermost first. Empty for a member.
    #[serde(with = "bounds::site")]
    pub site: Vec<String>,
    /// When it began to load. `None` for one that only holds.
    pub since: Option<u64>,
    pub chunk_count: Option<u32>,
    /// The mean, once the count is known.
    pub chunk_bytes: u32,
    pub manifest_at: Option<Addr>,
    /// What its own disk is bringing it, which nobody need read from storage.
    pub restoring: ChunkSet,
    /// It has the version only on a disk. A domain has it on some, and none of its members has it all in memory.
    #[serde(skip)]
    pub is_on_disk: bool,
    /// What a reader that starts early needs before the rest, as in [`Inventory::first`](crate::Inventory::first).
    pub first: ChunkSet,
    /// Loading nodes that do not blame their storage, and so can read it.
    pub loaders: u32,
    /// Loading nodes on which no reader waits.
    pub prefetchers: u32,
    /// Those of a domain's loaders that are slower than the rest.
    pub slow: u32,
    /// Idle nodes, which can read storage for others.
    #[serde(with = "bounds::few")]
    pub lenders: Vec<Addr>,
    /// Members that a fleet planner may take for the domain's planner, though they are not.
    #[serde(with = "bounds::addrs")]
    pub deposed: Vec<Addr>,
    /// The planner that a member had until just before it joined.
    #[serde(skip)]
    pub lost_planner: Option<Addr>,
    /// The domain that was feeding this one when it joined. That one may be between planners too.
    #[serde(skip)]
    pub fed_by: Option<Addr>,
    /// Some domain was, though only the last planner knew which.
    #[serde(skip)]
    pub was_fed: bool,
    /// Failed storage reads since the last good one.
    pub storage_failures: u32,
    pub blame: Blame,
    /// Upstreams that stay unreachable or send garbage.
    #[serde(with = "bounds::addrs")]
    pub accused: Vec<Addr>,
    #[serde(skip)]
    pub one_way: Option<super::OneWay>,
    /// A mate that it is to fetch from, and that has yet to answer a call.
    #[serde(skip)]
    pub unanswered: Option<Addr>,
    /// Why it gets nothing from other domains.
    pub cut_off: Option<Proof>,
    /// Why it does not follow a more senior planner, whom the others may.
    pub detour: Option<Proof>,
    /// Chunks that a slow or silent member of a domain may have. They are reported as lost, and yet are not.
    pub trapped: ChunkSet,
    /// Those of them that it may still be reading. They stay granted, and another domain may be granted them too.
    pub forgone: ChunkSet,
    /// The domain has yet to hear from all its members, and so may hold anything.
    pub is_incomplete: bool,
    /// A domain's first roll call is complete.
    pub may_grant: bool,
}

/// Of a follower's nodes that want the version, whether their storage has refused it or served it wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blame {
    pub by_any: bool,
    pub by_all: bool,
    /// One of them is waiting for a lender, or for storage that it does not blame, which is slow and has not failed it.
    pub is_reading: bool,
    /// A chunk that one of them could not read, and that none holds.
    pub chunk: Option<ChunkId>,
}

/// What has changed since a follower last spoke.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub state: Option<FollowerState>,
    pub stats: Option<LinkStats>,
    pub gained: ChunkSet,
    /// Applies after `gained`: a chunk that came and went is in both, which settles its grant.
    pub lost: ChunkSet,
    /// Granted chunks that it will not read.
    pub returned: ChunkSet,
    /// Chunks that a member has read from storage, for itself or for another. A domain names only
    /// those that it is declining for that reason.
    pub spent: ChunkSet,
    /// Chunks that a member has called spent, here or before, and that storage then refused. A read of one is no second read.
    pub unread: ChunkSet,
    /// Granted chunks whose reads have begun, and are late.
    pub late: ChunkSet,
    /// Chunks that an idle member would read for another domain.
    pub errands: ChunkSet,
    /// What a whole chunk from storage has lately taken it. Every report says so, and it is no news by itself.
    pub pace_ms: Option<u32>,
    pub read_rate: Option<ReadRate>,
    /// It has now answered this many more censuses.
    pub answers: u32,
    /// It would like this many chunks to read from storage.
    pub ask: u32,
    /// They must lie in this.
    #[serde(skip)]
    pub ask_of: Part,
}

/// Bytes a second that a follower gets from storage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadRate {
    /// Over its last seconds of reading, and no more than this version's chunks show. Others may lie in quicker places.
    pub rate: u64,
    pub at_most: Option<AtMost>,
    /// It has read for long enough that the rate is no understatement.
    pub is_timed: bool,
    /// It was reading a moment ago.
    pub is_fresh: bool,
}

/// A read has lately run for 2 s, while all its reads, for any node and version, got no more than this.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AtMost {
    pub rate: u64,
    /// For a while they got nothing, as when it is another's turn at a link that they share.
    pub has_paused: bool,
}

/// How a follower's link is doing, for all versions together. Speeds are bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStats {
    /// While it has work.
    pub speed: u64,
    pub receiving: u64,
    /// What a loader has reason to think that it could receive.
    pub potential: u64,
    /// How much time a slow node may cost a loader before it is judged.
    pub patience_ms: u16,
    pub peaks: PeakRates,
    /// It is far below what it has carried.
    pub is_trickling: bool,
    /// See [`Traffic::may_be_sending`](crate::Traffic::may_be_sending).
    pub may_be_sending: bool,
    /// See [`Traffic::has_fallen`](crate::Traffic::has_fallen).
    pub has_fallen: bool,
    /// It trickles while an upstream in its domain has more for it, and distance does not explain that.
    pub is_stalled: bool,
    /// The same for an upstream in another domain. The narrow link may then be one that the whole domain shares.
    pub is_import_stalled: bool,
    /// Its upstreams have more for it than it can take.
    pub has_backlog: bool,
    /// The same, counting those in other domains.
    pub has_any_backlog: bool,
    /// Such an upstream, unless the loader knows that its own link is the limit.
    pub waiting_on: Option<Addr>,
    pub crawl: Option<Crawl>,
    /// Its peers are so far that its speed shows the distance, and not what any link can do.
    pub is_far: bool,
    /// For a domain, most of its members are.
    #[serde(skip)]
    pub is_short_of_cpu: bool,
    /// The most that its operator lets it send. For a domain, the highest of its members'.
    #[serde(skip)]
    pub send_cap: Option<u64>,
}

impl LinkStats {
    /// `None` if any of them has no cap. One that has yet to carry anything has not said.
    pub fn highest_cap<'a>(all: impl Iterator<Item = &'a Self>) -> Option<u64> {
        let mut known = all.filter(|it| it.send_cap.is_some() || it.speed > 0 || it.peaks.link > 0);
        known.try_fold(0, |most, it| Some(most.max(it.send_cap?))).filter(|&most| most > 0)
    }
}

/// From a planner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    ManifestFrom(Source),
    /// Read these from storage. A domain reads only those that it never has, since they may exist elsewhere.
    Grant(ChunkSet),
    /// The same, but no other domain can supply these, so a domain may read them again.
    Regrant(ChunkSet, Proof),
    /// Return up to this many granted chunks whose reads have not begun.
    Revoke(u32),
    /// Return these, unless their reads have begun. Another domain holds them, or may read them too.
    Withdraw(ChunkSet),
    /// These may be lost. Report at once any that you hold.
    /// Every follower gets the same, so they share one copy.
    Census(Arc<ChunkSet>),
    /// Answers [`Report::errands`]: you may read the first of these for another domain, and not the second.
    Lend(ChunkSet, ChunkSet),
    /// Nobody wants this version any more.
    Dismiss,

    Plan(Plan),

    /// Chunks of the member's lane that are in the domain already, and must not be imported.
    Covered {
        chunks: ChunkSet,
        replace: bool,
    },

    Route(Route),

    /// Another node could not read this chunk. Read it yourself, if you lack it.
    Check(ChunkId),
    /// Nobody can supply the version. Fail your load if your own storage has failed it too.
    GiveUp,
    /// Some node is in the middle of a slow read, or the version waits for its turn or the cap. Do not fail your load by the clock.
    Wait,
    /// The loaders cannot read storage, or not fast enough. Summon idle members, so that they can lend.
    Recruit,
    /// The planner needs the lengths of the chunks, to pay for them under a cap.
    TellSizes,
}

/// A member's place in its domain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    #[serde(with = "bounds::addrs")]
    pub feeds: Vec<Feed>,
    /// A feed that is named here is used only for these chunks.
    #[serde(skip)]
    pub imports: Vec<Exit>,
    /// Members whose links have fallen. What is being fetched from them is not waited for.
    #[serde(with = "bounds::addrs")]
    pub fallen: Vec<Addr>,
    /// Members that lend to it, or have, with the most bytes a second that their links have carried. `None` once a load
    /// of their own shares the link.
    #[serde(with = "bounds::few")]
    pub lender_peaks: Vec<(Addr, Option<u64>)>,
    /// Members that read storage far more slowly than another. Their reads are cancelled, and they begin no more.
    #[serde(with = "bounds::few")]
    pub outpaced: Vec<Addr>,
    pub permit: Permit,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feed {
    pub from: Addr,
    pub lane: Lane,
    /// 0 in our own domain, 1 in another, and one more for each site's link on the way.
    pub distance: u8,
    /// 0 for the chain itself. Higher ranks stand by, and are used only as far as lower ones fall short.
    pub rank: u8,
    /// Used in full whatever its rank, because links are too uneven for a ring.
    pub is_meshed: bool,
}

impl Feed {
    pub fn in_ring(from: Addr, rank: u8) -> Self {
        Self { from, lane: Lane::ALL, distance: 0, rank, is_meshed: false }
    }

    pub fn is_primary(self) -> bool {
        self.rank == 0
    }

    /// Used only for what the chain leaves.
    pub fn is_standby(self) -> bool {
        self.rank > 0 && !self.is_meshed
    }
}

/// A domain's place in the fleet. Domains go by their planners' addresses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Route {
    /// In order of rank.
    #[serde(with = "whole_ways")]
    pub ways: Vec<Way>,
    /// So many of the fleet's nodes are slow that every feed is used in full.
    pub is_meshed: bool,
    /// The slices for which storage is still needed. A loader that wants none of them is of no use as a head.
    #[serde(skip)]
    pub unread: Part,
    pub permit: Permit,
}

/// A domain to fetch from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Way {
    pub domain: Addr,
    pub part: Part,
    /// As in [`Feed::rank`].
    pub rank: u8,
    /// How many sites a chunk enters on its way from there.
    pub crossings: u8,
}

impl Route {
    pub fn domains(&self) -> impl Iterator<Item = Addr> {
        self.ways.iter().map(|way| way.domain)
    }

    pub fn primaries(&self) -> impl Iterator<Item = Addr> {
        self.ways.iter().filter(|way| way.rank == 0).map(|way| way.domain)
    }

    #[cfg(test)]
    pub fn through(domain: Addr) -> Self {
        Self { ways: vec![Way { domain, part: Part::WHOLE, rank: 0, crossings: 0 }], ..Self::default() }
    }
}

/// A share of the storage budget.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    /// Loading nodes that may read storage themselves.
    pub heads: u32,
    /// It changes with each turn. Classes of loaders that have waited alike get their heads from this one on.
    #[serde(skip)]
    pub turn: u16,
    #[serde(with = "bounds::addrs")]
    pub lenders: Vec<Addr>,
    /// A chunk's way round the fleet takes a fair part of the load's time. So heads read further ahead, and what they read is
    /// [hurried out](Message::Outbound) of their domains.
    #[serde(skip)]
    pub has_far_to_go: bool,
}

/// Where a lane of some slices leaves a domain, or enters it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exit {
    pub addr: Addr,
    pub lane: Lane,
    pub part: Part,
}

impl Exit {
    /// Those of `chunks` that pass through any of these.
    pub fn select<'a>(exits: impl IntoIterator<Item = &'a Self>, chunks: &ChunkSet) -> ChunkSet {
        let mut all = ChunkSet::default();
        exits.into_iter().for_each(|exit| all.add_all(&exit.lane.select(&exit.part.select(chunks.clone()))));
        all
    }

    pub fn add_to(self, exits: &mut Vec<Self>) {
        match exits.iter_mut().find(|known| (known.addr, known.lane) == (self.addr, self.lane)) {
            Some(known) => known.part.add(&self.part),
            None => exits.push(self),
        }
    }
}
