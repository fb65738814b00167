# F300. A command with a mistyped target fails, and takes effect
Status: fixed

**Found by** reading, beside K14.

**How it showed.** `evict --nodes a,typo` evicted on `a`, and exited with 1. A mistyped `--select` failed, and was obeyed by nodes that later got that label.

**Cause.** Only the command compared the names with the fleet, after the agent had recorded the order.

**Fix.** The agent refuses first, unless it has reason to doubt the registry's list.
A second test found that the pin of a pool that had gone could then never be ended. So an `unpin` that ends a pin is recorded whatever it names, though it still exits with 1.

**Test.** `a_command_that_names_no_such_node_changes_nothing`. `a_new_label_brings_no_old_order_over_a_pin` relied on such an order, and now has a node that matches.

**Cost.** One more listing for each command with targets.
