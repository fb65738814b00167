# T13. A hub listing is cut short, and part of the model is published
Status: fixed

**How it showed.** With a `Link` header in another lawful form, two of five files were published.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only one spelling of the first header was understood, and anything else meant the last page.

**Fix.** All `Link` headers are parsed as RFC 8288 says, and a broken one that mentions `next` is an error. The listing must hold
every file that the revision names. An entry of an unknown kind, or pages that go round in a circle, are errors.

**Test.** `python/tests/sources/test_hub.py::test_a_listing_of_several_pages_is_published_whole_or_not_at_all`, which fails
without the fix.

**Cost.** None.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. Nothing was found.
A second review tried nine more wrong listings, with pages missing, empty, repeated or cut, and with wrong sizes and kinds. Each failed.
