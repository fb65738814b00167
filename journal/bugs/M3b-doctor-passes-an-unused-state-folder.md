# M3b. `doctor` passes a state folder that the agent will not use
Status: fixed

**Found by** a separate test of the fleet's commands, by a model.

**How it showed.** With mode 777 the agent kept nothing there, and `doctor` did not say so.

**Cause.** `forgetfulness` in `doctor/setup.rs` makes its own guess.

**Fix.** `doctor` reports what the agent met at its start. A first fix repeated the agent's check, and so passed a folder that had been mended but was still unused.

**Test.** `test_doctor_names_a_state_folder_that_the_agent_will_not_use` in `python/tests/test_reports.py`.
