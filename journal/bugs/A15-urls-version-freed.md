# A15. `gc` freed what a published URL stood for
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** The uploaded copy went, and the URL "had not been published".

**Cause.** `gc` never read `origins/`.

**Fix.** A URL counts as a tag, and `untag` takes one. Its text is now stored, so that `gc` can name it; one of an earlier build is named `origins/HASH`.

**Test.** `a_url_keeps_its_version_until_it_is_untagged`.

**Cost.** Whatever came from a source stays until its URLs are removed.
