//! `chainload gate`: lends two privileges to an agent that has none, and only for that agent's own files.
//!
//! It keeps no state. The gates that it starts are processes of their own, and outlive it.

use std::{
    fs::{self, Permissions},
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::{
            fs::{FileTypeExt, PermissionsExt},
            net::{UnixListener, UnixStream},
        },
    },
    path::Path,
    thread,
    time::Duration,
};

use rustix::{
    cmsg_space,
    fs::{FileType, IFlags, fstat, fstatfs, ioctl_getflags, ioctl_setflags},
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg},
};

use crate::{
    mount::{Keepers, require_rings},
    order::{self, ARE_YOU_THERE, HAVE_YOU_RINGS, MAKE_IMMUTABLE, MAKE_MUTABLE, ORDER_FOLLOWS, PATIENCE},
};

/// After a failed `accept`, as when descriptors have run out.
const PAUSE: Duration = Duration::from_millis(50);

/// Serves `user` and root for ever. This program's `main` must call [`crate::serve_if_started_as_a_gate`].
pub fn serve(socket: &Path, user: u32) -> io::Result<()> {
    if UnixStream::connect(socket).is_ok() {
        return Err(io::Error::other("another process is listening there"));
    }
    if fs::symlink_metadata(socket).is_ok_and(|it| it.file_type().is_socket()) {
        fs::remove_file(socket)?;
    }
    socket.parent().map_or(Ok(()), fs::create_dir_all)?;
    let (keepers, listener) = (Keepers::behind(crate::intake::open(socket)?), UnixListener::bind(socket)?);
    fs::set_permissions(socket, Permissions::from_mode(0o666))?;
    loop {
        let Ok((line, _)) = listener.accept().inspect_err(|_| thread::sleep(PAUSE)) else { continue };
        keepers.reap();
        if let failure @ Err(_) = attend(&line, user, &keepers) {
            order::answer(&line, &failure);
        }
    }
}

/// Strangers are refused before anything is read, so they cannot hold up the agent.
fn attend(line: &UnixStream, user: u32, keepers: &Keepers) -> io::Result<()> {
    let (asker, _) = crate::order::peer_of(line)?;
    if asker != user && asker != 0 {
        return Err(io::Error::other(format!(
            "`chainload gate` has --user {user}, and this is user {asker}"
        )));
    }
    match receive(line)? {
        (ARE_YOU_THERE, None) => {
            order::answer(
                line,
                &keepers.are_open().then_some(()).ok_or(io::Error::other(crate::intake::CLOSED)),
            );
            Ok(())
        }
        (HAVE_YOU_RINGS, None) => require_rings().map(|()| order::answer(line, &Ok(()))),
        (ORDER_FOLLOWS, None) => keepers.start(line.try_clone()?),
        (kind @ (MAKE_IMMUTABLE | MAKE_MUTABLE), Some(file)) => {
            let found = fstat(&file)?;
            let kind_of_file = FileType::from_raw_mode(found.st_mode);
            let is_in_memory = fstatfs(&file)?.f_type as u64 == libc::TMPFS_MAGIC as u64;
            if found.st_uid != asker || !is_in_memory || !(kind_of_file.is_file() || kind_of_file.is_dir()) {
                return Err(io::Error::other("that is no file of the agent's on a tmpfs"));
            }
            order::answer(line, &set_immutable(file.as_fd(), kind == MAKE_IMMUTABLE));
            Ok(())
        }
        _ => Err(io::Error::other("the request makes no sense; use the same release for agent and gate")),
    }
}

fn receive(line: &UnixStream) -> io::Result<(u8, Option<OwnedFd>)> {
    let (mut kind, mut space) = ([0], [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    line.set_read_timeout(Some(PATIENCE))?;
    recvmsg(line, &mut [IoSliceMut::new(&mut kind)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let file = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    Ok((kind[0], file))
}

pub(crate) fn set_immutable(file: BorrowedFd, is_on: bool) -> io::Result<()> {
    let mut flags = ioctl_getflags(file)?;
    flags.set(IFlags::IMMUTABLE, is_on);
    Ok(ioctl_setflags(file, flags)?)
}
