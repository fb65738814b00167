# S10f. With few descriptors, one member's allowances add up to more than all of them
Status: open

**How it showed.** A member planned a load, named 1,000 of its own addresses as upstreams, and then opened 1,100 idle connections. A real agent with 2,048 descriptors ran out of them.
**Cause.** Each allowance is a share of the descriptors, and together they come to 175%. They stop growing at fixed sizes, and so fit from 50,000 on. The unit gives 65,536.
**Why it is open.** Shares that fit would be half as large, and would refuse honest fleets at the same small limits. One sum for all of them was not tried.
**Test.** `crates/relay/src/peers/allowance.rs::all_of_one_peers_allowances_fit_in_few_descriptors`, which is expected to fail. It only adds up the limits.
