# C113. An outsider that is inside a gate all the same gets errors when that dies
Status: open

**Found by** the design of [the gate's entrance](../who-may-enter-a-gate.md).

**How it shows.** A process with no lease works in a spread version, whose gate then dies. Its calls fail with ENOTCONN, and a glob finds no weights. So do those of one for which a reader bound the folder in mid-load.

**Cause.** A spread version has no real folder to land in, so an outsider enters the gate itself once all the files are there. 0.4.0 killed it with the gate, by a rule that [also killed bystanders](C101-dead-gate-kills-bystanders.md).

**Tried.** To show a whole spread version with no process, we mounted a read-only overlay of both tiers' folders over the gate's `model`, with a real agent and a pinned version:

| a process with no lease | as it is | with the overlay |
| --- | --- | --- |
| is inside when the gate is killed | ENOTCONN, and an empty glob | every file is right |
| walks the path while the dead gate is replaced | 832 calls found no file | 1,377 did |
| opens a file that the agent has withdrawn as corrupt | EIO | **it reads the corrupt bytes** |

An overlay remembers what a name led to, and nothing makes it forget for those who are inside. So it trades an error for wrong bytes, and was not kept.

| other option | why not |
| --- | --- |
| A bind for each file | A dead gate's folder still [cannot be listed](C9a-dead-gate-ends-a-whole-reader.md). |
| Keep outsiders out for good | A pinned version's path needs no lease. |
| Never spread a version | One that fits only both tiers could not be loaded. |

For a folder that a reader has bound in mid-load, no fix is possible. The gate is not told of a bind, and a mount [proves nothing](../who-may-enter-a-gate.md) that would let us end its users.

**Test.** `outsiders::and_keeps_its_files_if_that_gate_dies` is expected to fail.
