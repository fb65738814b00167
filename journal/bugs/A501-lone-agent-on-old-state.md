# A501. With a lone agent on an old snapshot, `gc` deletes an upload that was just used
Status: fixed

**Found by** a separate test of the fix of [A500](A500-lone-agent-on-empty-state.md), by a model. 0.4.0 has it too.

**How it showed.** A retired upload was used, and its only agent's machine went back to a snapshot from before that. `gc --single-agent --delete-files` deleted the only copy 5 s after the use, with a grace of 70 s.

**Cause.** An old record looks like that of an agent that was stopped meanwhile. Only a registry counted such a gap.

**Fix.** The record says when it was written, and an agent writes it as it exits. One that finds it over four minutes old begins the grace again, or over 12 s for a grace under 16 minutes. No record at all is now just the oldest case.
A beat, as in the registry, would spare a crashed agent that grace, but would keep every idle disk busy.

**Cost.** With `--single-agent`, an upgrade from 0.4.0, a long stop and most crashes each put off freeing for a grace. A machine that is off every night needs a grace of hours, or `--without-fleet`. A snapshot that is younger than those limits is not noticed: that is [A112](A112-use-that-leaves-no-trace.md).

**Test.** `a_lone_agent_on_empty_or_old_state_frees_nothing_for_one_grace`, `a_record_is_whole_only_since_a_start_that_found_it_old`.
