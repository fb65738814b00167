//! All that a `run`'s command has started, for a keeper that is none of their ancestors.
//!
//! No one sign survives everything. `su` resets the [marks](super::mark), `env -i` drops the token, and a daemon leaves
//! its parent and its session. So any of them makes a member, and a member stays one until it ends or gives that up.

use std::{
    collections::BTreeSet,
    env,
    fs::{self, File},
    io::{self, Read},
    path::Path,
    process::Command,
};

use rustix::process::{Signal, pidfd_send_signal};
use serde::{Deserialize, Serialize};

use super::{
    daemons::Daemons,
    mark::{self, Limits, Mark, owner_in, status_of, unless_gone},
};

/// A word for each reader that a process descends from. The Python client adds to it too.
const TOKENS: &str = "_CHAINLOAD_READERS";

/// The signs that a `run` hands down.
pub struct Signs {
    number: u64,
    token: String,
    outer_tokens: String,
}

/// Its processes are numbered as `/proc` numbers them.
#[derive(Serialize, Deserialize)]
pub struct Family {
    marked: Daemons,
    token: String,
    run: Id,
    /// That of `run`'s caller, which has strangers in it.
    callers_session: u32,
    /// What a script had started before it became `run`.
    bystanders: BTreeSet<Id>,
    members: BTreeSet<Id>,
    /// The sessions and process groups that members have made.
    circles: BTreeSet<u32>,
}

/// A pid and a start time, which name a process for good.
type Id = (u32, u64);

struct Stat {
    id: Id,
    parent: u32,
    group: u32,
    session: u32,
    has_ended: bool,
}

/// What a process shows by itself, whoever its relatives are.
#[derive(Clone, Copy, PartialEq)]
enum Claim {
    Member,
    /// It has another `run`'s mark. If that `run` is one of ours, it or its keeper is a member for as long.
    Anothers,
    None,
    GivenUp,
}

impl Signs {
    /// Marks this process too, since the agent names a lease's holders by the mark of the one that asks.
    pub fn make() -> io::Result<Self> {
        let is_heir = !mark::has_given_up();
        let outer_tokens = env::var(TOKENS).ok().filter(|_| is_heir).unwrap_or_default();
        Ok(Self { number: mark::make(), token: chainload_paths::unguessable()?, outer_tokens })
    }

    /// Returns what is left to do between the fork and the exec, which takes only system calls.
    pub fn give_to(&self, command: &mut Command) -> impl Fn() + use<> {
        command.env(TOKENS, format!("{} {}", self.outer_tokens, self.token).trim_start());
        let number = self.number;
        move || mark::bear(number)
    }
}

impl Family {
    /// For a `run` that has yet to start anything. `lease` is the path of its lease's file.
    pub fn begin(signs: &Signs, lease: &Path) -> io::Result<Self> {
        let run = Stat::of(our_pid()?)?;
        let mark = Mark { number: signs.number, owner: owner_in(&status_of(run.id.0)?) };
        Ok(Self {
            marked: Daemons::of(mark, lease.parent().unwrap_or(lease)),
            token: signs.token.clone(),
            run: run.id,
            callers_session: run.session,
            bystanders: descendants([run.id]),
            members: BTreeSet::new(),
            circles: BTreeSet::new(),
        })
    }

