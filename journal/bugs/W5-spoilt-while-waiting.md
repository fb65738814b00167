# W5. A version that was spoilt while its reader waited was handed over
Status: fixed

**How it showed.** Root wrote to a cached version while `run --with` loaded another, or while `run` waited for a compile cache. The command
got the wrong bytes.

**Found by** the first reviews, of fe1f93d.

**Cause.** Each version was checked once, as soon as it was whole. In the same way a file could be written while another of its version was
being hashed, and a compile cache while its model loaded.

**Fix.** What is handed over was looked at last. After any hashing, all of a version's files are looked at again. A set, or an early
reader's version, is readied again after the slowest part, until a look finds nothing new. `run` asks again for a compile cache before it
copies it, and for its versions after that.

**Test.** `crates/cli/tests/cluster/local/hand_over.rs::*`,
`crates/cache/src/tests/last_look.rs::a_file_that_is_written_while_others_are_checked_is_not_handed_over`, which fail without the fix.

**Cost.** A few system calls for each file, twice more, with `--with` or `--early`. Two more requests with `--compile-cache`, which together
may pass `--timeout` by 4 s if the agent has gone or must mend a file (W5a). A load fails after 16 looks that each find a new change.

**Review.** Read `offer_all` for a loop without end and found none; early readers got right bytes under random tampering. Found W5a.
