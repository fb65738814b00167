# F26. A healthy etcd is lost behind its name
Status: fixed

**Found by** a model, from public reports of other projects.

**How it showed.** If the name's first address was dead, no agent registered, and each read its own copy from storage. If lookups took 5 s, every fleet command failed.

**Cause.** The lookup and all addresses had 2.5 s together, always in one order.

**Fix.** Addresses are raced as members are, in a random order. A name keeps its last addresses while lookups are slow or fail.

**Test.** `a_dead_address_hides_no_other_and_a_name_keeps_its_addresses_while_it_cannot_be_looked_up`.
