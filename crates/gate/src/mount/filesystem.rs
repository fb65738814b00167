//! The answers to the kernel. None of them waits: a call that must is put aside, and answered by another thread.

use std::{
    ffi::OsStr,
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use chainload_paths::gate::{
    AWAITED_ATTRIBUTE, BINDS_ATTRIBUTE, HOLD_ATTRIBUTE, LATE_ATTRIBUTE, VERDICT_ATTRIBUTE,
};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Generation, INodeNo, InitFlags, KernelConfig, LockOwner,
    OpenFlags, ReplyAttr, ReplyData, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyXattr,
    Request, RequestId,
};

use super::{
    binds, holders,
    server::Server,
    tree::{Node, Tree},
    waiting::{Call, Open, Wish},
};

/// A version never changes, so the kernel may keep what it is told.
pub(super) const FOR_EVER: Duration = Duration::from_secs(1 << 30);

/// An inode's number is its node's in the tree, with the file's life above that.
pub(super) struct Filesystem {
    server: Arc<Server>,
    tree: Tree,
}

impl Filesystem {
    pub fn new(server: Arc<Server>) -> Self {
        Self { tree: Tree::new(server.gate.copy.plan.files.iter().map(|file| &*file.path)), server }
    }

    /// The file's place in the plan, and its life.
    fn file(&self, inode: INodeNo) -> Option<(usize, u32)> {
        let Node::File(file) = self.tree.get(inode.0 as u32)? else { return None };
        Some((*file, (inode.0 >> 32) as u32))
    }

    /// How long the kernel may go by a name without asking again.
    fn lifetime(&self, folder: INodeNo, found: &FileAttr) -> Duration {
        let must_ask = match found.kind {
            FileType::RegularFile => self.server.binds(),
            _ => folder == INodeNo::ROOT && !self.server.entrance.is_open(),
        };
        if must_ask { Duration::ZERO } else { FOR_EVER }
    }

    fn describe(&self, number: u32) -> Option<FileAttr> {
        let gate = &self.server.gate;
        let (kind, perm, size, life) = match *self.tree.get(number)? {
            Node::Folder { .. } => (FileType::Directory, 0o555, 0, 0),
            Node::File(at) => (
                FileType::RegularFile,
                0o444,
                gate.copy.plan.files[at].size,
                gate.notes.life_and_backing(at).0,
            ),
        };
        let seconds = match kind {
            FileType::Directory => chainload_paths::FOLDER_TIME,
            _ => chainload_paths::file_time(&gate.copy.plan.copy),
        };
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.unsigned_abs());
        Some(FileAttr {
            ino: INodeNo(u64::from(life) << 32 | u64::from(number)),
            size,
            // With none, `tar --sparse` would take the file for one hole.
            blocks: size.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm,
            // For a folder, this tells `find` not to guess how many are inside.
            nlink: 1,
            uid: gate.copy.point.user,
            gid: gate.copy.group,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        })
    }
}

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        _ = config.add_capabilities(InitFlags::FUSE_DO_READDIRPLUS);
        let wanted = InitFlags::FUSE_PASSTHROUGH | InitFlags::FUSE_HAS_RESEND;
        if !self.server.gate.only_binds && config.capabilities().contains(InitFlags::FUSE_HAS_RESEND) {
            self.server.kernel_resends.call_once(|| {});
            _ = config.add_capabilities(wanted & config.capabilities());
            _ = config.set_max_stack_depth(1);
        }
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let number = name.to_str().and_then(|name| self.tree.look_up(parent.0 as u32, name));
        if let Some(&Node::File(file)) = number.and_then(|number| self.tree.get(number)) {
            self.server.handle_lookup(file);
        }
        match number.and_then(|number| self.describe(number)) {
            Some(found) if parent == INodeNo::ROOT => {
                self.server.handle(call(request, Wish::Enter(found, reply)))
            }
            Some(found) => {
                reply.entry_with_ttls(&FOR_EVER, &self.lifetime(parent, &found), &found, Generation(0))
            }
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.describe(ino.0 as u32) {
            Some(found) => reply.attr(&FOR_EVER, &FileAttr { ino, ..found }),
            None => reply.error(Errno::ENOENT),
        }
    }

    /// A listing describes its files too, which spares a reader one wait for us at each `open`.
    fn readdirplus(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let Some(Node::Folder { parent, entries }) = self.tree.get(inode.0 as u32) else {
            return reply.error(Errno::ENOTDIR);
        };
        // `du` and `rm -r` of a tier would wait at the entrance.
        let is_hidden = inode == INodeNo::ROOT && !self.server.walker.is(request.pid());
        let entries = if is_hidden { &[][..] } else { entries };
        let dots = [(".".to_owned(), inode.0 as u32), ("..".to_owned(), *parent)];
        for (at, (name, number)) in dots.iter().chain(entries).enumerate().skip(offset as usize) {
            let found = self.describe(*number).expect("an entry is in the tree");
            if reply.add(at as u64 + 1, name, &self.lifetime(inode, &found), &found, Generation(0)) {
                break;
            }
        }
        reply.ok();
    }

    fn open(&self, request: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let Some((file, life)) = self.file(inode) else { return reply.error(Errno::EISDIR) };
        self.server.handle(call(request, Wish::Open(Open { file, life, reply })));
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        most: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // With passthrough only a read-ahead comes here, whose copy nobody would use.
        let file = self.file(inode).filter(|_| self.server.binds());
        match file.map(|(file, _)| binds::read(&self.server.gate.copy, file, offset, most)) {
            Some(Ok(bytes)) => reply.data(&bytes),
            _ => reply.error(Errno::EIO),
        }
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        self.server.handle_signal(id);
        Ok(())
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        // First, or a successor might be told again, and count it against another backing.
        reply.ok();
        if let Some((file, life)) = self.file(inode) {
            self.server.backings.release(&self.server.gate, file, life);
        }
    }

    /// Ours are left out, so that no copy of a file gets them.
    fn listxattr(&self, _: &Request, _: INodeNo, room: u32, reply: ReplyXattr) {
        if room == 0 { reply.size(0) } else { reply.data(&[]) }
    }

    fn getxattr(&self, request: &Request, inode: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if let Some(ring) = name.to_str().and_then(|it| it.strip_prefix(HOLD_ATTRIBUTE)?.parse().ok()) {
            return holders::serve(self.server.clone(), request.pid(), ring, move |it| give(it, room, reply));
        }
        let waiter = name.to_str().and_then(|it| it.strip_prefix(AWAITED_ATTRIBUTE));
        let value = match self.file(inode) {
            None if name == VERDICT_ATTRIBUTE => self.server.verdict(request.pid()),
            None if waiter.is_some_and(|it| self.server.may_be_awaited_by(it)) => "1",
            None if waiter.is_some() => "0",
            None if name == BINDS_ATTRIBUTE && self.server.binds() => "1",
            Some((file, _)) if name == LATE_ATTRIBUTE && self.server.gate.copy.find(file).is_none() => "1",
            _ => return reply.error(Errno::ENODATA),
        };
        give(value, room, reply);
    }
}

fn call(request: &Request, wish: Wish) -> Call {
    Call { id: request.request_id(), thread: request.pid(), wish }
}

fn give(value: &str, room: u32, reply: ReplyXattr) {
    match room as usize {
        0 => reply.size(value.len() as u32),
        room if room < value.len() => reply.error(Errno::ERANGE),
        _ => reply.data(value.as_bytes()),
    }
}
