# S16a. A certificate with too long a chain was taken, and cut its agent off
Status: fixed

**How it showed.** A sound certificate was followed by 200 more, as when a system's bundle is put after it. The agent logged "reloaded", and no peer could talk to it.
**Cause.** The certificate was verified, but never sent, and a peer takes at most 64 kB.
**Fix.** Whenever the files are read, the agent makes a whole handshake with itself, in memory.
**Test.** `crates/wire/tests/wire/certificates.rs::a_chain_that_is_too_long_to_be_sent_is_refused`, which fails without the fix.
**Cost.** One handshake at each start and reload.
**Review.** A real agent took chains of 51 and 141, and refused one of 401. It also refuses a CA file with too many names, which the error now mentions.
