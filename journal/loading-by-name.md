# Loading by name, without touching the user's cache

**The problem.** 0.4.0 gave the command a temporary view of the Hugging Face cache, and merged it back at the end. A separate test found eight faults in that before the release, and
twelve more came after it ([E150](bugs/E150-ranks-corrupt-the-users-cache.md) to [E154](bugs/E154-downloads-stay-hidden-in-a-view.md)). Each fix had added a rule to the merge. The client's locks, paths and pruning all assume one cache.

| option | verdict |
| --- | --- |
| More rules for the view | No rule makes a temporary path last, or a private lock shared. |
| A private mount over one snapshot | It needs root or user namespaces, which a plain container lacks. |
| Links to memory in the user's cache | They dangle after an eviction, and programs outside `run` would read them with no lease. |
| A proxy as `HF_ENDPOINT` | The client would copy our files into the cache, and the token would pass through us. |
| A `.pth` file in our wheel | It reaches only a Python that has our package. |
| Patch the client's private `_get_pointer_path` | Five lines. But the client then points the user's branch at a commit that they lack, which breaks their offline loads, and lets `prune` delete what they have. |
| **Wrap four public calls, from a `sitecustomize` on `PYTHONPATH`** | Chosen: `hf_hub_download`, `snapshot_download`, `try_to_load_from_cache` and `resolve_revision`. |

The hook asks the hub where the branch is, as the client would. Only if that is our commit does it answer, and it then writes nothing in the user's cache. Every other call, and any that the hook fails on,
goes to the client unchanged. A client before 0.26 or from 3.0 on is left alone.

## Smaller choices

- **What the returned folder is.** transformers reads the commit from `snapshots/COMMIT` in the path, so it cannot be the tier's own. A link to the tier would be simplest. But root in a plain container
  can write there, and an eviction would delete what it saved. So it is a real folder of links, one for each command, in `~/.cache/chainload-by-name`. At the end only our own links are deleted. What was saved there stays, and is hard-linked or copied into the user's snapshot, where it [replaces nothing](bugs/E210-second-save-is-not-seen.md).
- **The user has the same commit.** A file there that is still the client's link to its blob is read from memory. Any other, such as an edited `config.json`, is theirs to see. The blob's date against the link's tells, and a wrong guess only reads from their disk.
- **A file that our copy lacks** is fetched by the client at that commit. The user's branch is made only if they have none, and only for a single file, as the client would.
- **A branch that has moved** is noted in a file, so that a worker which only looks in the cache does not get the older commit's weights beside the newer one's config.
- **A job that inherits the variables** has no lease. The hook answers only while an ancestor has the lease's descriptor.
- **Where the hook lies.** In the home before `/tmp`: an inherited `PYTHONPATH` may reach a machine where anybody could make that folder.
- **Views that 0.4.0 left** are not read, merged or deleted. That merge is what lost files.

**The first version** had one lasting folder for each model, inside `~/.cache/chainload`, and did nothing at the end. A separate test broke that in several ways ([E167](bugs/E167-lasting-folder-of-links.md)).
A read-only folder would need no end either, but root ignores its mode, and a container's home is thrown away.

**Wrong guess:** that removing our folder from `sys.path` would be tidier. Launchers build their workers' `PYTHONPATH` from it.

## What it costs

- A client in another language, or a Python with `-I` or a replaced `PYTHONPATH`, downloads the model again. The view reached those.
- After SIGKILL, or under a daemon, a folder of links stays, and what was saved there may be only there. What is saved takes its room until both of its names are deleted.
- With a debug build at a load of 44, a cached start of the first version took 53.5 ms by name and 46.6 by digest, as medians of 41. No release build was timed.
- A file that our copy lacks takes two lookups at the hub.
