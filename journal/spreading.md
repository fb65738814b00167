# When a version is spread

## The problem

A version that did not fit the accelerator was spread over both memory tiers, even if RAM had room for all of it. The files in the accelerator are links in its folder.
An outside check ran `cp -a` on one: it exited with 0, and had copied 2 of 3 files ([W3c](bugs/W3c-resolved-file-has-no-neighbours.md)).

## Options

| option | verdict |
| --- | --- |
| Never spread. | It would delete the most, but a version that fits only both tiers could not be served at all. Not built. |
| Spread only what is larger than each tier's *cap*. | A version that fits only the accelerator would wait for a lease there, where 0.2.0 served it. Under a nested `run` that wait never ends. Not built. |
| **Spread only if evictions cannot clear either tier, and only with a gate.** | Built. Admission plans once with spreading off, and again with it on only if the first plan must wait. |

With no gate, the load waits if some tier is large enough, and otherwise exits with 73. A spread copy that an earlier agent left is then not handed out: it is copied into one tier, or refused.

## What it cost

A version that is larger than the accelerator no longer uses any of it, and an idle version may be evicted where spreading would have spared it.
Nothing could be deleted, since nodes with a gate still spread. A waiting load plans twice on a node that has both tiers; that was not timed.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/tiers.md) leaves out.

**Where a version goes**

Only if neither tier can be cleared for it is it *spread*, with some of its files in each. One file is never split. Two file systems cannot share
a folder, so this needs the [gate](../docs/guides/first-token.md#the-fuse-mount), which shows them as one. On a node with no gate, such a version waits for a tier
that is large enough, or is refused with exit 73 if there is none.

- A spread version, or a part of one, needs no room for a second copy: its files in the accelerator stay there, and the rest join them. All its readers wait for that, and if it fails or the agent restarts,
  the version stays as it was. A pinned one does need that room, and otherwise [is refused until `unpin`](../README.md#known-issues).
