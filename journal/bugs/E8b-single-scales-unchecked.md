# E8b. A plain start does not miss a layer's single scale
Status: fixed

**Found by:** A reading of the project's own notes, by a model, and then a run.

**How it showed:** A W8A8 checkpoint whose settings ask for a fixed scale of each layer's input, and that stores none, is not refused. By reading, the
same holds for a weight's single scale, for experts' `weight_scale`, and for quantised experts that are padded.

**Cause:** A mark takes eight bytes, and such a scale has four. Padding lies elsewhere in each quantisation.

**Fix:** Marking each number was considered, and not built. A layer that is fused in the checkpoint fills only one of its scales, and some formats
keep scales that they never read, so it would refuse sound models in formats that a CPU cannot run. Swaps and weights last prove every byte, and are
not affected.

What worked needs no marks. A scale that got nothing is found like any other parameter ([E8c](E8c-parameters-that-nobody-checks.md)). One that got only
a part is found by the checkpoint's names (`fused.py`): each of the matrices that vLLM fuses needs the scales that the others have, and padded
quantised experts must all be there. No CPU kernel pads those, so that was tried on unpadded ones that the check was told are padded.

**Test:** `test_one_that_lacks_the_single_scale_of_a_layers_input_gives_no_answer` in `python/tests/engines/test_gaps.py`, and
`python/tests/test_vllm_fused.py`.

**Cost:** None known.
