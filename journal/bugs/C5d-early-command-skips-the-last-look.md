# C5d. A command that ends while its weights are late succeeds on changed bytes
Status: fixed

**Found by.** A test of the documented limits, by a model.

**How it showed.** Under `run --early`, root changed a small file, and the command ended before the weights had arrived. `run` exited with 0.

**Cause.** `run` took its last look only once the version was whole.

**Fix.** It takes one before every successful exit.

**Test.** `a_command_that_ends_while_its_weights_are_late_does_not_succeed_on_a_changed_file`.

**Cost.** Such a `run` now makes one request as it ends, or with no agent hashes what has arrived.
