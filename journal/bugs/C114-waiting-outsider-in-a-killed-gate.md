# C114. An outsider's glob finds nothing if the gate is killed while it waits to enter
Status: open

**Found by** a separate test of [the gate's entrance](../who-may-enter-a-gate.md). It is what the fix of [C8f](C8f-outsider-after-run-has-gone.md) leaves.

**How it shows.** A process with no lease waits in `glob("*.bin")`. Both of the gate's processes are killed. Its call fails with ENOTCONN, the glob is empty, and it may exit with 0.
It never sees only some of the files, and `cd`, `open` and `mount --bind` fail aloud.

**Cause.** Only a gate can answer a call that waits in it. The readers hold its device sealed, and let go of it once they are dead.

**Attempts.** The same happened after a timeout, and that is fixed: a gate that ends lets its waiters in, and they list every file and can open no late one. For a killed gate none was built.
An agent that held the device could answer with ESTALE once a new gate is up, which sends the call there. That would not cover an agent that is killed too, or that may not mount.

**Test.** `outsiders::its_glob_finds_the_weights_though_the_gate_is_killed_while_it_waits` is expected to fail.
