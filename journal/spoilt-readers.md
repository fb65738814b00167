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
is new. A command of under a second was spared that, until the review below.

A deleted tier first ended Python and Rust readers too. That would kill a test runner that had left a model open and cleared its folder, so only `run` does it.

One outside check plays rot by a second reader's write, which is now refused, so its control no longer fits.
Our test of the same, `a_prefetch_that_only_waits_for_space_does_not_stop_the_scrub`, now spoils an idle version, which only the scrub looks at.

## A separate review

It ran 19 accidents as a brief command, under an agent that was root and one that was not. Each break below is fixed, and has a test.

| what broke | the rule now |
| --- | --- |
| **A file was deleted, cut or replaced, and another load came before the sentinel. The running readers were never told,** since the file had left `model/` before its chunks were forgotten. | Readers are told when the file is readied for hashing. |
| A command of under a second exited with 0 on a write. So did any command if the write set an old time, or if a file was deleted while no agent ran. | The last look is always taken. It goes by the names that the lease began with, and by the one time that all finished files have. |
| Python and Rust took no last look. One that copied its weights and closed the model within a second of a write went on to serve them. | `close`, Python's exit and a lease's drop take the same look. |
| After `chattr -i` on `model/` alone, the files were never removed. | A removal that fails clears every flag, and tries again. |
| A `chmod` or a link made during the flagging was excused with it. | The new change time is taken only if nothing else differs. |

Three accidents still exit with 0 if the command ends within the second: they put one finished file in another's place, and so keep the time. The change time would show that, but
flagging and every restart change it too, so most readers would wait for an agent as they exit. That was weighed and not built. Nor was the flag from the first lease on, for the reason above.
The look errs the other way if files were only touched, and no agent has hashed them within 10 s. Two more outside checks play their accident by a brief command, and need that to exit with 0. It now gives 65, since nobody can tell its own write from another's.

W17 had been marked fixed, and its test removed. Its title is still true, so both are back.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/tiers.md) leaves out.

**Under a running reader**

Readers share one copy, so the agent makes it **immutable** (`chattr +i`), which stops even a container's root from changing it. That happens before the first
reader starts, and is undone a second after the last, or when the agent stops. An early reader's gate is read-only, and stays until the flag is set.
The flag takes `CAP_LINUX_IMMUTABLE`, the agent's or its gate's, and Linux 6.0. We trust root not to lift it. Where it cannot be set, the files are read-only to every other user, and we trust root not to write to them.
To delete a tier whose agent stopped under a reader, or was killed within a second of one, first run `chattr -Rf -i` on it.
While `chainload gate` is down, an immutable copy is not evicted, and a new part of it waits. An agent that can never clear the flag refuses a load that needs that room.

If a file changes all the same, or is found rotten, **its readers are ended**, since they may have copied the wrong bytes. They are told before the file is taken
away for mending, and through their leases, so a restart of the agent loses nothing. The next reader gets the mended version.

| reader | what happens |
| --- | --- |
| under `run` | The command and all that it started get SIGTERM, and SIGKILL 10 s later. `run` names the file, and exits with 65. The same holds if its tier is deleted. |
| a daemon that `run` has left | It gets the same signals. The agent's log names the file. |
| Python | The process, its forks and all that it has started since `open` get the same signals, and the cause goes to standard error. With `end_if_spoilt=False`, call `Model.check()` instead. |

A reader whose path is deleted, replaced or pointed elsewhere is ended in the same way.
`touch`, `chmod` and a stray file end nobody. After `chown`, readers are ended when another load has to replace the files.

A reader of a whole version that has been immutable all along makes no check at exit. Readers of parts, readers in a gate, and those on a node without the flag do, since
the agent takes up to a second to notice a write, or longer for one through a mapping. Such a reader looks at its files once more when its command succeeds, its Python model is closed or its Rust lease is dropped, or it exits with either in hand. For that, Python's `open` wraps `os._exit`.
A running agent then examines them all. If none answers, the reader hashes the files in its folder itself, on all cores. Python needs the `chainload` command for that.
A reader that cannot hash goes by times: if a file is missing or has another modification time, it waits up to 10 s for an agent to verify the version, and fails without that.
