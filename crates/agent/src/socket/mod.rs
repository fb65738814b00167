//! The Unix socket. A lock beside it, not the socket's file, says whether an agent is alive.

mod clients;
mod fairness;
mod file_reply;
mod lines;
mod session;

use std::{
    fs::{self, File, Permissions, TryLockError},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{
            fs::{FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown},
            net::SocketAddr,
        },
    },
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use chainload_watchdog::{MortalLock, Patience};
use rustix::{
    fs::{Mode, OFlags, fstat},
    io::Errno,
    net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType},
    process::geteuid,
};
use tokio::net::{UnixListener, UnixSocket};

use self::{clients::Clients, fairness::Users};
use crate::history::seal::{Found, Seal};
use crate::{ACCEPT_RETRY, access::find_group, agent::Agent};

const BACKLOG: u32 = 4096;
/// For an agent that has just been killed to end, which takes long if it has much memory to unmap.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The sole right to a socket's path. Dropping it removes the socket.
pub struct Socket {
    path: PathBuf,
    /// Where the socket is until it is ready.
    draft: PathBuf,
    /// An agent that was killed still has its sockets and ports, as when a thread of it is stuck on a disk.
    pub has_dead_holder: bool,
    /// Whether the last agent here may have served what the record of uses lacks. See [`Seal`].
    pub found_seal: Found,
    /// The socket's, once it listens. If the lock's file is deleted, another agent may put its own at the path.
    /// While this is open, that one cannot get the same number.
    inode: Option<OwnedFd>,
    _lock: MortalLock,
}

impl Socket {
    pub fn claim(path: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("cannot create the socket {}; choose another --socket", path.display());
        SocketAddr::from_pathname(path).with_context(unusable)?;
        let dir = chainload_paths::make_dirs(&path.with_file_name(".")).with_context(unusable)?;
        if chainload_paths::is_shared(&fs::metadata(&dir)?) {
            let advice =
                "other users can take the socket's name while no agent runs; give it a folder of its own";
            tracing::warn!(dir = %dir.display(), "{advice}");
        }
        let (lock_path, flags) = (path.with_added_extension("lock"), OFlags::NOFOLLOW | OFlags::NONBLOCK);
        let is_first = !lock_path.exists();
        let lock = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .custom_flags(flags.bits() as i32)
            .open(&lock_path);
        let lock = lock.with_context(unusable)?;
        let is_ours = lock.metadata()?.uid() == geteuid().as_raw();
        ensure!(
            is_ours,
            "{} belongs to another user; remove it, or choose another --socket",
            lock_path.display()
        );
        let lock = match MortalLock::take(lock) {
            Err(TryLockError::WouldBlock) => {
                bail!("another agent is serving {}; stop it, or choose another --socket", path.display())
            }
            locked => locked.with_context(unusable)?,
        };
        let has_dead_holder = !is_closed_soon(path);
        let draft = path.with_added_extension("new");
        let seal = Seal(draft.clone());
        let is_sealed = seal.is_set();
        // If the lock's file was deleted, that holder may be alive. So it keeps the path until this agent listens.
        for path in [(!has_dead_holder).then_some(path), (!is_sealed).then_some(&draft)].into_iter().flatten()
        {
            let Ok(stale) = fs::symlink_metadata(path) else { continue };
            let is_disposable = stale.file_type().is_socket() || (stale.is_file() && stale.len() == 0);
            ensure!(is_disposable, "{} exists and is not a socket; choose another --socket", path.display());
            fs::remove_file(path).with_context(unusable)?;
        }
        if is_first {
            seal.set();
        }
        let found_seal = seal.find();
        Ok(Self { path: path.into(), draft, has_dead_holder, found_seal, inode: None, _lock: lock })
    }

    pub fn seal(&self) -> Seal {
        Seal(self.draft.clone())
    }

    /// The socket reaches its path with its permissions in place, since a client that is denied gives up.
    pub fn listen(&mut self, mode: u32, group: Option<&str>) -> anyhow::Result<UnixListener> {
        let group = group.map(find_group).transpose()?.map(|gid| gid.as_raw());
        let open = || {
            // An address holds 107 bytes, which the draft's path may exceed. Its directory's descriptor is short.
            let dir = File::open(self.draft.with_file_name("."))?;
            let name = self.draft.file_name().unwrap_or_default();
            let socket = UnixSocket::new_stream()?;
            self.seal().clear();
            socket.bind(Path::new(&format!("/proc/self/fd/{}", dir.as_raw_fd())).join(name))?;
            chown(&self.draft, None, group)?;
            fs::set_permissions(&self.draft, Permissions::from_mode(mode))?;
            let listener = socket.listen(BACKLOG)?;
            let inode = rustix::fs::open(&self.draft, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            fs::rename(&self.draft, &self.path).map(|()| (listener, inode))
        };
        let (listener, inode) =
            open().with_context(|| format!("cannot listen on {}", self.path.display()))?;
        self.inode = Some(inode);
        Ok(listener)
    }

    pub async fn serve(agent: &Arc<Agent>, listener: UnixListener) {
        let (mut clients, mut users) = (Clients::default(), Users::default());
        loop {
            let accepted = listener.accept().await.and_then(|(stream, _)| Ok((stream.peer_cred()?, stream)));
            let Ok((client, stream)) = accepted else {
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            };
            let user = users.user_of(client.uid());
            let (agent, share) = (agent.clone(), users.share_of(user));
            let serve = async move |doing| {
                if let Err(error) = share.pace(session::serve(&agent, stream, client, &share, doing)).await {
                    tracing::debug!(%error, "a client went away");
                }
            };
            clients.admit(user, serve).await;
        }
    }
}

/// Waits until nobody listens there, unless that is another user, who could thus delay every start.
fn is_closed_soon(path: &Path) -> bool {
    let is_open = || {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let called = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)
            .and_then(|caller| rustix::net::connect(caller, &SocketAddrUnix::new(path)?));
        matches!(called, Ok(()) | Err(Errno::AGAIN))
    };
    let is_ours = fs::symlink_metadata(path).is_ok_and(|it| it.uid() == geteuid().as_raw());
    Patience::of(EXIT_TIMEOUT).take_while(|_| is_ours && is_open()).for_each(std::thread::sleep);
    !(is_ours && is_open())
}

impl Drop for Socket {
    fn drop(&mut self) {
        let ours = self.inode.as_ref().and_then(|inode| fstat(inode).ok()).map(|it| it.st_ino);
        if fs::symlink_metadata(&self.path).is_ok_and(|it| Some(it.ino()) == ours) {
            let _ = fs::remove_file(&self.path);
        }
        if !self.seal().is_set() {
            let _ = fs::remove_file(&self.draft);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As the first hands over, it no longer listens. ext4 would give its socket's number to the next file.
    #[tokio::test]
    async fn an_agent_that_has_ceased_to_listen_leaves_a_successor_its_socket() -> anyhow::Result<()> {
        for _ in 0..20 {
            let home = tempfile::tempdir()?;
            let path = home.path().join("agent.sock");
            let mut first = Socket::claim(&path)?;
            drop(first.listen(0o600, None)?);
            fs::remove_file(path.with_added_extension("lock"))?;
            let mut second = Socket::claim(&path)?;
            let _listener = second.listen(0o600, None)?;
            drop(first);
            assert!(path.exists());
            drop(second);
            assert!(!path.exists());
        }
        Ok(())
    }
}
