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

It left four defects, which the second pass fixed: [H21d](bugs/H21d-readers-make-each-other-hash.md), [H20a](bugs/H20a-links-left-by-another-tier.md),
[R10b](bugs/R10b-warnings-after-an-eviction.md) and [W1f](bugs/W1f-failed-mend-is-not-repeated.md).

### The second pass

**Power cuts.** Another stress, not kept, put the disk tier on ext4 on a loop device, with room for two to four of seven versions, half of them coded. It cut the power
over 300 times, among readers, pins, evictions, prefetches to disk and to memory, restarts, and upgrades from fe1f93d. It checked each confirmed pin, that pinned copies stayed,
that what `ls` called whole loaded with storage gone, and the disk's real use every 10 ms. None of those failed, and use stayed under the cap. Only nine of the pins were made by fe1f93d.

**Python.** Five threads opened versions plainly and early, with timeouts and cancellations, while their agent was killed some 200 times. There was no wrong byte, name or size,
no hang, and no descriptor or lease left. Forks, `exec` and the plug-in for vLLM were left for [later](#run-and-the-python-package).

| found | how |
| --- | --- |
| [T4b](bugs/T4b-absent-pin-counts-as-staged.md): a pin with no copy counted as staged | the stress's own check made the same mistake |
| [L6d](bugs/L6d-doubtful-twin-ousts-a-synced-copy.md): a copy in doubt ousted a synced one | reading, then a real agent |
| [L13c](bugs/L13c-old-staged-copy-keeps-its-room.md): a staged copy kept its room for ever | reading, then a real agent |
| [L13d](bugs/L13d-promotion-displaces-what-was-staged.md): a promotion deleted a staged copy | reading, then a real agent |

## `run` and the Python package

**Read:** the whole package, and `run` but for its compile cache. **Run,** against a real agent whose store held a file back, with the package and without:
nine sets of Python's flags; other `sitecustomize` files, before ours, after it and failing; `fork`, `spawn` and `forkserver`, before an opening and after; threads, asyncio,
signal handlers, `exec`, daemons, copies of a `Model`, and no descriptors to spare.

| found | how |
| --- | --- |
| [W2i](bugs/W2i-older-workers-miss-late-files.md), [W2j](bugs/W2j-sitecustomize-is-passed-over.md), [W2k](bugs/W2k-stand-ins-say-no.md): more ways to take a late file for an absent one | reading, then a real agent |
| [W11d](bugs/W11d-python-daemon-loses-its-lease.md), [W11e](bugs/W11e-copy-ends-a-lease.md): a Python lease ended too soon | the same |
| [W11f](bugs/W11f-daemon-under-run-drops-its-lease.md), which is partly fixed: so did a daemon's under `run` | the same |
| [H25a](bugs/H25a-failed-load-hangs-a-pool.md): a failed load hung a pool | the same |
| [H27a](bugs/H27a-python-swallows-an-alarm.md): an alarm was swallowed | the same |

With those fixes, a load failed under 32 commands that swallow errors: pools of each kind, an `exec`, a daemon, asyncio, a fast timer and a handler that exits with 0, as process 1 too.
None went on without its file, `run` exited with 65, and nothing was left. Eight signals each reached asyncio once, whether sent to `run` or to its group, and through two `run`s.

A separate review then attacked those fixes, as each bug's file says. Python 3.14 was not tried, and PyPy was only started. On 1ed3a99, at a load of 70 to 90, the Python suite passed 9 times of 9:
four plain, one on two cores, and four on two cores with 8 or 16 tests at once. So did four tests on real engines: two that wait without the plug-in, and two in which `vllm serve` was gone 10.3 and 10.4 s after `run` gave the cause.

## Many nodes

**Read:** the store's publishing, records, trails, tags and directory backend; `crates/registry` but for its wire format and logins; the changes to `crates/model`;
rollouts and fleet commands; and the relay's reads from storage.

**Stores.** Some 20 histories were each loaded from a directory and over plain HTTP: this build and fe1f93d publishing in turn, moved links and folders, withdrawal and
publishing again, twelve publishers that also tag, two halves in two places, a damaged record, and the longest names. Nothing was tried on NFS or a real bucket.

**Rollouts.** Three agents and one etcd went through a crash of all, swapped addresses while etcd was down, a rollback, and an etcd that was frozen, full and emptied,
with pins, and mostly with a rollout on hold. Every exit code was true. A random stress, not kept, mixed rollouts of three versions and three lifetimes with cancellations, pins,
evictions, wiped agents and restarts of etcd. After each step, `status` had to list just the last rollout, and a wiped agent could hold no other version.
That failed within 108 steps before the fix to L8d, and in none of 307 after it.

| found | how |
| --- | --- |
| [L8d](bugs/L8d-replaced-rollout-returns.md): a replaced rollout came back | reading, then real agents |
| [L7b](bugs/L7b-old-place-has-no-note.md): an earlier build's folder was lost | the histories |
| [L10a](bugs/L10a-two-rollouts-at-once.md): in a directory, two rollouts at once both stood | reading, then a test of the registry |

**Why `publish` is slower.** It hashes a folder in tmpfs twice ([T17](bugs/T17-publish-misses-changed-file.md)), and waits for files that are not yet on disk ([L1](bugs/L1-publish-lost-in-power-cut.md)).
Large files that are on disk take as long as before.

## Sources and buckets

**Read:** all of `store/src/source/`, the listing of buckets, and the logins of buckets, web servers and registries. The rule was that `publish` takes exactly the files that were meant, or fails and says why.

**Tried,** with the real binary against imitated servers: some 20 artifacts with repeated, clashing, escaping, linked and empty entries; five listings of the hub; ten of buckets, with odd keys and
pages; five settings for a bucket's login, and four of Docker's. No secret was printed, and no bucket's credential was ignored. No real hub, registry or cloud was reached, and GCS and Azure were only read.

| found | how |
| --- | --- |
| [T13a](bugs/T13a-more-listings-cut-short.md): a bucket's first page, or a mirror's top folder, was taken for the whole | reading, then the binary |
| [T15b](bugs/T15b-layers-that-mean-two-things.md): layers that mean two things, and two that were left out | reading, then the binary |

**Left as it is.** A layer named `sub/x.tar` is unpacked at the top, by the names inside it. A password in Docker's `auths` wins over `credsStore`, so a stale one fails the login, aloud.

## Rollouts again

**Read:** the rollouts of `crates/agent`, and their starts, endings and leases in `crates/registry`, after the fixes L8f, L8g and L9e.

**A random stress,** not kept, ran three agents, with one etcd or a directory. Eight histories at a time drew from three sound and two spoilt versions, lifetimes from 3 s to 2 hours, cancellations and evictions.
Meanwhile agents were killed, paused and wiped, and etcd was killed and stalled. No cancelled, replaced or expired rollout could be listed, nor a cancelled or replaced one staged by a wiped agent, and no eviction undone.
The last sound one had to be listed and staged, unless a later start's outcome was unknown.

Some 4,000 steps found nothing. Reading gave [L8h](bugs/L8h-cancelled-while-the-target-is-away.md). The stress found that too, once in 900 steps, when it was made to cancel while a target was down.
With the fix, 2,600 such steps found nothing. An earlier run had one false alarm: faults came so fast that no listing was whole, though the logs show the version staged. A check that is overdue now holds off further faults.
