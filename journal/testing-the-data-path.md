# Testing the data path of 0.4.0

Someone who wrote none of it ran real agents in network namespaces, with every byte checked, while other work kept the load of the 32 cores at 35 to 125.
A case ran once unless it says otherwise.

## Several links

Two faults broke promises, and both are fixed. `python/tests/test_links.py` has a test of each, which failed before.

| the fault | what happened | the cause | the fix |
| --- | --- | --- | --- |
| None. Two sites, 60 or 80 ms apart, use the same addresses for their cards. | After the first call, each site found the other "not answering", and read its own copy. Three of three; never at 20 ms, or with other addresses. | A call tries the peer's cards after 50 ms. A local agent's kernel answered first, its handshake failed, and each redial went the same way. | A call by another card wins only once its handshake is done. |
| The cards' switch drops packets over 1,500 bytes. The node's own address works. | 240 MB were not loaded within 120 s, in three runs of three, and part was read from storage again. With no cards named it took 15 s. | A handshake gets through, so each link was opened again, and took all chunks. With no speed known, none was ever stuck. | Until a link has delivered, it gets one new chunk at a time, and is held to the last speed that was known. The load took 16 s, with no read of storage. |

The second fix costs no time on sound cards: 4.9 to 5.8 s, against 5.0 to 5.7, in six runs of each side by side. It gave up a sound link four times in those, against once.

These passed: cards that flap, lose a tenth or a fifth of their packets, corrupt them (encrypted or not), are deleted, or are all cut at once; a cut of the node's own card;
a firewall that lets no call in; a node with no cards between two that have them; a restart with other addresses; `--max-send-rate`; and prefetches to disk and to a node that serves.
