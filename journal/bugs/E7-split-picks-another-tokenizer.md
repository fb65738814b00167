# E7. `--split` picks another tokenizer than a plain start
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A version with both of Mistral's layouts gave a prompt of 39 tokens under `--split`, and of 8 otherwise.

**Cause:** vLLM chooses by whether it sees `consolidated*.safetensors`, which the part's folder lacks.

**Fix:** vLLM's listings of that folder are answered from the manifest. A tokenizer's file that counts as weights, and so is not in the folder, ends
the start.

**Test:** `test_two_ranks_answer_as_a_plain_start_and_see_every_files_name` and the next test in `python/tests/engines/test_split.py`.

**Cost:** None.
