//! Reads what the kernel says about this machine, and times its disk. It judges nothing.

use std::{
    fs::{self, File},
    io,
    net::IpAddr,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use chainload_cache::{Config, Tier};
use rustix::fs::{Mode, OFlags, major, minor};

const BLOCK_BYTES: usize = 4 << 20;
const ALIGNMENT: usize = 4096;
/// Enough to time an NVMe disk, and little enough to run on a node that is serving.
const MAX_TRIAL_BYTES: u64 = 256 << 20;
const MAX_TRIAL_TIME: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Machine {
    pub memory_tiers: Vec<(Tier, PathBuf, Result<Mount, String>)>,
    /// Their caps together, as the operator gave them.
    pub asked_bytes: u64,
    pub memory_bytes: u64,
    pub has_swap: bool,
    /// The word chosen in `transparent_hugepage/shmem_enabled`. `None` if the kernel has no huge pages.
    pub huge_pages: Option<String>,
    /// The tightest of this cgroup's and its ancestors'.
    pub memory_limit: Option<u64>,
    pub reserved_bytes: Option<u64>,
    pub cpu_limit: Option<f64>,
    pub link_speed: Option<u64>,
}

#[derive(Clone)]
pub struct Mount {
    pub device: u64,
    pub kind: String,
    pub options: Vec<String>,
    pub free_bytes: u64,
}

pub struct Disk {
    pub mount: Mount,
    /// `None` if the file system cannot go around the page cache.
    pub read_speed: Option<u64>,
}

impl Machine {
    pub fn probe(tiers: &Config, reserved_bytes: Option<u64>, addr: IpAddr) -> Self {
        let memory_tiers = [(Tier::Accel, &tiers.accel), (Tier::Ram, &tiers.ram)].into_iter();
        let memory_tiers = memory_tiers.filter_map(|(tier, config)| {
            let dir = &config.as_ref().filter(|config| config.cap_bytes > 0)?.dir;
            Some((tier, dir.clone(), Mount::of(dir).map_err(|error| error.to_string())))
        });
        let system = rustix::system::sysinfo();
        let huge_pages = text("/sys/kernel/mm/transparent_hugepage/shmem_enabled");
        let (memory_limit, cpu_limit) = own_limits();
        Self {
            memory_tiers: memory_tiers.collect(),
            asked_bytes: tiers
                .accel
                .iter()
                .chain(&tiers.ram)
                .fold(0, |sum, it| it.cap_bytes.saturating_add(sum)),
            memory_bytes: system.totalram * u64::from(system.mem_unit),
            has_swap: system.totalswap > 0,
            huge_pages: huge_pages.and_then(|all| Some(all.split_once('[')?.1.split_once(']')?.0.to_owned())),
            memory_limit,
            reserved_bytes,
            cpu_limit,
            link_speed: link_speed(addr),
        }
    }
}

impl Mount {
    fn of(dir: &Path) -> io::Result<Self> {
        let (dir, mounts) = (dir.canonicalize()?, fs::read_to_string("/proc/self/mountinfo")?);
        let (device, space) = (fs::metadata(&dir)?.dev(), rustix::fs::statvfs(&dir)?);
        let number = format!("{}:{}", major(device), minor(device));
        let lines = || mounts.lines().rev().map(|line| line.split(' ').collect::<Vec<_>>());
        // Btrfs gives each subvolume a number that no mount has.
        let fields = lines().find(|fields| fields[2] == number);
        let fields = fields.or_else(|| lines().find(|fields| dir.starts_with(fields[4])));
        let Some([.., kind, _source, options]) = fields.as_deref() else {
            return Err(io::Error::other("it is on no mount"));
        };
        let options = options.split(',').map(str::to_owned).collect();
        Ok(Self { device, kind: (*kind).to_owned(), options, free_bytes: space.f_bavail * space.f_frsize })
    }
}

/// Writes a file that has no name, and times reading it back.
pub fn disk(dir: &Path) -> io::Result<Disk> {
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
    let mount = Mount::of(dir)?;
    let file = match rustix::fs::open(dir, flags, Mode::RUSR | Mode::WUSR) {
        Err(rustix::io::Errno::INVAL | rustix::io::Errno::OPNOTSUPP) => {
            return Ok(Disk { mount, read_speed: None });
        }
        opened => File::from(opened?),
    };
    let mut buffer = vec![0; BLOCK_BYTES + ALIGNMENT];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    let block = &mut buffer[start..][..BLOCK_BYTES];
    fastrand::fill(block);
    let (written, _) = repeat(MAX_TRIAL_BYTES.min(mount.free_bytes / 2), |at| file.write_all_at(block, at))?;
    file.sync_data()?;
    let (read, took) = repeat(written, |at| file.read_exact_at(block, at))?;
    Ok(Disk { mount, read_speed: (read > 0).then(|| (read as f64 / took.as_secs_f64()) as u64) })
}

fn repeat(max_bytes: u64, mut step: impl FnMut(u64) -> io::Result<()>) -> io::Result<(u64, Duration)> {
    let (began, mut bytes) = (Instant::now(), 0);
    while bytes + BLOCK_BYTES as u64 <= max_bytes && began.elapsed() < MAX_TRIAL_TIME {
        step(bytes)?;
        bytes += BLOCK_BYTES as u64;
    }
    Ok((bytes, began.elapsed()))
}

pub fn own_limits() -> (Option<u64>, Option<f64>) {
    limits(Path::new("/sys/fs/cgroup"), &text("/proc/self/cgroup").unwrap_or_default())
}

/// Bytes of memory and cores, from either version of cgroups. `groups` is `/proc/self/cgroup`.
fn limits(root: &Path, groups: &str) -> (Option<u64>, Option<f64>) {
    let dirs =
        groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':')).flat_map(|(kind, path)| {
            Path::new(path.trim_start_matches('/')).ancestors().map(move |path| root.join(kind).join(path))
        });
    let number = |dir: &Path, name| text(dir.join(name))?.parse::<u64>().ok();
    let memory = dirs.clone().flat_map(|dir| {
        ["memory.max", "memory.high", "memory.limit_in_bytes"].map(|name| number(&dir, name))
    });
    let cores = dirs.filter_map(|dir| {
        let (quota, period) = match text(dir.join("cpu.max")) {
            Some(both) => {
                both.split_once(' ').and_then(|(a, b)| a.parse::<u64>().ok().zip(b.parse::<u64>().ok()))?
            }
            None => (number(&dir, "cpu.cfs_quota_us")?, number(&dir, "cpu.cfs_period_us")?),
        };
        Some(quota as f64 / period as f64)
    });
    // The first version writes "no limit" as the largest number that it has.
    (memory.flatten().filter(|&bytes| bytes < 1 << 60).min(), cores.min_by(f64::total_cmp))
}

