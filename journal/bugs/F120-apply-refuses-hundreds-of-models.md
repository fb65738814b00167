# F120. `apply` refuses 300 models
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** It exited with 2, "max line length exceeded". So did 1,600 node names.

**Cause.** Only a request with a `part` could pass 64 KiB.

**Fix.** So may one with `models` or `targets`, up to 1 MiB.

**Test.** `a_command_may_be_as_long_as_the_record`.
