# S305. An address that the machine no longer had was advertised
Status: fixed

**How it showed.** The hosts had new addresses, and `/etc/hosts` the old ones. Four nodes read four copies, and nothing was logged.
**Found by.** A model, on real processes.
**Cause.** With `--listen 0.0.0.0`, whatever the node's name resolved to was advertised, since it might be a NAT's.
**Fix.** An address of the machine's own comes first. One that is not ours, but lies in a subnet of ours, is stale, and our address there is advertised instead. Any other stands, with a warning that names `--advertise`.
**A first fix** refused to start. A model's review showed that a node whose DHCP lease was late then could not serve its cache (promise 9), and that agents behind a NAT stopped at the upgrade. It was undone.
**Test.** `crates/agent/src/interfaces.rs::a_stale_address_gives_way_to_ours_of_that_subnet_and_any_other_stands_with_a_warning`.
**Left.** A stale address in another subnet cannot be told from a NAT's, and only draws the warning: [S400](S400-stale-address-in-another-subnet.md).
