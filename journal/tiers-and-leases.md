# Tiers and leases

Figures are from a 32-core virtual machine that was busy with other work (load average 40 to 70).

## One mechanism for every move
A version has replicas, each a folder with a record, a mark for each verified chunk, and the data. Fetching,
promotion, demotion, writing behind to disk and reusing a base model's chunks are all the same act: reserve a new
replica, and fill it through slots that hash what they receive. A replica that another has overtaken is dropped
afterwards. So no move has a state of its own to recover, and no route into memory skips the checksum. The price is
that a move needs room for both copies, so two versions that fill a tier each cannot swap without one going to disk.

## A reader does not wait for a large demotion
The first version always cleared the accelerator for a new load, and promoted on every hit. Copying between memory
tiers then measured 4.25, 5.51 and 5.68 GB/s, which extrapolates to about two minutes for 640 GB: more than the
fetch, and paid even by a warm restart. A plain `run` now accepts at most 1 GiB of copying, and is otherwise served from RAM.
`--tier accel` and prefetches move any amount. Overlapping the demotion with the fetch would be better, and is not built.

## Decisions apart from files
The ledger used to call `flock` and walk folders itself, and a waiting load was an async loop with its own clock, so the
simulator could not check promise 3. Now the ledger reaches the machine through the `Medium` trait, and a load's place in
the queue is a `Ticket` that is polled with the time. A lease stays a question put to the medium rather than an event,
because the kernel announces neither its start nor its end, and "end the leases if there are none" must be one act.
[The simulator](simulator.md) found one bug in this code, which was already suspected:

## Overlapping leases and a queued load
A cached version needs no space, so its readers never queued, and if their leases always overlapped, a load that needed
that space waited for ever: 102 of the first 1,000 crowded seeds. Making them queue is the usual cure, and worse. A
server's restarting worker would wait for a load that waits for the server, which may be waiting for that worker. The
agent cannot tell the two cases apart: `flock` says that there is a lease, and not since when.

So it tries, and gives up. After 30 s at the head of the queue, the next reader to pass starts a **drain**: readers of
the versions in the way are held back for 1 s. If that is not enough they go on, and after at least 30 s, and no sooner
than the drain was long, the next gets twice as long. Simulated on one host, where a fetch takes 25 s:

| seconds waited by | readers never wait | readers queue | **drains** |
| --- | --: | --: | --: |
| a load behind overlapping leases of 1 s | for ever | 26 | 56 |
| of 10 s | for ever | 35 | 166 |
| of 100 s | for ever | 125 | 497 |
| of 1,000 s | for ever | 1,025 | over the hour that a run may take |
| a worker that restarts three times, while a load is stuck behind its server | 0 | until the server has exited | 0, 1, 2 |

The middle column is a drain that never ends. A drain with a fixed length starves the load again as soon as leases are
longer than that. With real processes, one run, and a new 3 s reader every second, the load got in after 63 s and no
reader waited over 2.1 s.

The price was that beside a load that could never get in, each restart waited twice as long as the last. Each reader now has
a lease file of its own, so the two cases can be told apart, and [drains wait for leases to turn over](bugs/H4-hopeless-drains.md). A pinned version's readers never wait, since
it would not be evicted anyway, and a queued prefetch holds back nobody.

A prefetch can therefore wait until its rollout expires, and we left it so. A drain would delay servers, to evict the version
that they use for one that nobody has asked to read. What was wrong is that it kept its turn: a nightly rollout with no
room held up every later one, however small, for its 24 hours. Now they pass it.

## The disk is one file a version
With a file for each model file, damage that touches every file would cost up to 1,200 chunks. With one data file
it costs one. The record is stored twice and the marks are only hints, so a flipped byte in each costs nothing; a test
repeats that twelve times over.

Promotion of 4.3 GB with the page cache dropped, every byte compared afterwards (`--example promotion`), against
`fio --direct=1 --bs=4m --iodepth=8` on the same disk in the same minute:

| | runs, GB/s |
| --- | --- |
| promotion, 8 threads, verified | 2.00, 1.76, 1.91; later 1.93, 1.92, 1.91 |
| fio | 2.25, 1.70, 1.75; later 1.64, 1.97, 1.48 |

