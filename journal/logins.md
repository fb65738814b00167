# Which login a store uses

**The problem.** `object_store`'s `from_env` takes the variables that it knows, and passes over the rest. With `AWS_PROFILE`, a container's token in a variable, or an Azure connection
string, we went on as the machine, which may be allowed more than the login that was given. A comparison with boto3 found it.

| option | outcome |
| --- | --- |
| Only refuse what we lack | It closes the leak with no new dependency, but profiles and Google's federation are how many people log in. |
| Write those logins ourselves | Role chains, SSO and token exchange are not ours to imitate. |
| Each vendor's default chain | Rejected by reading `aws-config` 1.15: half a key, a mistyped profile and a token file with no role each count as "not loaded", and the chain ends at the instance's role. That is the same fault. |
| **We choose one login, and a library makes it** | Chosen. `crates/store/src/backend/bucket/` has one function for each cloud, and no fallback. |

AWS's SDK makes the logins of profiles and containers, and Apache's `reqsign` makes Google's federated and impersonated ones. `object_store` keeps those that it already made, since 0.2.0 documents its
settings in the URL's query, and no real cloud could be reached to show that a swap is harmless. Azure's newest library is a beta, and wants OpenSSL for certificates, so those logins are refused by name.

Google's own `google-cloud-auth` 1.20 was built in first, and lost. It refuses an exchange whose answer has no `issued_token_type`, as that of an outside check's stand-in has none.
The standard requires that field, so the real service would probably have worked. It also stops renewing for good after one refusal, and brought 30 crates. It does know workforce logins, which we now refuse by name.

**One login for each store.** The choice reads files, so it is made once, and every thread's client shares the result. Before, a load of 30 MB logged in four times. Two loads now log in once.

**Cost.** 40 more crates. A clean release build of the whole binary then took 27 CPU-minutes. Its 3 minutes on the clock say little, since the machine was crowded.

**What is left.** A setting that no list here names is still unseen, as is the account of `gcloud auth login` or `az login`. `NO_PROXY` is read by reqwest, which knows no ports or `*.`.
`object_store` gives up an instance's or web identity's key five minutes early if renewing fails. Everything ran against mocks; SSO and Google's impersonation were not run at all.

## A separate review

A reading of the code found no way to reach the machine's identity past a setting that the lists name. Four older tests would have used a developer's default profile, now that it outranks a container's role,
so they shut out `~/.aws` and the metadata service. The tests of sources pass in a network that has only loopback.

Timed crate by crate on a crowded machine, a release build took 995 CPU-seconds in the compiler, and the login libraries 197 of those. They are built beside `object_store`, and the chain of their
front ends is 12.6 s against its 10.2 s. So they should add 3 to 9 s on 32 cores, and their optimisation was left as it is. That is arithmetic, and no idle machine was timed.
A whole `resolve` in a directory took 9 to 11 ms, against 0.2.0's 7 to 9.

From the code: while a login service is silent, each try to renew a key holds up reads for 30 s, though the old key is still good. That lasts for the key's last five minutes.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**Kinds of store**

**A store uses one login, and never falls back to another.** A denial and `chainload doctor` both say which. Rather than go on as the machine, a command or an agent
stops at once, and names the setting, if it finds:

- half a login, such as `AWS_ROLE_ARN` with no token file, or `AZURE_CLIENT_SECRET` with no tenant;
- a profile or a file that is named and is not there, or that cannot be parsed, or a named or default profile whose keys are blank or malformed;
- a login that we cannot make, such as an Azure connection string or certificate, or gcloud's `CLOUDSDK_AUTH_ACCESS_TOKEN`.

A key that the bucket calls invalid or expired is read again at once from its profile, its program or its container.
The accounts of `gcloud auth login` and `az login` are not looked for. A credential for HTTP is not passed on to another host that the store redirects to.
`NO_PROXY` takes hosts, `.domain`, `*.domain` and networks. `host:port` counts for every port of that host.
