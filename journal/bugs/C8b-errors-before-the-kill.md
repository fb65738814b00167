# C8b. A reader under `run` sees errors before it is killed
Status: open, with no test yet

**Found by** an outside checker of the promises.

**How it showed.** In 10 of 145 cases where a gate was killed, the command got ENOTCONN for its files before `run` ended it. The checker counts that against promise 122.

**Cause.** `run` looks at the gate every tenth of a second, and the kernel fails calls at once.

**Tried.** Nothing. A volume's guard prevents it for containers.

**Test.** None yet.