    /// As of the last search.
    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.members.iter().map(|id| id.0)
    }

    /// As of the last search.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Keeps only so many. The next search finds the rest by their signs and their relatives.
    pub fn abridge(&mut self, most: usize) {
        self.members = self.members.iter().copied().take(most).collect();
        self.circles = self.circles.iter().copied().take(most).collect();
    }

    pub fn have_all_ended(&self) -> bool {
        !self.members.iter().any(|&id| is_alive(id))
    }

    pub fn has_lost_one(&self) -> bool {
        self.members.iter().any(|&id| !is_alive(id))
    }

    /// Takes in children while their parents still show whose they are. It looks at no stranger.
    pub fn note_births(&mut self) {
        self.members.retain(|&id| is_alive(id));
        let born = descendants(self.members.iter().copied().chain([self.run]));
        let Ok(us) = our_pid() else { return };
        let found = Vec::from_iter(born.union(&self.members).filter_map(|id| self.inspect(id.0, us).ok()?));
        let members = self.choose(&found, is_alive(self.run)).0;
        self.members.extend(members);
    }

    /// Looks at every process. After an error, all is as it was.
    pub fn search(&mut self) -> io::Result<()> {
        let (has_run, us, mut found) = (is_alive(self.run), our_pid()?, Vec::new());
        mark::each_process(|pid| unless_gone(self.inspect(pid, us)).map(|it| found.extend(it)))?;
        (self.members, self.circles) = self.choose(&found, has_run);
        Ok(())
    }

    pub fn signal(&mut self, signal: Signal) {
        _ = self.search();
        for &id in &self.members {
            // An open folder stays with its process, so a pid that has been reused meanwhile is left alone.
            if let Ok(folder) = File::open(format!("/proc/{}", id.0))
                && Stat::of(id.0).is_ok_and(|it| it.id == id)
            {
                _ = pidfd_send_signal(folder, signal);
            }
        }
    }

    /// `None` for one that cannot be a member.
    fn inspect(&self, pid: u32, us: u32) -> io::Result<Option<(Stat, Claim)>> {
        let stat = Stat::of(pid)?;
        if stat.id.1 < self.run.1 || stat.id == self.run || self.bystanders.contains(&stat.id) || pid == us {
            return Ok(None);
        }
        let (limits, ours) = (Limits::of(pid)?, self.marked.mark);
        let needs_owner = limits.show_giving_up(true) || limits.have(ours.number);
        let status = if needs_owner { status_of(pid)? } else { String::new() };
        let has_token = || {
            let mut variables = Vec::with_capacity(4 * mark::PAGE_BYTES);
            // Through `take`, it does not ask for a size that this file lacks.
            _ = File::open(format!("/proc/{pid}/environ"))
                .and_then(|it| it.take(u64::MAX).read_to_end(&mut variables));
            String::from_utf8_lossy(&variables).contains(&self.token)
        };
        let claim = if needs_owner && limits.show_giving_up(owner_in(&status) == ours.owner) {
            Claim::GivenUp
        } else if limits.have(ours.number) && self.marked.counts(&status) || has_token() {
            Claim::Member
        } else if limits.descent().is_some_and(|it| it != ours.number) {
            Claim::Anothers
        } else {
            Claim::None
        };
        Ok(Some((stat, claim)))
    }

    /// The live members among these, and their circles.
    fn choose(&self, found: &[(Stat, Claim)], has_run: bool) -> (BTreeSet<Id>, BTreeSet<u32>) {
        let mut circles = BTreeSet::from_iter(self.circles.iter().copied().chain(self.pids()));
        let mut strangers = BTreeSet::from_iter(found.iter().map(|it| it.0.id.0));
        strangers.extend(self.bystanders.iter().map(|id| id.0).chain([self.callers_session]));
        let mut chosen = BTreeSet::new();
        loop {
            let count = chosen.len();
            for (it, claim) in found.iter().filter(|it| it.1 != Claim::GivenUp) {
                let is_adopted = has_run && it.parent == self.run.0 && *claim != Claim::Anothers;
                // A circle has its maker's pid, which may since have gone to a stranger.
                let is_ours = |circle| circles.contains(circle) && !strangers.contains(circle);
                let is_related = chosen.contains(&it.parent) || is_ours(&it.session) || is_ours(&it.group);
                if *claim == Claim::Member || self.members.contains(&it.id) || is_adopted || is_related {
                    chosen.insert(it.id.0);
                    strangers.remove(&it.id.0);
                    circles.extend([it.id.0].into_iter().chain(is_adopted.then_some(it.session)));
                }
            }
            if chosen.len() == count {
                break;
            }
        }
        let members = || found.iter().map(|it| &it.0).filter(|it| chosen.contains(&it.id.0) && !it.has_ended);
        let in_use = members().flat_map(|it| [it.session, it.group]);
        let in_use = in_use.filter(|it| circles.contains(it) && !strangers.contains(it));
        (members().map(|it| it.id).collect(), in_use.collect())
    }
}

