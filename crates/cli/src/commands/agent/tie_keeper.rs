//! An idle process that outlives the agent for as long as its readers do, and tells the next agent when each ends.
//!
//! That one may be in a container that cannot see them. The keeper can, and its pid namespace cannot end before
//! theirs. It holds a lock on each tie while the process lives, and then marks the tie as ended.
//! Neither `run` nor Python asks for a tie, so most agents never start one.

use std::{
    fs::File,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::process::CommandExt,
    },
    process,
    sync::{Arc, LazyLock},
};

use chainload_agent::{Tie, TieKeeper};
use nix::sys::signal::{SIGTERM, SigSet};
use rustix::{
    cmsg_space,
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
        SendFlags, recvmsg, sendmsg,
    },
    process::{Pid, PidfdFlags, Resource, Rlimit, getrlimit, pidfd_open, setrlimit},
};
use tracing::warn;

use crate::commands::run::supervisor::{
    helper::{Helper, Line},
    inherited,
};

pub const NAME: &str = "tie-keeper";

/// It starts with the first tie. Process 1 needs none, since every process that it can see ends with it.
pub fn on_demand() -> Option<TieKeeper> {
    let line = LazyLock::new(|| {
        let helper = Helper::start(NAME, |command| command.process_group(0).current_dir("/"));
        helper.map(Helper::detach).inspect_err(|error| warn!(%error, "cannot start {NAME}")).ok()
    });
    let keep = move |pid, tie| hand_over(line.as_ref().ok_or(io::ErrorKind::NotConnected)?, pid, &tie);
    (process::id() != 1).then(|| Arc::new(keep) as TieKeeper)
}

/// The lock holds while the message is on its way, so the agent may die at once.
fn hand_over(line: &Line, pid: u32, tie: &Tie) -> io::Result<()> {
    let process =
        pidfd_open(Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidData)?, PidfdFlags::empty())?;
    let (both, mut space) =
        ([process.as_fd(), tie.0.as_fd()], [MaybeUninit::uninit(); cmsg_space!(ScmRights(2))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&both));
    sendmsg(line, &[IoSlice::new(&[0])], &mut control, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?;
    Ok(())
}

pub fn serve(line: Line) -> io::Result<()> {
    // Standard input is the same socket.
    drop(line);
    // These are the agent's caller's, such as a lock that its successor needs.
    drop(inherited::close_all_but_leases());
    // A service manager that ends all of the agent's processes must not have to wait for the readers.
    SigSet::from(SIGTERM).thread_unblock()?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });

    let (mut agent, mut kept) = (Some(io::stdin()), Vec::<(OwnedFd, Tie)>::new());
    while agent.is_some() || !kept.is_empty() {
        let sources = kept.iter().map(|(process, _)| process.as_fd()).chain(agent.as_ref().map(AsFd::as_fd));
        let mut sources = Vec::from_iter(sources.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
        retry_on_intr(|| poll(&mut sources, None))?;
        let mut is_ready = Vec::from_iter(sources.iter().map(|it| !it.revents().is_empty())).into_iter();
        kept.extract_if(.., |_| is_ready.next() == Some(true)).for_each(|(_, tie)| tie.end());
        if is_ready.next() == Some(true) {
            match receive(io::stdin()) {
                Ok(new) => kept.extend(new),
                Err(_) => agent = None,
            }
        }
    }
    Ok(())
}

/// Fails once the agent has gone.
fn receive(line: impl AsFd) -> io::Result<Option<(OwnedFd, Tie)>> {
    let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(2))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    if recvmsg(line, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty())?.bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let Some(RecvAncillaryMessage::ScmRights(mut both)) = control.drain().next() else { return Ok(None) };
    Ok(both.next().zip(both.next().map(|tie| Tie(File::from(tie)))))
}
