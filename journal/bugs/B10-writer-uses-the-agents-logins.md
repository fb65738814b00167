# B10. A store's writer can use the agents' logins at any source
Status: fixed

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** With no `--sources`, an agent reads whatever repository a record names, with its token. Also, the accounts of `gcloud auth login` and `az login` give way to the machine's identity.

**Cause.** The default allows every source.

**Fix.** With no `--sources`, an agent looks for no login at any source, and its errors name that flag. The accounts of `gcloud` and `az` are still not looked for, as the manual says. To refuse wherever one is found would leave such a user no way to choose the machine's identity.

**Test.** `python/tests/sources/test_refusals.py::test_a_writer_of_the_store_cannot_use_an_agents_token_by_default`.

**Cost.** A fleet that reads a gated model at its source must list its sources. Without them, a public model is read at a stranger's rate limit.

Two older reproductions, of a login that is never renewed and of a credential helper that hangs, now need `--sources`. With it both pass.
