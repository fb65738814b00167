# S13b. Manifests of 33 kB, and unread answers, took gigabytes
Status: fixed

**How it showed.** Each unpacked to 32 MiB of headers. Queued loads of 100 such versions took 3.2 GB, and 16 answers to `describe` that nobody read took 3.8 GB.

**Found by.** A separate review of the security table, on real processes.

**Cause.** [S13](S13-large-manifests.md) counted a manifest only while it was being read. An answer was three copies of the header, two of them six times as long.

**Fix.** Manifests whose versions are in no tier share 1 GiB for as long as anything holds them (`relay/src/peers/loose.rs`). One needs four times its size to be free, so large ones
leave room for smaller. An answer is written in pieces, straight from the manifest. The same attacks now peak at 1,136 and 102 MB.

**Test.** The two in `crates/cli/tests/cluster/local/manifests.rs`, which fail without the fix.

**Cost.** A load or a rollout is held up if about fifty versions of 640 GB are already waiting on its node, and one user can bring that about.
The manifest of a version that has been admitted counts only against its tier, which may be a large disk.

**Review,** by a separate review. Sixty versions with manifests of 30 MiB loaded in turn with no refusal. A node whose allowance was full refused at once, held up no peer's load of the same version, and had room 0.1 s after the waiting loads left. A rollout that is refused so stays failed on that node. The answers in pieces were only read.

**Second fix.** Such a load failed, where it should wait. A load or a rollout now queues, holding no manifest, and fetches its own again whenever the others shrink. `--no-wait` exits with 75.
A load of several versions gave up after 16 tries: see [S13c](S13c-set-gives-up-waiting.md).
The test is `the_manifests_of_waiting_loads_share_one_allowance_and_leave_room_for_smaller`.
