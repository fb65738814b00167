# Ending a command whose weights will never come

`run --early` used to become its command, and left a watcher behind that sent one SIGTERM if the load failed. That was wrong in
four ways. Process 1 gets no SIGTERM unless it has a handler. A real `vllm serve` hung after it, and once went on to serve. Its workers
were told nothing. And the caller saw the command's exit code, which is 0 for a server that shuts down politely.

| option (weighed on paper; only the last was built) | what goes wrong |
| --- | --- |
| the watcher goes on to SIGKILL | Nothing inside a container can SIGKILL its process 1, and the exit code stays the command's. |
| the command gets a process group of its own | It loses the terminal, the caller's signals to its group miss it, and a worker may still leave by `setsid`. |
| a cgroup for the command | Few containers may make one. |
| **`run` stays as the parent and adopts orphans** | It must pass signals on, and cannot pass on SIGSTOP. |

[An earlier entry](run-and-the-agent.md) turned a parent down because killing it would free the model under a live server. Here the
kernel kills the command along with `run`, so the two are still one to whoever kills them. A version that is already whole cannot
fail, so then `run` becomes its command as before.

It is lighter, too: one thread, and one more for each version that is still arriving. The watcher had three.

A real `vllm serve` 0.32 on a CPU was gone, with its engine core and its worker, 10.3 to 10.4 s after the cause was printed. That was once each
for a bad source (exit 65) and a timeout (124), as an ordinary process and as process 1. It needed the SIGKILL every time.

Details that took thought:

- The command shares its caller's process group, so its descendants are found in `/proc`, by their parents. That is read only once a
  load has failed. They are signalled through their `/proc` folders, which works when `/proc` belongs to an outer PID namespace.
- `tee log & exec chainload run …` gives `run` a child that the command did not start. Such children are noted first, and spared.
- The terminal's Ctrl-C reaches both processes, and is not passed on again. A program's signal to the whole group cannot be told
  from one to `run` alone, so the command gets it twice. A second, idle process in the group could tell them apart, but `pkill` would
  hit it too, and the command would then get nothing. Twice seemed the lesser harm. It has since been built, under another name: see [H26](bugs/H26-group-signal-twice.md).
- The command shares standard error with `run`. If nobody read that pipe and the command filled it, `run` blocked on its own message and stopped
  nothing. It now skips progress that would block, and waits only a moment to give the cause, before the stop and again after it.
- A command that waits for its files hears of the failure too, and may exit with 0 before `run` has read its own socket. So a command
  that ends while weights are still due costs a quarter of a second, in which that news can come.
- A command that starts a daemon and exits with 0 leaves `run` to watch that daemon until the weights are there. One that fails, or is told to end, does
  not: a server that has crashed often leaves workers, and its restart must not wait for them. They are now ended: see [H25](bugs/H25-daemon-outlives-failed-load.md).
- A watcher that was paused past `--timeout` stopped a healthy server. Now every wait, in Rust and in Python, looks at the
  directory once more before it reports an error.
