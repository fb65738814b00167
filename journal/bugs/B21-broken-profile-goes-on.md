# B21. A named AWS profile with blank keys went on as the machine
Status: fixed

**Found by** a separate test of the promises about publishing and logins, by a model.

**How it showed.** So did one with misnamed keys, and `AWS_PROFILE=default` with no such profile. An agent started with half a key in its profile, or with a token file that was not there. A key in the URL was sent with another key's token.

**Cause.** A profile with no usable key was taken for one that gives only settings. The rest was left to the first request.

**Fix.** All but the last stop the command or agent, and that token is left out. A profile may hold any other tool's settings, so only six usual misnamings count as keys.

**Test.** `python/tests/sources/test_logins.py`.

**Cost.** A token file must exist when the agent starts.
