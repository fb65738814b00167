//! Whoever can open the socket may load and look. Changing what others get takes more.

use std::sync::Arc;

use anyhow::Context;
use chainload_cache::Readers;
use chainload_client::{Refusal, RefusalKind};
use nix::unistd::{Gid, Group, Uid, User};
use rustix::process::getegid;
use tokio::{net::unix::UCred, sync::Mutex};

use crate::{Config, blocking};

pub struct Access {
    admin_group: Option<Gid>,
    /// One lookup at a time, since a user database that hangs keeps the thread.
    lookup: Arc<Mutex<()>>,
}

impl Access {
    pub fn new(admin_group: Option<&str>) -> anyhow::Result<Self> {
        Ok(Self { admin_group: admin_group.map(find_group).transpose()?, lookup: Arc::default() })
    }

    pub async fn require_admin(&self, client: UCred) -> Result<(), Refusal> {
        let uid = Uid::from_raw(client.uid());
        // Such a client could be anybody, even if we are shown by the same number.
        let is_known = !chainload_paths::is_unmapped(client.uid());
        if uid.is_root() || (is_known && uid == Uid::effective()) {
            return Ok(());
        }
        if let Some(gid) = self.admin_group
            && (gid.as_raw() == client.gid() || (is_known && self.is_member(uid, gid).await))
        {
            return Ok(());
        }
        let rule = "only root, the agent's user and its --admin-group may pin, unpin, evict or prefetch";
        Err(Refusal::new(RefusalKind::Denied, rule))
    }

    async fn is_member(&self, uid: Uid, gid: Gid) -> bool {
        let turn = self.lookup.clone().lock_owned().await;
        blocking(move || {
            let _turn = turn;
            let (user, group) = (User::from_uid(uid).ok().flatten(), Group::from_gid(gid).ok().flatten());
            user.zip(group).is_some_and(|(user, group)| group.mem.contains(&user.name))
        })
        .await
    }
}

/// A number needs no entry in the group database, which containers often lack.
pub fn find_group(group: &str) -> anyhow::Result<Gid> {
    match group.parse() {
        Ok(number) => Ok(Gid::from_raw(number)),
        Err(_) => Ok(Group::from_name(group)?.with_context(|| format!("there is no group `{group}`"))?.gid),
    }
}

/// Whoever may load may read the tiers, and nobody else.
pub fn readers(config: &Config) -> anyhow::Result<Readers> {
    let group = socket_group(config)?;
    Ok(match config.socket_mode {
        mode if mode & 0o002 != 0 => Readers::Everybody,
        mode if mode & 0o020 != 0 => Readers::Group(group),
        _ => Readers::Nobody,
    })
}

pub fn socket_group(config: &Config) -> anyhow::Result<u32> {
    let named = config.socket_group.as_deref().map(find_group).transpose()?;
    Ok(named.map_or(getegid().as_raw(), |gid| gid.as_raw()))
}
