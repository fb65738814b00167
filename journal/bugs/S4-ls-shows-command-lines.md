# S4. `ls` gave out readers' command lines, and long ones took gigabytes
Status: fixed

**How it showed.** Another user, in another container, read a server's `--api-key` in `ls --json`. Sixteen readers with 1.8 MB of arguments
took the agent to 1.8 GB.

**Found by** the first reviews, of fe1f93d.

**Cause.** The agent read all of `/proc/PID/cmdline`, for `ls`, for `evict`'s error and for its log.

**Fix.** It reads `/proc/PID/comm`: the program's name, in at most 15 bytes. Control characters are replaced. Unlike `cmdline`, that file
does not wait for the reader's memory either.

**Test.** `crates/cli/tests/cluster/local/disguises.rs::nobody_learns_a_readers_arguments`, which fails without the fix.

**Cost.** `command` in `ls --json` is only that name.

**Review.** Read, and reran both reproductions, which say fixed. The changed test in `cache` still demands the exact message. A real reader's `--api-key` was sought by
another user in `ls`, `ls --fleet` and `status`, and in `evict`'s error, the metrics and the log. It was in none. Another person gave readers a name with escapes, and a
key as their first word. No escape or key reached `ls`, `doctor`, `evict` or the log.
