# D503. An operator's pin was not counted once its version was also declared
Status: fixed

**Found by** a separate test of the operator's tools, by a model. 0.4.0 has it too.

**How it showed.** The pinned version stood low in the file. A declared pin that fitted was released for a higher model that could not fit, or a lower one kept a higher out for good.

**Cause.** To count it only once, the plan counted it as a declaration, which may give way. An operator's pin never does.

**Fix.** Its copies come off the caps, like those of any operator's pin. Its declaration counts only for what it still lacks.

**Test.** `an_operators_pin_has_its_room_whatever_its_place_in_the_file`.
