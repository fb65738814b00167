# B2e. An upload opened a group's checkpoint to all who share the store
Status: fixed

**Found by** a separate test of the promises about publishing, by a model.

**How it showed.** A file with mode 640 was uploaded to a store with a setgid group or a default ACL. A user who could not read the original read the copy.

**Cause.** The group's bit was kept on purpose under a setgid folder, whatever its group. Under a default ACL it became the mask.

**Fix.** It is kept only if the copy has the original's group and no ACL, or with `--uploads-guarded`.

**Test.** `python/tests/sources/test_umasks.py::test_an_upload_gives_a_groups_right_to_those_who_share_the_store_only_when_told_to`.

**Cost.** Agents that read such uploads by the store's group need that flag.
