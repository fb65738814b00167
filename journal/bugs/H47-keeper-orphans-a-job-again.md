# H47. A command's end wakes a stopped process in a job whose shell has gone
Status: open

The keeper is the command's parent, in another group of the same session, so `run`'s group is not orphaned while the command lives.
If the shell has gone meanwhile, the command's exit orphans the group, and the kernel then wakes its stopped members. By its rules it sends SIGHUP too, which we did not observe.

A group that is orphaned when `run` begins is [spared](../leases-by-ancestry.md). To spare the rest, the keeper would have to watch the shell. That is untried.

The test is `nor_does_one_whose_shell_goes_while_it_runs`.
