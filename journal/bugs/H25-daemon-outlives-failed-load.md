# H25. A daemon outlived a failed early load, and `run` could exit with 0
Status: fixed

**How it showed.** After `exit 1`, SIGTERM, or a SIGHUP under `nohup`, nothing ended a daemon whose weights never came.

**Found by** the first reviews, of fe1f93d.

**Cause.** `run` left as soon as such a command had, and counted signals that its caller ignores.

**Fix.** `run` never leaves anything behind while weights are due: it watches it, or stops it as after a failed load. If it had to stop
something for a command that exited with 0, it ends by the signal that it was told to end with. An ignored signal asks for nothing.

**Test.** `crates/cli/tests/cluster/supervisor.rs::a_command_that_fails_before_its_weights_leaves_nothing_behind`,
`a_signal_that_the_caller_ignores_does_not_end_the_watch_on_a_daemon` and
`a_daemon_is_watched_until_its_weights_are_there_or_run_is_told_to_end`, which fail without the fix. The last used to demand that the daemon
lives.

**Cost.** A server that crashes before its weights are there, and leaves a worker that ignores SIGTERM, holds up its own restart for 10 s.

**Review.** 400 commands that each left a child were told to end at once, and none was left. The changed test demands more than before: the daemon's end, and no exit with 0.