Buffered reads already match this disk, so direct I/O was not built. A faster disk may need it.

## A warm run at true size
`--example true_size` fakes a cached 640 GB version in 1,200 **sparse** files with 153,600 chunks. Reserving it took 23 ms.
Against a real agent, `chainload run … -- true` took 3.0 to 4.0 ms (medians of three sets of 50; the worst was 5.0 ms).
From starting the agent to the end of the first `run` took 70, 47 and 46 ms, with 11 MB of heap. Recovery trusts the marks in memory, and
checks only each file's size and that the machine has not rebooted.

## What the tests showed
- **The race** (`crates/cli/tests/cluster/pressure.rs`), run once for 300 s: 4,567 readers checked their bytes, 884 were
  killed, the agents were killed 360 times, and there were 4,518 evictions and 568 demotions. No wrong byte, no SIGBUS, no
  tier over its cap, nothing left over. A second run, of 240 s on the finished crate, was as clean (4,304 readers, 309 agent kills).
- **With the lease check removed** (`Leases::while_unheld` made to ignore locks and ties) it failed three times out of three, in 0.4 to
  1.2 s, with "the files went while leased". The mapped bytes were still right, since eviction only unlinks. A reader that
  checked only its mappings would never notice a missing lease check, which is why this one opens its files again.
- **A kill at each step**: a script of loads, a demotion and evictions is killed at each of about 120 points. Every version that had loaded is
  still whole afterwards, and nothing leaks. This covers a killed process, not power loss; for that, tests truncate and zero
  the data file under its marks.
- **Full file systems**, by hand, on tmpfs mounts smaller than their caps: a full disk tier logged a warning and the load
  succeeded; a full memory tier failed the load with "No space left on device" and the agent lived, because pages are
  asked for with `MADV_POPULATE_WRITE` before they are written.
