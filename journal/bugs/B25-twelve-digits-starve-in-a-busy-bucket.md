# B25. Twelve digits starve in a throttled bucket
Status: fixed

**Found by** a model, with 3,000 versions in a bucket that refused half of all requests.

**Cause.** A lookup listed every version, and began again at the first page whenever one was refused. So did `versions` and `gc`.

**Fix.** A lookup lists only the keys that begin with its name and digits. The full listing asks again for just the page that failed.

**Test.** `python/tests/sources/test_listings.py`.
