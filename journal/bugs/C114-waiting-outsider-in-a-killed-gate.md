# C114. An outsider's glob finds nothing if the gate is killed while it waits to enter
Status: open

**Found by** a separate test of [the gate's entrance](../who-may-enter-a-gate.md). It is what the fix of [C8f](C8f-outsider-after-run-has-gone.md) leaves.

**How it shows.** A process with no lease waits in `glob("*.bin")`. Both of the gate's processes are killed. Its call fails with ENOTCONN, the glob is empty, and it may exit with 0.
It never sees only some of the files, and `cd`, `open` and `mount --bind` fail aloud.

**Cause.** Only a gate can answer a call that waits in it. The readers hold its device sealed, and let go of it once they are dead.

**Attempts.** The same happened after a timeout, and that is fixed: a gate that ends lets its waiters in, and they list every file and can open no late one. For a killed gate none was built.

**No fix covers every kill.** An outsider's call must wait, since an error or a listing of some files is the wrong answer. It inherits nothing from us, so it can wait only while one of our processes, or a reader, has the device open.
Once those are dead, the kernel fails the call.

| option | why not |
| --- | --- |
| The agent holds the device, and answers with ESTALE, which sends the call down the path again | It helps only while that agent lives, and from Linux 6.9. The gate's death has also ended its readers, and so the load, and the path then gives ELOOP. |
| Readers keep the device, and are not killed | They would wait for ever. |
| An autofs mount as the entrance, whose waits need no process | It gives all who wait for a name one answer, so it cannot let readers in and keep others out. |
| Outsiders do not wait, and see placeholders | `exists` then says that a late file is absent, with no fault at all. |

**Test.** `outsiders::its_glob_finds_the_weights_though_the_gate_is_killed_while_it_waits` is expected to fail.
