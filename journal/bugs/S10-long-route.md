# S10. A long `Route` took gigabytes
Status: fixed

**How it showed.** A route of 300 kB made an agent dial 50,000 addresses. One of 6 MB took 16 GB.
**Found by** the first reviews, of fe1f93d.
**Cause.** No list in a message was bounded but `Hurry`'s, and nothing counted the connections that a peer had us open.
**Fix.** Every list has a cap, 1,024 addresses or 64 of anything else, enforced where it is decoded (`chain/src/talk/bounds.rs`).
An honest sender cuts its list to the cap, so it is never refused. Exits and feeds are capped in sum too. Connections that we open
for a version that nobody here is loading count against the peer that brought it up.
**Test.** `testing/hostile` `bounds::no_message_takes_a_long_list`, which lengthens every list of every sort of message, and
`crates/cli/tests/cluster/greedy_peer/costly.rs::routes_for_many_versions_take_little_memory`. Both fail without the fix. The
first reproduction speaks protocol 4; it says "fixed" once its greeting is that of 6.
**Cost.** A plan names at most 1,024 sources. If a version lay in pieces on more nodes than that, the load would end by its
backstop.
**Review.** The first reproduction says "fixed". The same route for versions that are loading found S10b.
