# What was seen once

The reviews of fe1f93d listed faults that had no reproduction, and hangs that only this journal admitted. Each is now fixed, gone, or a known issue.
"Gone" means that it did not come back when provoked as stated. Where the cause was never found, that is not a proof.

| what was seen | now | why |
| --- | --- | --- |
| A version that was whole in RAM failed to load while the accelerator's file system was full. | fixed | It still did: [H18a](bugs/H18a-failed-promotion-fails-a-cached-load.md). |
| A sync met ENOENT just after an `unpin`. | gone | A sync no longer lists the folder, and pins have left it ([L5](bugs/L5-pin-goes-with-its-copy.md)). None in 1,914 mixed commands with pins and prefetches to disk. |
| Loads failed after `chmod 000` of a leased file and its folder, and a restart. | gone | 16 of 16 were right, for four sets of paths, with the agent up or down. |
| A file 1,000 folders deep took 10 s. | fixed | [S12](bugs/S12-deep-paths.md) |
| The accelerator was 0.7% over its cap for a moment. | gone | Likely [W15](bugs/W15-scrub-holds-evicted-file.md). In those 1,914 commands, with scrubs and kills, 153,000 looks at each memory tier found at most 99.4%. |
| A restart with the accelerator off lost a pin, and the part in RAM. | fixed | L5 and [L6a](bugs/L6a-tier-turned-off-deletes-other-part.md) |
| An `unpin` with the disk tier off was undone. | fixed | [L5b](bugs/L5b-unpinned-version-is-pinned-again.md) |
| A pin was lost in a reboot after the disk had dropped its version. | fixed | L5 and [L13](bugs/L13-skipped-disk-copy.md) |
| Moving `--ram-dir` with its contents leaked a spread version's space. | fixed | [H18](bugs/H18-wiped-ram-tier.md). Repeated by hand: the space came back. |
| `prefetch` exited with 0 when a target was stopped. | fixed | [T1](bugs/T1-prefetch-succeeds-without-its-targets.md) |
| Passwords in an `--etcd` URL or a broken config file were logged. | fixed | [S15](bugs/S15-passwords-in-the-log.md) |
| One empty tag made `versions` list nothing. | fixed | [T12a](bugs/T12a-damaged-entry-hides-versions.md) |
| Python's `timeout=math.inf` raised, and a `config` key in the config file was ignored. | fixed | [H30](bugs/H30-long-socket-path.md) and [H33](bugs/H33-fleet-variable.md) |
| The test of `run --early` as process 1 once got 1, and not 124, within 0.2 s. | gone | None in 2,484 starts on four crowded cores. `unshare` itself exits with 1 if something kills its child, or if `/` is closed to its owner, which does not stop root outside a user namespace. The test now shows what was said. |
| A chunk that was read for a check was never reported (`views` 1000757). | fixed | [P8](bugs/P8-busy-lender.md). The seed is a test. |
| An early engine went on without a late file, and a daemon outlived a failed early load. Both were seen by hand. | fixed, but for native engines | [W2](bugs/W2-engines-take-late-for-absent.md), [W2a](bugs/W2a-native-engines-take-late-for-absent.md) and [H25](bugs/H25-daemon-outlives-failed-load.md) |
| A far node took 71 s behind a flooded mate. | known issue | [P13](bugs/P13-flooded-link.md) |
| An agent got SIGKILL from outside the rig, on a shared machine. | not ours | The agent sends no SIGKILL to itself, and a panic would be SIGABRT. The sender was never found. |
| A minute without a chunk, in 81 seeds of a million. | known issue | `uneven` 3303 passes, and is a test. Others are left: [P12](bugs/P12-a-minute-without-a-chunk.md). |
| A store that took over 24 s was never read. | fixed | [P14](bugs/P14-very-slow-store.md) |
| Drains grew without bound. | fixed | [H4](bugs/H4-hopeless-drains.md) and [H4a](bugs/H4a-drains-behind-a-slow-load.md) |
| A disk was measured under the ledger's lock. | fixed | [H9](bugs/H9-hung-disk-measured-under-the-lock.md) |
| A prefetch that was queued on a hanging disk waited until it expired. | fixed | [H9b](bugs/H9b-prefetch-queued-on-a-hung-disk.md) |
| A load waited for a victim that could not be removed. | fixed | [H19](bugs/H19-victim-that-cannot-go.md) and [H19a](bugs/H19a-stuck-victim-blocks-the-queue.md). One that needs that very room waits, and others pass. |
| An agent went silent for good after storage answered 503. | gone, cause unknown | Six agents met 1,006 such answers. All 282 loads were right, and each agent answered after each. |
| Loads stood at 97% beside whole copies, with storage hung. | gone | The checker's `mirrors` passed on seeds 1010 and 1011. [P1](bugs/P1-pausing-holder.md)'s backstop now ends such a wait. |
| One flipped bit from a peer held a load for 67 s. | gone, cause unknown | The checker's `coded`, in which a proxy spoils a peer's answers, passed on the same seeds. |
| A fleet never went idle, in 3 seeds of a million. | gone | `roomy` 1065893 passes. The two `uneven` seeds were never written down, and none of 6,000 fresh ones did it, which is too few to prove much. Five `lopsided` seeds of 100,000 pass the judge's 20 s, and with more time all are idle by 22 s. |
| A prefetch ends at full speed after a `run` joins it and is cancelled. | fixed | [P4a](bugs/P4a-cancelled-run-unpaces-a-prefetch.md) |
| In the checker's `stalls`, a far node planned alone, and its rack read 30 chunks again. | fixed | [R7a](bugs/R7a-short-pauses-send-a-node-alone.md). The logs fit it, and the simulator showed it. |
