# F3g. The exit code of `pin` claims too much
Status: fixed

**Found by** a reading of the manual, by a model.

**How it showed.** `pin` exited with 0, and a note, where a reboot would lose it. And it exited with 1 or 69 after a write that hung or an agent that died, though the pin might hold.

**Fix.** The first is refused, unless the agent has `--allow-volatile-pins`. The second exits with 74, as does `unpin`.

**Test.** `by_default_pin_refuses_just_where_a_reboot_would_lose_it` and `a_pin_whose_write_hangs_or_whose_agent_dies_exits_with_74`.
