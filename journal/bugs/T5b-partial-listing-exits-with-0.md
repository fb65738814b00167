# T5b. `status` and `ls --fleet` exited with 0 though they had missed a node, or might have
Status: fixed

**How it showed.** With a node frozen or etcd away, both warned and exited with 0, so a script that asked who still leases a version
believed a part of the fleet. `status --domains` with a misspelt name printed "0 nodes" and exited with 0.
**Cause.** The fix to T5 added only the warning.
**Fix.** Both print what they have, and then exit with 1 if a target is silent, a name matches nothing, or the list of nodes is in doubt.
A listing of only the asked node needs no registry. `status --watch` goes on warning, since it has no end to judge.
**Test.** Both tests in `crates/cli/tests/cluster/registry/listings.rs`, which fail without the fix. The checker's `orders` now demands the code.
**Cost.** A script under `set -e` stops where it went on, also for the 10 minutes after a machine has died. `status --json` has one more field, `asked`.

**Review.** Listings exited with 1 while etcd was down, frozen or lately emptied, and with 0 just after an agent had stopped, or come back at another address.
The tests that now accept a partial listing are as strict as before, when that exited with 0.