fn link_speed(addr: IpAddr) -> Option<u64> {
    crate::interfaces::speed(&crate::interfaces::all().iter().find(|interface| interface.ip() == addr)?.name)
}

fn text(path: impl AsRef<Path>) -> Option<String> {
    Some(fs::read_to_string(path).ok()?.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_limit_of_any_ancestor_counts_in_both_versions_of_cgroups() {
        let root = tempfile::tempdir().unwrap();
        for (path, value) in [
            ("pod/memory.max", "4000\n"),
            ("pod/cpu.max", "max 100000\n"),
            ("pod/agent/memory.max", "max\n"),
            ("pod/agent/cpu.max", "150000 100000\n"),
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/old/memory.limit_in_bytes", "7000\n"),
            ("cpu,cpuacct/cpu.cfs_quota_us", "-1\n"),
            ("cpu,cpuacct/cpu.cfs_period_us", "100000\n"),
        ] {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), value).unwrap();
        }
        assert_eq!(limits(root.path(), "0::/pod/agent\n"), (Some(4000), Some(1.5)));
        assert_eq!(limits(root.path(), "4:memory:/old\n1:cpu,cpuacct:/\n0::/\n"), (Some(7000), None));
        assert_eq!(limits(root.path(), "4:memory:/\n"), (None, None));
    }
}
