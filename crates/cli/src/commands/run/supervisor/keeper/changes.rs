//! How `run` hands its keeper another lease, or takes one away, while the command runs.
//!
//! A descriptor that is on its way holds its lock, so nothing need be answered.

use std::{
    fs::File,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, RawFd},
        unix::net::UnixDatagram,
    },
};

use chainload_client::{CheckOrder, Lease};
use rustix::{
    cmsg_space,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
        SendFlags, recv, recvmsg, sendmsg,
    },
    process::{Resource, Rlimit, getrlimit, setrlimit},
};

/// A change has two paths at most.
const MAX_CHANGE_BYTES: usize = 32 << 10;

/// A lease is known by its descriptor's number in `run`.
pub enum Change {
    Add(RawFd, File, CheckOrder),
    End(RawFd),
}

pub fn add(keeper: &UnixDatagram, lease: &Lease) -> io::Result<()> {
    let text = serde_json::to_vec(&(lease.as_fd().as_raw_fd(), lease.check_order()))?;
    send(keeper, &text, &[lease.as_fd()])
}

/// All in one message.
pub fn shelve(shelf: &UnixDatagram, leases: &[impl AsFd]) -> io::Result<()> {
    send(shelf, &[0], &Vec::from_iter(leases.iter().map(|it| it.as_fd())))
}

/// Drops the leases that were shelved first.
pub fn unshelve(shelf: &UnixDatagram) {
    _ = recv(shelf, &mut [0], RecvFlags::DONTWAIT);
}

fn send(socket: &UnixDatagram, text: &[u8], locks: &[BorrowedFd]) -> io::Result<()> {
    let mut space = vec![MaybeUninit::uninit(); cmsg_space!(ScmRights(locks.len()))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(locks));
    // All of a user's descriptors that are on their way count against the sender's limit, which the command must inherit.
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let sent = sendmsg(socket, &[IoSlice::new(text)], &mut control, SendFlags::NOSIGNAL).map(drop);
    _ = setrlimit(Resource::Nofile, limit);
    Ok(sent?)
}

pub fn end(keeper: &UnixDatagram, lease: RawFd) -> io::Result<()> {
    keeper.send(&serde_json::to_vec(&(lease, ()))?).map(drop)
}

/// Never blocks.
pub fn receive(run: &File) -> Option<Change> {
    let (mut text, mut space) = ([0; MAX_CHANGE_BYTES], [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))]);
    let (mut control, flags) =
        (RecvAncillaryBuffer::new(&mut space), RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC);
    let len = recvmsg(run, &mut [IoSliceMut::new(&mut text)], &mut control, flags).ok()?.bytes;
    let (number, order) = serde_json::from_slice(&text[..len]).ok()?;
    match (order, control.drain().next()) {
        (None, _) => Some(Change::End(number)),
        (Some(order), Some(RecvAncillaryMessage::ScmRights(mut locks))) => {
            Some(Change::Add(number, locks.next()?.into(), order))
        }
        _ => None,
    }
}
