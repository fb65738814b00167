# S4a. A writer to etcd could put escape sequences on an operator's terminal
Status: fixed

**How it showed.** A member's key held the sequences that clear a screen and set its title, and `status` printed them as they were.
**Cause.** An agent checks its own name, and nobody checked the names and causes that come from etcd, peers and stores.
**Fix.** The command prints any control character but a tab or a newline in the form `\u001b`, which JSON reads back as it was.
**Test.** `crates/cli/tests/cluster/registry/listings.rs::a_name_in_etcd_cannot_command_the_operators_terminal`, which fails without the fix.
**Cost.** None. Such a name can still hold a newline, and so add a line to a listing.
**Review.** Its test fails without the fix. Every other place that prints was read. The agent's log had been missed: [S4b](S4b-escapes-in-the-log.md). The Python package puts the agent's causes in its exceptions as they are.

**What it left.** A writer to etcd can add members to a listing anyway. No promise covers that, and `--json` is exact.
