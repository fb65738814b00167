# Which agent a `run` shares, and how a job ends

**The problem.** An own agent was found by a path, ended by a pid, and given settings once. None of these means the same in two containers ([E155](bugs/E155-container-gets-anothers-model.md) to [E162](bugs/E162-nobody-keeps-a-jobs-agent.md)).
The options were weighed on paper.

## Which store

| option | verdict |
| --- | --- |
| A random id in the store | A copy of the store has it too, and a job's store may be read-only. |
| An agent for each mount namespace | Each task in a container of its own would hold the model in memory again. |
| **The folder's device, inode and time of birth** | Chosen, as part of the agent's name. The agent also tells each `run` what its path leads to now. For a URL, the network namespace and the cloud's endpoint and account stand in. |

An agent for each set of settings would need no orders. But the small, idle one would keep its memory beside the large one, and two readers would hold one model twice.
So one agent is restarted, which leases and loads already survive. Its orders have a socket of their own, so that no node's agent can be told to stop.

## A job's end

A scheduler kills what a task leaves, so `run` must not exit first.

- **A signal during the load.** A flag would go unseen while `run` waits for a frozen agent or a mount. A thread would race the load for its leases and locks. So the handler execs `run` as the job's end, which closes them all, and the signal stays pending.
- **What outlives the command.** Waiting without end would hang a job on any stray `ssh-agent`. Deleting at once would take the model from a server that was started in the background. So `run` waits 15 s, half of Slurm's grace, and then leaves it to the agent.

## A logout

| option | verdict |
| --- | --- |
| A private tmpfs | It needs user namespaces, and no other task could reach it. |
| `{}` as links to `/proc/PID/fd` | Nothing could delete those. But no container below the command could follow them. |
| Go on, and load the version again at its path | Built, and undone. Open and mapped files are untouched, but the directory is missing for a while. |
| **Stop the job with 65, and say why** | Chosen, since a wrong answer is worse than a stopped job. [E161](bugs/E161-logout-ends-a-job.md) stays open. |
| Freeze the command before the first file goes | Nothing can delay the deletion, so that race would mostly be lost. |

**Wrong guess:** that a command would fail by itself while the directory is missing. A `glob` takes the error for no files, and a job [succeeded on no weights](bugs/E161a-second-look-after-a-logout.md).
**Second wrong guess:** that inotify shows whether the job has opened its weights. It reports anyone's `open`, and the agent opens every leased file.
A large tier takes many seconds to delete. To name the cause in time, two files bracket the tier in the folder's order, and whoever empties the folder takes one of them first.

## Two conventions that we do not follow

- **Offline, the user's cache is no source.** A snapshot there has only the files that somebody once asked for, and nothing says which are missing. Publishing it would give the name to a part of the model for good.
- **Downloads do not go to `HF_HOME`.** That is often shared by a group, where our store is private. And the manual's `--store ~/.cache/chainload/store` would then name another store.
