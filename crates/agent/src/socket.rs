//! The Unix socket. A lock beside it, not the socket's file, says whether an agent is alive.

use std::{
    fs::{self, File, Permissions, TryLockError},
    os::{
        fd::AsRawFd,
        unix::{
            fs::{FileTypeExt, OpenOptionsExt, PermissionsExt, chown},
            net::SocketAddr,
        },
    },
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use tokio::net::{UnixListener, UnixSocket};

use crate::{Agent, accept, access::find_group, session};

/// Each may buffer a request of 64 KiB, so 32 MiB in all. More wait in the kernel's backlog.
const MAX_CLIENTS: usize = 512;
const BACKLOG: u32 = 4096;

/// The sole right to a socket's path. Dropping it removes the socket.
pub struct Socket {
    path: PathBuf,
    /// Where the socket is until it is ready.
    draft: PathBuf,
    _lock: File,
}

impl Socket {
    pub fn claim(path: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("cannot create the socket {}; choose another --socket", path.display());
        SocketAddr::from_pathname(path).with_context(unusable)?;
        fs::create_dir_all(path.parent().with_context(unusable)?).with_context(unusable)?;
        let lock =
            File::options().create(true).append(true).mode(0o600).open(path.with_added_extension("lock"));
        let lock = lock.with_context(unusable)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another agent is serving {}; stop it, or choose another --socket", path.display())
            }
            locked => locked.with_context(unusable)?,
        }
        let draft = path.with_added_extension("new");
        for path in [path, &draft] {
            let Ok(stale) = fs::symlink_metadata(path) else { continue };
            let is_disposable = stale.file_type().is_socket() || (stale.is_file() && stale.len() == 0);
            ensure!(is_disposable, "{} exists and is not a socket; choose another --socket", path.display());
            fs::remove_file(path).with_context(unusable)?;
        }
        Ok(Self { path: path.into(), draft, _lock: lock })
    }

    /// The socket reaches its path with its permissions in place, since a client that is denied gives up.
    pub fn listen(&self, mode: u32, group: Option<&str>) -> anyhow::Result<UnixListener> {
        let group = group.map(find_group).transpose()?.map(|gid| gid.as_raw());
        let open = || {
            // An address holds 107 bytes, which the draft's path may exceed. Its directory's descriptor is short.
            let dir = File::open(self.draft.with_file_name("."))?;
            let name = self.draft.file_name().unwrap_or_default();
            let socket = UnixSocket::new_stream()?;
            socket.bind(Path::new(&format!("/proc/self/fd/{}", dir.as_raw_fd())).join(name))?;
            chown(&self.draft, None, group)?;
            fs::set_permissions(&self.draft, Permissions::from_mode(mode))?;
            let listener = socket.listen(BACKLOG)?;
            fs::rename(&self.draft, &self.path).map(|()| listener)
        };
        open().with_context(|| format!("cannot listen on {}", self.path.display()))
    }

    pub async fn serve(agent: &Arc<Agent>, listener: UnixListener) {
        let answer = |(stream, _)| {
            let agent = agent.clone();
            async move {
                if let Err(error) = session::serve(&agent, stream).await {
                    tracing::debug!(%error, "a client went away");
                }
            }
        };
        accept::at_most(MAX_CLIENTS, || listener.accept(), answer).await;
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
        let _ = fs::remove_file(&self.draft);
    }
}