impl Stat {
    fn of(pid: u32) -> io::Result<Self> {
        let mut page = [0; mark::PAGE_BYTES];
        let stat = String::from_utf8_lossy(mark::read_at_once(pid, "stat", &mut page)?);
        // The name comes second, and may hold any bytes. proc_pid_stat(5) numbers the fields.
        let fields =
            Vec::from_iter(stat.rsplit(')').next().unwrap_or_default().split_ascii_whitespace().take(20));
        // One that is being reaped has -1 for its group and its session.
        let number = |field: usize| fields.get(field - 3).and_then(|it| it.parse::<u64>().ok()).unwrap_or(0);
        Ok(Self {
            id: (pid, number(22)),
            parent: number(4) as u32,
            group: number(5) as u32,
            session: number(6) as u32,
            has_ended: matches!(fields.first(), Some(&"Z" | &"X")) && number(20) <= 1,
        })
    }
}

/// Says yes when in doubt.
fn is_alive(id: Id) -> bool {
    unless_gone(Stat::of(id.0).map(|it| it.id == id && !it.has_ended)).unwrap_or(true)
}

fn descendants(elders: impl IntoIterator<Item = Id>) -> BTreeSet<Id> {
    let elders = BTreeSet::from_iter(elders.into_iter().filter(|&id| is_alive(id)));
    let (mut found, mut parents) = (BTreeSet::new(), Vec::from_iter(elders.iter().copied()));
    while let Some((parent, _)) = parents.pop() {
        for thread in fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            let children = children.split_whitespace().filter_map(|pid| Stat::of(pid.parse().ok()?).ok());
            parents.extend(children.map(|it| it.id).filter(|id| found.insert(*id) && !elders.contains(id)));
        }
    }
    found
}

fn our_pid() -> io::Result<u32> {
    fs::read_link("/proc/self")?.to_string_lossy().parse().map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    const CALLER: u32 = 1;
    const RUN: u32 = 2;

    fn process(pid: u32, parent: u32, session: u32) -> (Stat, Claim) {
        (Stat { id: (pid, 0), parent, group: session, session, has_ended: false }, Claim::None)
    }

    proptest! {
        #[test]
        fn with_no_sign_left_the_members_are_still_just_the_commands_descendants(steps in vec((any::<Index>(), 0..4), 0..40)) {
            let mut family = Family {
                marked: Daemons::of(Mark { number: 0, owner: 0 }, Path::new("")),
                token: String::new(),
                run: (RUN, 0),
                callers_session: CALLER,
                bystanders: BTreeSet::new(),
                members: BTreeSet::new(),
                circles: BTreeSet::new(),
            };
            let (mut all, mut ours) = (vec![process(3, RUN, CALLER), process(4, CALLER, CALLER)], BTreeSet::from([3]));
            (family.members, family.circles) = family.choose(&all, true);
            for (new, (which, step)) in (5..).zip(steps) {
                let Some(at) = (!all.is_empty()).then(|| which.index(all.len())) else { break };
                // The last kind of step is a daemon's, which does all three between two searches.
                let (pid, takes) = (all[at].0.id.0, |kind| step == kind || step == 3);
                if takes(0) {
                    all[at] = process(pid, all[at].0.parent, pid);
                }
                if takes(1) {
                    all.push(process(new, pid, all[at].0.session));
                    ours.extend(ours.contains(&pid).then_some(new));
                }
                if takes(2) {
                    all.remove(at);
                    ours.remove(&pid);
                    all.iter_mut().filter(|it| it.0.parent == pid).for_each(|it| it.0.parent = CALLER);
                }
                (family.members, family.circles) = family.choose(&all, false);
                prop_assert_eq!(&BTreeSet::from_iter(family.pids()), &ours);
            }
        }
    }
}