- **The external judge's `tiers` scenario** passed three runs of three, on kernel-shaped links with 100 MB models: 0.10 to 0.16 s after a
  reboot with no network (the disk's page cache was warm), 1.0 to 1.1 s for a 10% fine-tune, and 0.13 to 0.23 s under churn.
- **One test was wrong.** It pointed the data file at `/dev/full` and waited for a write error, and once waited for ever. In 19 of 300
  runs the cache had found the replica all rotten and replaced it with a sound one before any write, which is right. The test now lets the
  writer take the broken replica first, so the error always happens; its assertions are the same.

Reading the code found two faults that no test had. A send to a frozen peer could keep an evicted file, and so its
space, for the relay's five-minute timeout; it is now given up a second after the eviction. And under `/dev/shm` another user
could have planted the tier's folder, with false marks or as a link; the agent now refuses a folder that is not its own.

## A disk that hangs
A read that is stuck in the kernel cannot be cancelled. It used to hold its chunk's slot, so the load waited for ever. A holder
kept offering chunks that it could not read, so its peers waited too. A prefetch to disk wrote on the agent's only thread, and an
agent could not start. Now these calls go to a helper thread that holds nothing, and are given 5 s for 4 MiB. While one is overdue, the
disk's chunks count as absent. Tests put a named pipe in a file's place; with the time limit taken away, five of them hang.

By hand, on an ext4 loop device frozen with `fsfreeze`, which stops writes only (one run each, 100 MB models):

| | before | after |
| --- | --: | --: |
| a load that must evict a version on its way to disk | 5 to 6 s | 5 to 6 s |
| a load of a version that was being prefetched to disk | killed at 20 s | under 1 s |
| starting the agent, and a load | killed at 20 s | 6 s |
| `pin` or `unpin` | killed at 20 s | an error after 5 s, and then at once |
| `evict` of a version on its way to disk | killed at 20 s | an error after 15 s |

A load that has given up on the disk goes back to it if the disk returns and nothing else delivers. Our first try restored beside
the stalled fetch, and never finished: reads of unreachable storage held the slots. Now the fetch is stopped first.

It costs promotion a copy. With a new thread for each piece (811730f), nine promotions of 4.3 GB ran at 1.27 to 1.50 GB/s, against 1.65 to
1.86 before. Smaller pieces and more threads were slower, and asking the kernel to read ahead did little. With one helper for each reader, six ran at 1.34 to 1.82 GB/s
(median 1.63), alternating with 1.61 to 1.98 (median 1.77). Reading straight into the slot would be quicker, but a read that woke
late would then write into a model that readers have mapped.

A prefetch to disk had four waits left with no limit: making its folder, copying from memory, waiting for a hung backup of the same
version, and the final sync. Each now fails. A sound disk may need minutes to sync, so that goes in pieces of 128 MiB with 20 s for each.
Backups keep no limit, so that a slow disk still gets its copy. A failed prefetch's folder is not measured while the disk hangs, since that
is done under the ledger's lock. Of five new tests, three hung before and two failed. On the frozen loop device (one run, 300 MB) a prefetch
failed after 5.1 s, a reader of its version was served in 0.2 s, and after the thaw it staged and left no stray folder.

## The leak check raced
`check_nothing_leaked` lists the versions and then evicts each. In between, one version's backup can displace another that is only on
disk. A history made to provoke that failed 18 of 300 runs. The check now passes over such a version if it has gone before its turn, and
1,000 runs passed. That left the moment between its `unpin` and its `evict`: 4 of 2,000 runs of such a history failed, and 3,010 of
4,000 once `unpin` went through the watchdog's thread. The cache was right to say "not cached". The check now evicts what is in memory,
waits for the backups to end, and evicts the rest, and it excuses nothing; 3,000 runs passed. Reading for this found a real race:
`pin` and `unpin` failed if one of the version's replicas was being removed just then, as after a promotion.

## A cap passed for want of descriptors
The checker saw this once, at a time when its limit on descriptors could strike while an agent was still starting. Two tests of single
steps had found nothing more. A random history of loads and restarts, under a limit that changes at each step, failed at once: 417,792 bytes
were in the tier, and 147,456 were charged. A starting agent took "cannot open" for "not there". It passed over a tier that it could not list, and
took a replica whose record it could not read for debris, of the size that it could see. Now a shortage of descriptors or memory stops the start.
1,000 steps then passed. We cannot show that this is what the checker saw.

## A coded copy is charged for what it takes
A copy on disk used to keep its raw size as its charge, a third more than BF16 takes. Now it is measured once nobody is writing it. The danger is a copy
that only looks whole, as after a power cut: it measures small, and grows when it is mended. So a claim no longer raises a charge by itself, and no
chunk is written unless the whole raw size is reserved. Reserving only the rotten chunks would spare an eviction now and then, but needs a second
kind of charge, and was not built. A new version still needs its raw size while it is written, since nobody knows beforehand how well it will code.

## Known gaps
- With memory for one version and no disk, a fine-tune's base is evicted before its chunks can be reused.
- Two more have been closed since: [H9](bugs/H9-hung-disk-measured-under-the-lock.md) and [H9b](bugs/H9b-prefetch-queued-on-a-hung-disk.md).

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/tiers.md) leaves out.

**Tiers and leases**

The agent works in a folder `chainload-<tier>` under each directory, and locks it against other agents. Mount
the memory tiers with `huge=within_size`, and make each file system at least as large as its cap. The agent
warns at start if a memory tier is not in memory, or is smaller than its cap. It refuses a directory

Beyond the model's size, allow 5 KiB a file and 33 bytes a chunk, and about twice that on disk or when spread. Add the size of the
safetensors headers, which the manifest repeats.

A cap counts whole reservations, rounding to pages or blocks, manifests, evicted files that the agent still has open, files that root has put
beyond its removing, and those that root has deleted or replaced under a reader. It cannot count a file that a process keeps open after its lease has ended.
Files that a stopped gate keeps stay charged, and a load that needs their room waits until that gate is continued or killed.

**Where a version goes**

- Unleased versions are **demoted** from the accelerator to RAM to make room, and from memory to disk. A plain `run` demotes at most 1 GiB, and past that goes to RAM itself.
  It waits for another load's demotion only if it has no room without it, and takes the accelerator from a rollout with `--tier accel` only if it has no other room. `run --tier accel` and `prefetch` demote whatever it takes.
