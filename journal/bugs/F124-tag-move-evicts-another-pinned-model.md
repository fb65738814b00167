# F124. A tag's move evicts another pinned model
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** The new version was on disk, and a server ran the old. A lower declaration lost its pin and its copy.

**Cause.** The old version's pin, about to be released, was counted as an operator's.

**Fix.** No declared pin is.

**Test.** `a_tags_move_costs_no_other_model_its_pin`.
