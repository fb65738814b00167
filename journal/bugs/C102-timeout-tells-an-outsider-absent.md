# C102. After `--timeout`, a container is told that a late file is absent
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A container waited for its adapter when the timeout passed. It got ENOENT while the other files opened, and started without it.

**Cause.** A gate that had ended sent the call past itself, to the folder that was being filled.

**Fix.** Such a process [waits at the entrance](../who-may-enter-a-gate.md), and is let in as the gate ends: it lists every file, and a late one gives EIO. The path then gives ELOOP.
Our first fix failed the wait itself, which a glob took for an empty folder.

**Test.** `once_the_load_has_been_given_up_it_finds_the_weights_and_cannot_read_them`.

**Cost.** The container's early start.
