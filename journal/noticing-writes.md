# Noticing what root does to a tier

## The problem
A review of 0de7aac gave readers wrong bytes in two ways, and made the agent overwrite a file outside its tier in a third.
A half-filled file that was deleted came back with zeros where its marked chunks had been. A write through a mapping changed
no time on a tmpfs, so the stamp of [local-users](local-users.md) missed it. And mending opened whatever was at the file's path,
so it followed links, and failed for good if the folder was read-only.

The wrong principle was the same in the first two: *a file is sound unless it looks changed*. Unfinished files were not
even looked at.

## The rule now
A file is trusted only while it has been watched without a break since it was empty, or was last hashed (`tiers/tracking.rs`).
Whatever breaks the watch costs one hash of that file. That includes our own ignorance: no inotify, no descriptors, or an
agent that was killed while filling it.

| way to notice a write | verdict |
| --- | --- |
| Hash for each reader | Right, but 640 GB takes tens of seconds. It is what is left when inotify cannot be had. |
| Prevent it: the immutable flag, or seals | The first needs a capability. The second works only on a `memfd`, which has no path and dies with the agent. |
| Hold a read lease on every file | The kernel would tell us *before* a writer opens it. But it takes a descriptor a file, keeps deleted files' memory, blocks the writer for 45 s if the agent is paused, and cannot cover a file that we are filling. Not built. |
| **inotify, a lease taken for an instant, and the change time** | Each covers what the others miss: a writer that has gone, one that is still there, and what was done while no agent ran. |

The trouble with inotify is that it does not say who wrote, and we write these files ourselves. But a folder's watch reports only what
is done through a name in that folder. So the agent opens a file by a second name, elsewhere, and unlinks that at once. Its own writes then
go unreported, and every event is someone else's. Root can do the same to a half-filled file, by a link or through `/proc`, which [W8](bugs/W8-write-through-second-link.md) and
[W8b](bugs/W8b-root-inside-the-agent.md) close. For a finished file the change time gives that away.

Mending now starts by making every level of the path a real folder of ours, and the file a plain one with no other name.

## What failed
At first a resumed file was hashed whole, on a thread of its own, once its last chunk had landed. The test that kills an early start at
every step caught that the file then opened late. Hashing what is already there *before* the load resumes is less code, hashes less,
and stops offering peers the zeros of a deleted file. A restarted agent pays for it: its half-filled files are hashed before it fetches.

The same test then failed once in a full run. A child that a process is starting holds copies of its descriptors until it runs its program, so
the lease took our own closed file for one with a writer, and the file stayed from early readers until the version was whole. An agent starts
children too: Docker's credential helpers. A file that has just been filled now gives such a writer half a second to go. Skipping the lease
there would have let a real writer's bytes through, and hashing on the spot would stall a thread that carries other streams.

That left a worse principle standing: *whatever is not finished by its last chunk is left to sealing*. One such file holds an engine
until the whole version is there, some 20 s at our scale, and nothing said so. It covered a changed file, a mended one, any error in
making the link, and every file if inotify could not be had (Linux gives a user 128 instances by default). Now such a file joins
a queue, which one thread hashes and shows in order. Rotten chunks go back to the running load. Each sign of a change is logged by name.

Someone who had not written this then tried 37 things on real agents, and gave a reader wrong bytes in three ways. Each was a gap in the rule.

- **A writer that was already there.** Root mapped a file by a second name and removed the name. The next reader had the file hashed, and the
  new watch was trusted, though that writer's end would be reported to no folder of ours. A watch that begins beside a writer now counts as broken.
- **The link from one memory tier to the other** was made once and never looked at again. It is now put right, as the version's own link is.
- **A tier's root was replaced by a copy.** The agent checked the old files through its handle, and then sent the reader to the new ones.
  It now takes up the new root before it checks.

Also, a named pipe among a replica's own files hung the agent, and a version's link that led out of the tier had files named `lease*` removed there.

A healthy server's engine once finished 21 s after its last chunk, and we suspected a false alarm here. We found none. A test with racing and
aborted fetches passes with or without the queue. In two runs of 96 nodes with 1,200 files and faults, nothing was logged as changed. In the
second, the links' own times gave each engine the same finish as its chunks' landing times did, within 0.1 s. The late engines had
each waited for a few chunks near the front that landed among the last.

## What it costs
The suspects were inotify and its thread, but our own writes raise no event. The cost was in paths: each went through `/proc/self/fd`,
and a file took some twenty. Those on a file's way in and out now use the `*at` calls on the tier's handle. In profiles of six agents in those
runs, walking paths fell from 6.9% of the CPU to 2.3%. Another 1.8% was the manifest adding up its files' sizes again and again.

## Evidence
`tests/tampering.rs` does eleven things to a file, at three stages, in one tier and spread over two, followed by a load, a scrub or a restart,
with and without capabilities.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/tiers.md) leaves out.

**When bytes are verified**

| when | what is verified |
| --- | --- |
| a chunk leaves the disk for a peer | that chunk |
| a chunk leaves memory for a peer | nothing here; the peer verifies it, and tells this node if it is wrong |
| a peer says that a chunk was wrong, or asks for one whose file is gone or cut short | that chunk, and if it is rotten, all of the version in memory. New readers wait meanwhile |
| a reader asks for a version that is in memory | any file that another process has changed in any way, has opened for writing, or has linked to. Stray files are removed. The rest is not read again |
| that reader has waited for anything: a hash, another version, or a compile cache | the same again, until a look finds nothing new |
| the agent starts | all that is in memory, since nobody watched it meanwhile. A version's new readers wait for that |
| a file's last chunk lands | that file, if it was changed while it filled, was mended, or could not be watched. Early readers then get it at once |
| a load resumes | the files that were changed since they were last looked at. After a restart it fetches meanwhile |
| a version has readers | within a second, any of its files that another process has written, replaced or deleted. Writes through a mapping are looked for in 64 files a second |

A rotten chunk is dropped, and counted in `rotten_chunks_total`. The version is then unfinished: the next load fetches just
those chunks, and writes them in place once they are verified, so it needs no extra room. Until then, opening their file
waits in [the gate](../docs/guides/first-token.md#the-fuse-mount), or without one fails with ELOOP. If the version is leased, the agent begins that load at once, unless root has put files of its own there, and repeats it if it fails.
A file that root has deleted or replaced counts against its tier for as long as a reader holds it. If that leaves no room to fetch it again,
the load fails, and says to restart the readers.

**Dates**

A file's modification time comes from its version, so `rsync` and other tools that compare sizes and dates tell versions apart. It is the same on every node,
in parts, gates and volumes: the start of 1981, plus a quarter of the digest's first eight hexadecimal digits in seconds. Folders have the start of 2000.

**After a failure**

| failure | what happens |
| --- | --- |
| The agent restarts with one memory tier off. | The other part of a version that lay in both is kept, and counts as used, until its room is needed. |
| Root gives a model's files away, as with `chown -R`. | The next load fetches them again. Unless the agent is root it cannot remove the old ones, which count against the cap. If that leaves no room, the load fails, and names the folders to delete. |
| Root makes a model's files immutable. | They are served if they are sound. A spoilt one is set aside and replaced in the same way. |
| The agent is forbidden even that. | The load fails. That copy is dropped once it has no readers, and the next load makes a new one. A pinned one stays until `unpin`. |
| Files cannot be removed. | Their space stays taken, and the agent tries again every second. |