- Only `--tier accel` **promotes** a version from RAM, and waits for that even under `--early`. Other readers get the best whole copy that there is.
- A part stays in the accelerator even if RAM has more of its version. If a spread version has all of a part's files there, `--tier accel` is served from those.
- A load takes room from a copy that it draws on last, and only as many files as it must.

**The path of a version**

Readers are given `names/NAME/DIGEST` beside it, which leads there, because engines choose a draft's method or a chat template by words in the path.
A `/` in the name becomes `+`. A version's 65th name on one node gets the plain path.

If a version is promoted while it has readers, the link moves to the new copy, and both copies stay until those readers have gone.
A `run` that was waiting meanwhile gets the new copy. The link does not move back while that copy is whole.

**Waiting for space**

The versions of one `run --with` wait together, and hold nothing until all of them fit. One of them that is cached stays where it is
if the others fit around it. If not, it is demoted, or else loaded again. What is cached and unleased decides only where they go:
whether they fit is worked out as if it were not there, unless all of them are in memory already. The lease of a reader that
[started early](../docs/guides/first-token.md) keeps the whole reservation, even across a restart of the agent.

| situation | what happens |
| --- | --- |
| a prefetch is in the way | the prefetch yields, and tries again later; fetches that it still has in flight after 3 s are given up |
| leases or other loads are in the way | it queues in order of arrival, and says which versions it waits for; `--no-wait` exits with 75 |
| a cancelled load's reads are still in flight | it queues until they have landed or failed |
| those ahead can use only one memory tier | a reader that fits in the other passes them, and goes there; a drain still holds it back |
| pins are in the way, or files that cannot be removed | it queues, but later loads may pass it |
| idle files are immutable, and no gate can clear that | refused (exit 1); with `--gate-socket`, a reader first waits 30 s for the service, and a prefetch goes on waiting |
| leases are in a prefetch's way | the prefetch queues, perhaps for long (below), and later loads may pass it |
| larger than the caps | refused at once with the sizes (exit 73) |
| only its own version's pin is in the way, or leases that its reader says it has | refused at once, with what to release (exit 73) |
| so tight over both memory tiers that the search for a placement gives up | refused at once, with how much more would do (exit 1) |

Leases that always overlap cannot starve a queued reader. Once it has been blocked at the head of the queue for 30 s, and the
leases that were in its way have ended only for newer ones to take their place, the next reader of such a version or part starts a **drain**.
Those readers then wait (or exit with 75, under `--no-wait`), so that the leases can run out. A drain lasts about as long as the
earlier leases took to end: at first between 2 and 16 s, and then 2 to 16 times the last one, with at least 30 s between.
A lease that lasts, such as a server's, or a load in progress causes no drain, since none would help. `pin` a version whose readers must never wait.

A prefetch causes no drain, and goes after every queued reader: servers are never held back so that a version nobody
reads yet can replace theirs. So it waits for as long as their leases overlap, naming what is in its way, until its
rollout expires. Other prefetches pass it meanwhile. `--tier disk` needs no lease to end.
If readers keep evicting what a prefetch has fetched, it rests between tries: 30 s at first, and twice as long each time, up to an hour.

A load begins while its victims are still being unlinked. It writes only into the space that their files have already given back,
so the cap holds throughout. A file's space comes back all at once, so a victim of one huge file is waited for whole.

Versions that another of the same name has replaced are evicted first, in a rollback too, then the one that usually goes
longest between loads ([the comparison](eviction-policy.md)). What a live rollout wants goes last, unless a newer version has replaced it.
A rollout takes the idle files beside an earlier one's part before that part, on disk too. A victim that is still being written to disk
is given up to 5 s to get there.

**Leases and pins**

Every descendant of `run`'s command has the lease too, whatever user, session or environment it moves to. The command's parent is an idle process,
`lease-keeper`, which adopts orphans and holds the lock until the last has ended. So `run` returns with its command, and a daemon keeps its model; `ls` names the daemon.
A descendant cannot give the lease up. Start what should have none, such as a server's successor, from outside `run` or through a service manager.
If the keeper is killed, a `run` that is still there kills the command and all that it started. After `run` has returned, only a daemon's own descriptor then counts.

