# T9. `evict --nodes` hit another node that had taken the address
Status: fixed

**How it showed.** Node `old` crashed, and within its lease another agent got its address. That one lost the version, and the exit code was
0.
**Found by** the first reviews, of fe1f93d.
**Cause.** A command named no node.
**Fix.** A command names its node and domain, and any other agent refuses it. A status counts only if it comes from the member that was
meant.
**Test.** `crates/cli/tests/cluster/registry/lost_members/namesakes.rs::a_command_is_refused_by_a_node_that_has_taken_the_address_of_its_target`,
which fails without the fix.
**Cost.** The question between agents has changed, in protocol 6.

**Review.** The first reproduction holds; otherwise only read.
A second review gave a crashed agent's address to another, and aimed five commands at the first, and three again after its lease. None exited with 0, and the other kept its copy.
