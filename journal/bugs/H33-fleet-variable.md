# H33. `CHAINLOAD_FLEET=false` blocked `--nodes`
Status: fixed

**How it showed.** `ls`, `pin`, `unpin` and `evict` refused `--nodes` and `--domains` with exit 2.

**Found by** the first reviews, of fe1f93d.

**Cause.** clap counts a variable as present, whatever its value.

**Fix.** The conflict is checked on the values. `--nodes` and `--domains` also override `CHAINLOAD_FLEET=true`. `--fleet` with their
variables is still refused, so that nothing is widened by mistake. Nearby, a `config` key in the config file was ignored, and is now
refused.

**Test.** `crates/cli/tests/cluster/local/oddities.rs::a_flag_that_names_nodes_beats_the_fleets_variable` and
`a_config_file_that_names_another_is_refused`, which fail without the fix.

**Cost.** None.

**Review.** Tried 11 mixes of flags and variables on each of the four commands. None widened an `evict`, and each conflict exited with 2.