A lease is alive until the agent knows that it is dead. An agent that is out of descriptors evicts nothing on a guess.
If the agent restarts with another `--ram-dir`, it looks in the old one for the leases on a version
that spans both tiers. If that directory has gone, it keeps the version's other part, and logs which folder to delete.

`chainload ls` shows each version's tiers and lease holders. A version that is published under several names is listed under the first
that this node loaded, and answers to the first eight and the latest eight that it has loaded or pinned. It says "on disk" only of a copy that would survive a power cut.

**After a failure**

| failure | what happens |
| --- | --- |
| The node reboots or loses power. | Memory is refilled from disk, and each chunk is verified. What had not been synced is read back at start. Only what had not reached the disk is fetched, unless you [ask for more](../docs/concepts/tiers.md#after-a-failure). |
| Chunks rot on disk. | They are fetched again. Once peers have met two, the whole copy is checked. The manifest is stored twice, and mended from the sound copy. |
| Files on disk are deleted, or a record or its marks are spoilt. | The list of pins is put back within seconds. Each copy is checked once a minute, and by a prefetch. It is not "on disk" until its record, and what memory has of its chunks, are written again. A copy that has no record at start is kept, unless its room is needed and it is not pinned, and is listed again once its version is asked for. |
| Copies are restored into the disk tier's folder from a backup. | Each is taken up and verified once it has not grown for 10 s. One that the tier already has whole is removed, and so is one that has no room, unless it is pinned. |
| The disk tier's folder is deleted, replaced or mounted over. | The agent moves to the new one within a second, forgets the old one's copies without removing any, and reads the new one as at a start. It writes what is in memory there, and a prefetch to disk that is under way begins again. |
| The disk tier has no room for a version. | The load goes on, and the parts that are in use are written if they fit. The log, `status` and `versions_not_on_disk` say so, and it is written once there is room. For that, a version that is leased or pinned displaces those that are neither. Only a prefetch to disk displaces the files that a prefetch has staged in the last day, or whose rollout lasts. A restart, or another reader, does not change that. |
| The disk is full, read-only, or returns errors. | Loads go on without it, and show as above. Nothing is evicted from a disk that is read-only. It is tried again every minute, and by each new load. A sync that fails forgets all that it should have covered. |
| A read of the disk fails. | That chunk is fetched. It is also tried again, soon at first and then once a minute, and held again if it verifies. A copy whose record cannot be read at start is kept for the next agent, unless its room is needed and it is not pinned. Whatever is removed at start is logged. |
| It is large enough, but full, as when a process still has an evicted file open. | The load waits for room, and fails in the same way after 10 s in which none comes free. |

If the disk hangs, the agent waits 5 s, and then does without the disk tier until it answers. A hang that only a backup or a removal has met shows after about 25 s. Time in which the agent was paused does not count. Meanwhile:

- Loads and peers get their chunks from the network instead.
- A prefetch to disk fails with "the disk hangs", after 20 s if it is syncing. So does one that is queued for the disk's space, after 25 s.
- `pin`, `unpin` and `evict` fail if [the list of pins](../docs/concepts/tiers.md#the-state-directory) is on that disk.
- Otherwise `evict` frees memory, but fails, since a restart may undo it. Repeat it once the disk answers.

A disk that hangs or fails as the agent starts stays off until it works again, and `evict` fails meanwhile.
`ls` then says that the node may have more than it lists, as it does if the list of pins is lost. With `--fleet` or another scope it exits with 1. A memory tier that is off is only named.
While a disk hangs, stop the agent with SIGTERM. One that is killed keeps its ports until the disk answers, so the next listens on another, and has no metrics meanwhile.
Before Linux 5.9 it keeps its locks too, and no other can start.

A copy stays open for writing until it is synced, so the disk cannot be remounted read-only while a load is stalled part-way.

## Adding a real accelerator

Chunks reach the top tier through the [`Device` trait](../crates/cache/src/tiers/device.rs). Readers and peers reach them by path, so a device must present them as files, or add a way to pass its own handles.
