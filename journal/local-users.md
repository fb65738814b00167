# Other users on the machine, and memory that changes

The first design trusted everything on its own machine. A set of short scripts showed what that cost: an unprivileged
user could swap a tier's parent and have a root agent overwrite any file, stand in for the agent, hang every `run`
with one `flock`, or fetch a private model over loopback. An agent short of descriptors evicted a model under its
reader. Bytes that changed in memory went to every later reader with exit code 0.

The tests are in `crates/cli/tests/cluster/local/`. They use only the binary and the socket, so the same tests were run
against 7e4c547: 26 of the 27 fail there. (The scrub's test fails only for want of its flag.) The one that passes guards
against a mistake that the fix nearly made, described below.

## Paths
Handles alone are not enough, because readers open their files by path. Checking ancestors alone would be enough if
nobody ever changed a mode. So the agent does both. It reaches a tier through `/proc/self/fd/N`, wrapped in a type that
keeps the handle alive. The alternative, `openat` everywhere, would have changed every call and the `Device` trait, for no
more safety: below the root, only the agent's user can write.

A handle to a deleted folder is useless for ever, where the old code simply made the folder again. Cleaners of `/dev/shm` do
delete it. So the root is renewed under the same descriptor number.

Refusing an unsafe path turns an attack on bytes into an attack on start-up: whoever makes `/dev/shm/chainload` first
keeps the agent out. So the default moves aside, and so does the peer port if another user holds it. A socket that the
operator puts in `/tmp` itself cannot move, since clients must find it. That gets a warning.

Looking for relatives found three more: the state folder beside the socket, the socket's own lock file, and
`--registry-dir`, whose sweep of dead entries would have emptied any folder that a link pointed it at.

## Locks
Anyone who can open a file can `flock` it exclusively. The options for the lease were:

| option | why not, or why |
| --- | --- |
| give the lease file the socket's group | a user who may load could still hang every other reader |
| `fcntl` read locks, since a write lock needs write access | breaks every existing client, and strangers could still hold a lease |
| pass a descriptor over the socket | awkward in many languages, and `/proc/self/fd` reopens it |
| **a file for each reader, with a random name, in a folder that nobody can list** | the protocol is unchanged, and the lock never has to block |

The tier's own lock needed only a mode: nobody else may open the root.

## Who answers the socket
"Root or myself" would refuse the systemd unit, whose agent has its own user. "The owner of the socket's folder"
would accept whoever made `/tmp/chainload` first. The rule that separates them is how the user got there: by
a folder that root gave it, or through one that anybody can write. A folder in `/tmp` that root made and then gave away looks the same as a
stolen one, so it needs `CHAINLOAD_AGENT_UID`.

## Readers that write
Read-only folders stop the agent's own user, but not root, and in containers most readers are root. The immutable flag would stop
root, but needs a capability, and leaves files that `rm -rf` cannot remove. Hashing at each `run` would turn a restart of milliseconds into
a minute. So files get a fixed modification time, and `run` costs one `stat` for each. The state is in the file system, so it needs
no record and survives a restart.

## Mending
The old answer to rot in memory was to drop the replica. With a live reader and room for only one copy, the next reader would then wait
for as long as the first lives. So rotten chunks are forgotten instead, and the replica is an unfinished load again. That reuses resuming, and
adds one rule: a file that readers can open is written only with bytes that are already verified.

A peer's accusation costs the accused one hash. Checking the whole version each time would let one bad network card keep its neighbours hashing.
The first version of this check deadlocked, because a `while let` kept a lock's guard. The test with a corrupting relay caught it.

## Leases
The root of both bugs was `Option`: "could not read" and "dead" were both `None`. Now death needs the kernel's word, from
`/proc` or from `kill(pid, 0)`. The price is that doubt keeps memory: a version that spans both tiers stays, with a warning, if the tier
with its leases has vanished.

## Many files
Sealing ran on the agent's one thread, and an empty file was charged nothing. Now a large directory is sealed on another thread,
and each file and folder is charged 1 KiB. With 200,000 empty files, on a busy machine, alternating three times:

| | 7e4c547 | now |
| --- | --- | --- |
| slowest `/healthz` during the load | 1.17, 1.25, 1.57 s | 0.09, 0.09, 0.15 s |
| charged | 4 MB | 209 MB, where the kernel's slab grew by about 190 MB |
| the load itself | 1.3, 1.3, 1.6 s | 2.6, 2.5, 3.5 s |
| a second `run` of 40,000 files | 7, 6, 9 ms | 132, 130, 182 ms |

The last row is the price of the stamps: some 3.3 µs a file, which would be 4 ms for a checkpoint of 1,200.

## Found on the way
The black-box checker caught `evict` answering 2 ms before its files were unlinked. It had always been able to, and now waits for them.

## A second attack
Someone who wrote none of this then attacked it. Every hole was a relative of a closed one, and most lay in features that were newer than the
fixes. The times are another user's wait for a small model, on a busy machine.

| attack | before | cause, and what changed |
| --- | --- | --- |
| 500 loads, each `--with` 31 more | over 25 s, now 0.02 | each offer checked every lease. Sweeps are now amortised, and each user has an allowance of descriptors |
| 500 connections that load a cached version of 1,200 files in a loop | 19 s, now 0.1 | all sessions share one thread. A user now gets half of it, in short turns |
| 500 loads of a version of 40,000 files; or 500 `ls` beside 18,000 `flock`s | over 20 and 15 s, now 5 and 0.03 | they took all 8 blocking threads. Those who ask together now share one |
| 200 wrong names for the right digest | over 25 s, now 0.7 | each wrong name took its turn first. A retry now looks for a name that is published |
| paths 900 folders deep | 1.1 s, now 0.01 | the quick check on the agent's thread counted files, and not folders |
| `sed -i` by root under `run --early` | the next reader got the edit | only `model/` was swept |
| swapping files for links during `publish --upload` | 171 of 200 uploads were a file of root's | it listed without following links, and then opened by path. It also uploaded what `--exclude` left out |
| locking a dead agent's entry in `--registry-dir` | a ghost in `status`, and in the seat | entries were readable |

By reading only: a user who had answered the socket in `/tmp` could move a file of root's into its place before the client looked. Both clients now
require that what is there belongs to whoever answered.

## Made-up digests
A third attack asked for random digests, 32 to a request, and hung up. Each started a session in the relay, which lasts for seconds and runs outside the user's half
of the thread. Once they came faster than they ended, none ended: the agent grew to 5 GB, and every other load timed out, even minutes after the attack.

A limit on the agent's sessions would have let one user take them all. So each user may start 128 searches for a manifest at once, and then ten a second.
A version that the node has, or is already looking for, costs nothing. Beside the same attack, another user's loads took 0.2 to 0.4 s, and the agent 33 MB.
Floods of `status`, of tags, of short digests and of 14,000 leases each cost that user under 0.7 s.

## What is left
- A bit that flips in memory without a write reaches readers until a peer or the scrub meets it.
- A running reader sees what root writes into its files, until the next load mends them.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Who may do what**

Run servers as another user than the agent, and not as root: they can then read cached files but not alter them.
Only those who may write to the socket can read them. The agent sees a client's primary group, and those that the agent's own group database lists
for its user, so in a container make the admin group the primary one.

## Rare cases in 0.4.0

**Ports.** If another user has taken its port, the agent warns, and listens on and advertises another. If every port is taken, it serves its own
readers, and peers once its port is free. It serves metrics once their port is free.

**Who answers.** A client asks the kernel which user listens on the socket. It believes root, its own user, and a user
who can only be there by their leave, such as the owner of `/run/chainload`. It refuses anyone else, with exit
code 77, unless `CHAINLOAD_AGENT_UID` has that user's number. A user namespace shows all the users that it does not map as one, 65534.
What has that owner is not believed in a shared folder, such as `/tmp`.

**The gate.** `chainload gate` serves only root and its `--user`. For them it mounts read-only, and only on folders that they own in a `chainload-*` folder of
their own. It reaches files with their rights, and makes only their files on a tmpfs immutable. Keep its socket from readers that are root.
At their word it kills the processes that are inside one of their gates, which the agent asks for once that gate has died.
It reads nothing from the network. `chainload-TIER/` decides who may enter a gate.
Whoever may enter can have the gate's device put in an io_uring of their own, which the gate has first restricted so that it can only keep the device or let go of it.
A holder that will not let go [delays the end of a dead gate](holding-the-device.md#any-user-may-hold-it) by seconds.

The agent needs one inotify instance, a watch for each folder of a model, and one for each file that it is filling. It keeps up to 2,048 more on finished files. If it cannot get them it warns, and hashes
each file when its last chunk lands, and again for each reader. `--early` still works.

If someone has taken the default tier, `/dev/shm/chainload`, the agent uses `/dev/shm/chainload.home-*`. It works in its tiers through open handles, and never writes through a link. A file has no name in a model's directory until every chunk of it has been verified. Agents with no secret, on loopback, share one that the first makes in `/dev/shm/chainload`.

## The socket's limits in 0.4.0

The agent closes a connection that it has waited on for 30 s. It keeps 512 connections at once. To take another, it closes
one of the user who has the most: the one that has been silent the longest, or else the newest. Begin again, as after a restart.
It also closes one that sends a request of over 64 KiB while 64 others have.
One user's requests get at most half of the agent's thread, and its loads may ask for up to 256 extra versions (`--with`) between them.
It may ask for 128 versions at once whose manifests the node lacks, and then for ten a second.
Each range in `/etc/subuid` is one user. All users but root and the agent's own together get three quarters of the thread, and four users' share of such versions.
Past any of these limits, its requests wait for each other.
