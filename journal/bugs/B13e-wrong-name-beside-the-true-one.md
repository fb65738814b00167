# B13e. A wrong name was served if the true one was asked for at once
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** `run llama@D` and `run qwen@D` began together on a lone, cold node with a sound store. Both started, and the node kept the wrong name.

**Cause.** Loads of one digest share their work, but a name was checked only if the version was already cached.

**Fix.** Once a load has its manifest, its name is also checked if another load wants that digest under another name.
A wrong name that is admitted before the true one is asked for is [B13f](B13f-wrong-name-just-before-the-true-one.md).

**Test.** `test_a_wrong_name_is_refused_though_the_true_one_is_asked_for_at_once`.

**Cost.** Where two names meet, each load reads a record, and waits up to 3 s for a store that hangs. [B13d](B13d-few-peers-are-asked-for-a-name.md) applies to them too.
