# B402. One whole answer among a mirror's ranges failed a download
Status: fixed

**Found by** a separate test of sources, by a model. 0.4.0 has it too.

**How it showed.** A mirror answered one request with 200 and the whole file, as a cache does on a miss. `publish --upload` exited with 2, and advised `publish --upload`.

**Cause.** A download asked once whether `Range` is honoured, and took a later 200 for a permanent error.

**Fix.** The rest of that file is then taken in one request, whichever way it is answered.

**Test.** `test_a_download_in_ranges_takes_a_whole_answer_too`.

**Cost.** That rest comes over one connection.
