# F400. A node that is as an order wants it says that it was overtaken
Status: fixed

**Found by** an outside checker, under faults.

**How it showed.** `pin --fleet` reported "a later command overtook it" for a node that had the pin. That node had been given the same `pin` a moment before, while it was out of touch.

**Cause.** The local command stood for the order too, so the node had no try to report. It took that to mean overtaken. An agent that had obeyed and then restarted had none either.

**Fix.** With no try, the node answers by what it has. Only one that is not as the order wants has been overtaken.

**Test.** `a_node_that_has_just_done_the_same_by_itself_says_that_it_has_obeyed`.
