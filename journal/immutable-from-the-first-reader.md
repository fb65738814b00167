# Immutable from the first reader, and ranges by copy

## The problem
In 0.3.0 a lone reader's files became immutable up to 2 s after it started. Root could change a byte and change it back unseen
([C5f](bugs/C5f-change-that-is-undone.md)), and the flag moved change times under `tar` ([C1b](bugs/C1b-second-part-fails-a-tar.md)).
A reader of ranges got a descriptor of a file with holes, which read as zeros ([M8a](bugs/M8a-descriptor-shows-holes.md)) and took memory
when they were mapped ([D10b](bugs/D10b-reader-of-holes-passes-the-cap.md), [D10d](bugs/D10d-rust-reader-locks-its-holes.md)).

## When to set the flag
| option | verdict |
| --- | --- |
| When a load ends, until eviction | Not built. No start would pay for it, but every killed agent would leave a tier that `rm -rf` cannot delete. |
| **From the first reader to the last** | Only a kill within a second of a reader leaves that. A start from an idle copy pays for each file. |
| For an early reader, as each file lands | Not built. Its gate is read-only, so it is enough to set the flag before the path leaves the gate. |

The flag does not stop a writer that had the file open already, so the agent checks each file once more after setting it. Only then does `ready` say
`immutable`, and the reader skips its look at exit. A new part's hard links need the flag lifted for a moment. The agent then moves the folder's change time,
which is the one thing that such a reader still compares.

These are cached runs of 1,200 small files: medians and ranges in ms, of eleven of each kind in turn, in debug builds at a load of about 40 on 32 cores. The agent was root.

| | idle: to the command's start | idle: all of `run` | still immutable: to the start | still immutable: all |
| --- | --: | --: | --: | --: |
| 0.3.0's way | 50 (48 to 56) | 80 (76 to 84) | 49 (44 to 51) | 77 (74 to 83) |
| first try: one thread, and a check for each reader | 93 (78 to 108) | 98 (84 to 114) | 60 (53 to 76) | 67 (58 to 83) |
| **eight threads, and one check for as long as the flag stays** | 66 (57 to 76) | 71 (62 to 82) | 48 (44 to 52) | 54 (49 to 58) |

We had guessed that the look that is saved at exit would pay for the flags by itself. It did not.

## Ranges
No descriptor of a tmpfs can be limited to a range: M8a's file has what we tried. So `open` gives only a file that the ranges cover, and our clients
copy their ranges by `read`. That costs the ranges' size again in the reader, and a copy through the socket, which made 0.67 GB/s in one run of Python on a debug build, with a range of 400 MiB. It deleted the emptying of
holes, the mappings with unreadable gaps, and the hashing of ranges at exit.

## What is left
We trust root not to lift the flag, or to write where none can be set ([C5c](bugs/C5c-exit-with-no-last-look.md)), and memory not to flip bits
([W17](bugs/W17-bit-flips-in-memory.md)). The watcher and the scrub still look for both.
