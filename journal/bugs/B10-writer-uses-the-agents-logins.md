# B10. A store's writer can use the agents' logins at any source
Status: open

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** With no `--sources`, an agent reads whatever repository a record names, with its token. Also, the accounts of `gcloud auth login` and `az login` give way to the machine's identity.

**Cause.** The default allows every source.

**Tried.** Nothing yet. With no `--sources`, an agent could read only as a stranger. That stops every fleet that loads a gated model, until it lists its sources.

**Test.** `python/tests/sources/test_refusals.py::test_a_writer_of_the_store_cannot_use_an_agents_token_by_default`.
