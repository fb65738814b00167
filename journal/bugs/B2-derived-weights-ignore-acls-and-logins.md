# B2. A pack and an upload ignore an ACL that denies, and a private source
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** A user whom `setfacl` shut out of a checkpoint read its pack and its upload. The pack of a private model on the hub had mode 644.

**Cause.** An ACL was looked for only if others had no right, and every source counted as public.

**Fix.** What is derived is private unless shown to be public: every entry of a POSIX ACL must grant the right, no entry of an NFSv4 ACL may deny it, and a source must give the largest file's first byte with no login. NFS itself was not run; only the parsing of its ACL is tested.

**Test.** `python/tests/sources/test_packs.py::test_an_acl_that_shuts_anyone_out_makes_a_pack_and_an_upload_private`, and `test_a_sources_pack_is_private_if_the_source_needs_a_login`.

**Cost.** One request to a source. Agents of another user read such a model's files in place of its pack.
