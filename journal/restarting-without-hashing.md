# Restarting without hashing

## The problem
Nobody watches a tier between two agents, so the second hashed all of it before a new reader could start: half a minute for 640 GB on 8 cores, on every upgrade.

## Options
| option | verdict |
| --- | --- |
| Trust any file with the same inode and change time | Wrong. A write through a mapping moves no time on a tmpfs. |
| Trust any file that is immutable | Wrong. Root may have lifted the flag and set it again, or had the file open before. |
| Record what the watcher has shown as the flag is set | Not built. It would be free and immediate, but would carry one missed event from agent to agent. |
| **Hash once more after the flag is set and no writer is left, and record the inode, size and times** | It rests only on the flag and the change time. |

A proof is eight bytes for each file, after the marks. It is taken before the hash, and at least 20 ms after the file's last change, so that a coarse clock cannot hide a second one.
Nothing ever withdraws a proof, so no crash can leave a false one.

The first seal after a restart used to lift the flag, to look at the folders. That would have voided every proof, and a second restart would have hashed again. Folders that are immutable and in order are now left alone.

## Numbers
An agent on 8 cores was killed under a reader, and started again together with a new `run`. The version had 12 GB in 1,200 files and 155,000 chunks.
Release builds ran in turn, at a load of 43 to 57 on 32 cores, and every byte was compared.

| | until the command starts, s | the new agent's CPU-s | the first agent's CPU-s under the reader |
| --- | --- | --- | --- |
| 0.3.0 | 1.18, 1.08, 0.93 | 4.0, 3.8, 3.9 | 0.1 |
| with proofs | 0.20, 0.17, 0.15 | 0.19, 0.18, 0.17 | **7.6, 3.5, 5.1** |

What is left goes by files and chunks, of which this version has as many as one of 640 GB. We had no memory to time that size itself.

## What it costs
The hash is not saved, but moved to a time when nobody waits. It takes one core while the node moves no chunks, about four minutes for 640 GB, and a restart before then hashes the files that are left.
It is repeated whenever the flag is set anew: for the first reader after a pause, and for a file that joins another part. A version with no reader has no flag, and is hashed at a restart as before.
A bit that flips in memory is no longer found by a restart, only by a peer or the scrub.
