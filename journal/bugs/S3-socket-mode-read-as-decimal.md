# S3. `socket-mode = 0o660` let every local user in
Status: fixed

**How it showed.** The socket got mode 432, which everybody may write to, and the tiers were opened to match.

**Found by** the first reviews, of fe1f93d.

**Cause.** TOML's number was printed in decimal, and read again as octal. YAML does the same to `0660` on its way to the variable.

**Fix.** A mode must let the owner read and write, so it is from 600 to 777. No mode is that large in decimal, so none can be misread,
whichever way it comes. The error says to use quotes.

**Test.** `crates/cli/tests/cluster/local/disguises.rs::a_mode_that_a_config_file_has_turned_into_decimal_is_refused`, which fails without
the fix.

**Cost.** Modes under 600 are refused.

**Review.** 17 ways to write a mode in a config file, and 10 to turn `insecure` off, on a real agent. Each was refused or meant what it said, but for `0o1232`, which is
no mode and is 666 in decimal. A separate review tried 12 modes as a flag and as a variable. Another user got in only at 666.
