# D43. A peer's idle stream kept a risen file, which was charged to nobody
Status: fixed

**Found by** an outside checker, once in 629 checks: a node used 6,385,664 bytes of an accelerator tier of 5,000,000. It asks the tmpfs itself, with `statvfs`, so it counts nothing twice. That run's record is lost.

**How it shows.** A version is spread, and a peer fetches one of its files from the accelerator. A part with that file then rises under `--tier accel`, and another load evicts the new copy.
The tier passes its cap by that file until the peer's stream is used again or closed, or the old copy goes. With two agents and the checker's sizes that gave 6,283,264 or 6,733,824 bytes, 5 times of 5.

**Cause.** An idle stream keeps its last chunk's file open until it hears of an eviction, and each copy lists only the files that were opened through it. A rise renames a file into another copy.
The old copy then told the senders of files that had no name left, and this one had one. The new copy had no sender to tell, and counted the file as free once it was unlinked.

**Wrong guesses.** Gates and their io_uring holders, which the kernel tears down late; hard links in parts' folders; a restart in mid-move. About 30,000 random requests, sampled each millisecond, never passed a cap.
Some of them also compared `statvfs` with the ledger, and found no difference. What gave it away was a build that logged each file that was open as it was unlinked: none with one agent, and about 20 a minute on each of six.

**Fix.** One rule for a trim and a move: when a file leaves a copy, that copy tells its senders and stays charged until they have let go (`OpenFiles::handle_departure`).

**Test.** `crates/cache/src/tests/rising.rs::a_file_that_rises_under_a_peers_stream_is_charged_until_that_lets_go`, which said "65536 there, 0 charged" without the fix.

**Cost.** Until its senders have let go, a risen file is charged to both copies. A send of it that has not ended a second after the move is given up.
