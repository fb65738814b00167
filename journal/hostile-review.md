# A hostile review of the fixes

Many fixes were written at once. This looked for bugs where they meet.

## One node

**Read:** all of `crates/cache`, the agent's loads, socket, start and rollouts, and the Rust client, for races and broken invariants. Of `run` and the Python package, only how they ask and wait.

**A random stress,** not kept, ran real agents on six small versions and tight caps, about 70 times for a minute: some 16,000 readers and 800 restarts.
It mixed plain, `--early`, `--with`, `--tier accel`, `--no-wait`, timed-out and killed readers with pins, evictions and prefetches. Beside those it drew from SIGKILL, SIGTERM and SIGSTOP;
root writing, cutting and deleting files; a full or frozen ext4; upgrades from fe1f93d and back; other caps or tiers at each start; no inotify; 800 files a version; and a peer.
It checked each reader's bytes, that running readers were mended, each confirmed pin, disk copies after a wipe of memory with storage gone, the memory caps (in runs without tampering or changed flags),
that every command ended, and that no file, descriptor, watch or mapping was left. It cut no power, and did not measure the disk's cap.

| found | how |
| --- | --- |
| [L13b](bugs/L13b-restart-displaces-disk-copies.md): a restart deleted disk copies | the stress |
| [L6c](bugs/L6c-unread-copy-ousts-its-replacement.md): of two disk copies, the worse was kept | reading, then a real agent |
| [W1c](bugs/W1c-mended-as-a-seal-ends.md): served before a mended file opened | reading, then a test of the cache |
| [W1d](bugs/W1d-mending-clears-an-offered-lease.md): an offered lease was cleared away | reading, then a test of the cache |
| [W1e](bugs/W1e-early-copy-with-a-whole-twin.md): an early reader's copy was never mended | reading, then a real agent |
| [H21c](bugs/H21c-prefetch-keeps-a-readers-claim.md): a prefetch did not yield | reading, then a real agent |

The stress met no wrong bytes, lost pin, passed cap, hang or panic.

**Seen, and left as it is.**
- Without inotify, readers of a set can make each other hash again. Two of eight once waited 4 s for what takes 0.2 s. Tries to make that last failed.
- Turning the accelerator tier on or off leaves dangling links in the other tier's root, one for each version. They take no pages.
- A lone agent warns that its domain "has read chunks from storage again" when it loads a version that it has only just evicted.
- From reading: a mending load that fails is tried again only by the next reader, loss or agent.
