# A running reader's files do not change, or it is ended

**The problem.** A server that was root ran `sed -i` on its model. Another then read other weights, and exited with 0 (W16). When the agent found rot,
it only logged which readers to restart, and took the file away from them meanwhile (W17, and the rest of W1a).

## Preventing it

The immutable flag stops a container's root by every path. The question was when to set it. Only the last row was built.

| when | what goes wrong |
| --- | --- |
| From the seal on | `rm -rf` of an idle tier fails, for users, cleaners of `/dev/shm` and every rig that plays a reboot. Each load pays for it. |
| From the first lease on | The same, whenever an agent is killed just after a `run`. Each cached start pays two calls a file. |
| **Before a second reader, or once a lease has been seen twice, a second apart** | A lone reader can edit its model in its first two seconds. It is then ended, and the next reader gets the mended files. |

The flag changes a file's change time, which is how the agent notices root. So the tracker takes the new time if the file was untouched just before, and nothing is hashed.
Whatever mends, moves or removes a file clears the flag first. `model/` gets it first and loses it last, so the next agent needs no note.

## Ending the reader

| how it is told | outcome |
| --- | --- |
| A connection that stays open | Weighed. It ends with the agent, and the agent keeps only 512. |
| A signal from the agent | Weighed. The agent may neither see nor signal the reader. |
| One note for each copy | Weighed. Readers from before and after the mending must be told apart. |
| **The cause is written to each lease's file** | Built. It outlives the agent, reaches just those who had the file, and works through a read-only mount. |

Readers poll that with `fstat` ten times a second. inotify gives a user only 128 instances, which a thousand nodes on one machine would pass.

The agent used to look at a changed file only for the next reader, or in the scrub. Now the sentinel does so each second, for leased copies. It hashes a file only on a sign
of a write, and changes nothing itself, so an entrypoint's `chmod -R` or `chown -R` ends nobody. A stray file does not either, since Python leaves `__pycache__`.
That leaves a second in which a command could read wrong bytes and succeed. So `run` looks at the files' times before it exits with 0, and asks the agent if one
is new. A command of under a second is spared that, and so can still succeed on a write that it met, where the flag is not to be had.

A deleted tier first ended Python and Rust readers too. That would kill a test runner that had left a model open and cleared its folder, so only `run` does it.

One outside check plays rot by a second reader's write, which is now refused, so its control no longer fits.
Our test of the same, `a_prefetch_that_only_waits_for_space_does_not_stop_the_scrub`, now spoils an idle version, which only the scrub looks at.
