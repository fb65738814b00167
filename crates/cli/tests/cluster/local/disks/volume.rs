//! ext4 on a loop device, seen only by the test's thread and by what that starts.

use std::{ffi::OsStr, fs::File, path::PathBuf, process::Command};

use anyhow::{Result, ensure};
use rustix::{
    ioctl::{NoArg, Opcode, Setter, ioctl, opcode},
    mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount},
    thread::{UnshareFlags, unshare_unsafe},
};

use super::Host;

const SHUT_DOWN: Opcode = opcode::read::<u32>(b'X', 125);
const WITHOUT_FLUSHING: u32 = 2;
const FREEZE: Opcode = opcode::read_write::<i32>(b'X', 119);
const THAW: Opcode = opcode::read_write::<i32>(b'X', 120);

/// Mounted on the host's `disk/`. Its image lies in a tmpfs on `pool/`, whose size makes it a thin volume.
pub struct Volume {
    place: PathBuf,
    pool: PathBuf,
}

/// Every write waits in the kernel, deaf to signals, until this is dropped.
pub struct Frozen(File);

#[allow(unsafe_code, reason = "there are no safe forms of these calls")]
pub fn keep_mounts_private() -> Result<()> {
    // SAFETY: the table of descriptors stays shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS)? };
    Ok(mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?)
}

#[allow(unsafe_code, reason = "there are no safe forms of these calls")]
impl Volume {
    /// `None` if the test is to be skipped.
    pub fn on(host: &Host) -> Result<Option<Self>> {
        if !chainload_abilities::can_mount_images() {
            return Ok(None);
        }
        keep_mounts_private()?;
        let volume = Self { place: host.folder("disk", 0o755)?, pool: host.folder("pool", 0o755)? };
        tool("mount", &["-t", "tmpfs", "-o", "size=80M", "pool"], &[&volume.pool])?;
        File::create(volume.image())?.set_len(64 << 20)?;
        let options = ["-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0,nodiscard"];
        tool("mkfs.ext4", &options, &[volume.image()])?;
        volume.mount()?;
        Ok(Some(volume))
    }

    /// From this instant, nothing more reaches the device.
    pub fn cut_power(&self) -> Result<()> {
        // SAFETY: the call reads one `u32`.
        Ok(unsafe { ioctl(File::open(&self.place)?, Setter::<SHUT_DOWN, u32>::new(WITHOUT_FLUSHING)) }?)
    }

    /// Nothing may be using it.
    pub fn restore_power(&self) -> Result<()> {
        chainload_lab::wait_until("it is unmounted", || unmount(&self.place, UnmountFlags::empty()).is_ok())?;
        // A new image, since the old one's loop device may linger, with what it has cached.
        let copy = self.pool.with_file_name("image");
        tool("cp", &["--sparse=always"], &[&self.image(), &copy])?;
        std::fs::remove_file(self.image())?;
        tool("mv", &[], &[&copy, &self.image()])?;
        self.mount()
    }

    pub fn freeze(&self) -> Result<Frozen> {
        let root = File::open(&self.place)?;
        // SAFETY: the call ignores its argument.
        unsafe { ioctl(&root, NoArg::<FREEZE>::new()) }?;
        Ok(Frozen(root))
    }

    /// `ro` or `rw`.
    pub fn remount(&self, mode: &str) -> Result<()> {
        let remount = || tool("mount", &["-o", &format!("remount,{mode}")], &[&self.place]).is_ok();
        chainload_lab::wait_until("no file is open for writing", remount)
    }

    /// Past this much more, the device fails its writes.
    pub fn leave_room_for(&self, bytes: u64) -> Result<()> {
        let pool = rustix::fs::statvfs(&self.pool)?;
        let size = (pool.f_blocks - pool.f_bfree) * pool.f_frsize + bytes;
        tool("mount", &["-o", &format!("remount,size={size}")], &[&self.pool])
    }

    fn image(&self) -> PathBuf {
        self.pool.join("image")
    }

    /// Only a sync commits the journal, so no test passes by being slow.
    fn mount(&self) -> Result<()> {
        tool("mount", &["-o", "loop,commit=600"], &[&self.image(), &self.place])
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        [&self.place, &self.pool].into_iter().for_each(|place| _ = unmount(place, UnmountFlags::DETACH));
    }
}

impl Drop for Frozen {
    #[allow(unsafe_code, reason = "there is no safe form of this call")]
    fn drop(&mut self) {
        // SAFETY: the call ignores its argument.
        _ = unsafe { ioctl(&self.0, NoArg::<THAW>::new()) };
    }
}

fn tool(name: &str, flags: &[&str], paths: &[impl AsRef<OsStr>]) -> Result<()> {
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH")?);
    let output = Command::new(name).env("PATH", path).args(flags).args(paths).output()?;
    ensure!(output.status.success(), "{name} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
