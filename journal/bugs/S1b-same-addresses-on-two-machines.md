# S1b. A call can be passed on between two machines that have the same addresses
Status: open

**How it showed.** Found by reading, and not tried on real agents. It takes an agent that has the fleet's secret and advertises an
address that is not its alone, such as 127.0.0.1. One with `--trust-proxy` need only listen at such an address. The attacker must be a
user both of that machine and of another, where it can get an agent to call the address. It catches the call there, and makes it again
from the same port on the first.
**Cause.** A connection stays plain if both ends see the same pair of addresses, and two networks can each have that pair.
**Why it is open.** Only encrypting every call closes it for all addresses, and [that is](../tls-cost.md) what mutual TLS offers.
For loopback alone, the handshake could name the network namespace. That was not tried.
**Test.** `crates/wire` `route::tests::a_call_is_not_taken_for_its_twin_on_another_machine`, expected to fail.
**Cost.** None.
