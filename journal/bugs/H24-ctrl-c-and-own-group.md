# H24. Ctrl-C never reached an early command that had its own process group
Status: fixed

**How it showed.** `run --early -- timeout 600 SERVER` ignored Ctrl-C for the server's whole life. Ctrl-Z stopped only `run`.

**Found by** the first reviews, of fe1f93d.

**Cause.** `run` took it for granted that the command had had the terminal's signal.

**Fix.** A signal to `run`'s group is passed to a command that has left it, and to the whole of the command's own group. Ctrl-Z stops `run`,
so the witness of H26 passes that on.

**Test.** `crates/cli/tests/cluster/local/signals.rs::ctrl_c_reaches_a_command_that_has_a_group_of_its_own` and
`a_job_stops_and_goes_on_with_a_command_that_has_a_group_of_its_own`, which fail without the fix.

**Cost.** None.

**Review.** Under tmux: Ctrl-C, Ctrl-Z, `fg`, Ctrl-\, a background job that reads, an inner shell and a hang-up, the first four also behind `timeout`. All behaved. The test of Ctrl-C hung in 36 of 400 tries on busy cores, because its shell put off a signal that had arrived. With `tail` in the shell's place it hung in none, and still always hangs without the fix. A second review saw the changed test hang without the fix, and found it as strict.
