# H2. The quickstart hung for ever with umask 002
Status: fixed

**How it showed.** All four agents refused `members`, and the four `run`s waited for them.

**Found by** the first reviews, of fe1f93d.

**Cause.** The page made that folder with `mkdir`, so the group could write to it.

**Fix.** The agent makes the folder itself. `scripts/test-quickstart` now runs under umask 002.

**Test.** `crates/cli/tests/cluster/local/oddities.rs::the_quickstarts_agents_start_with_any_umask`, which runs the page's own commands, and
fails without the fix.

**Cost.** None.

**Review.** Ran `scripts/test-quickstart` in a fresh copy. The page worked, but the script failed for want of `target/`. It makes that now, and passes.
