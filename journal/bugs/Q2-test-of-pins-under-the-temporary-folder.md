# Q2. A test of pins fails in a checkout under the temporary folder
Status: fixed

**Found by** a separate run of the checks, by a model.

**How it showed.** Its last `unpin` succeeded.

**Cause.** Its home folder lay in the checkout, and the agent rightly keeps no state in a temporary folder.

**Fix.** The home folder is bound at a lasting path in the agent's own mount namespace.

**Test.** `a_home_folder_keeps_the_first_hosts_pins_even_once_it_is_read_only`.

**Cost.** None.
