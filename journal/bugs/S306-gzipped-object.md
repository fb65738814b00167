# S306. An object that GCS unpacks looked like an outage, or like a private file
Status: fixed

**How it showed.** `publish` failed on a file that was uploaded with `gsutil cp -Z`. It retried as for an outage, and then said that the model needed a login.
**Found by.** A model, against a stand-in for GCS.
**Cause.** GCS sends such an object whole and with no length, which `object_store` reports as a passing error. And any failure of the read without a login was taken to show that a login is needed.
**Fix.** That answer is a final refusal, which names the cause. A file that a stranger cannot read is tried with the login, and if that fails too, its error is the one reported.
**Test.** `crates/store/tests/store/s3.rs::an_object_that_the_bucket_unpacks_is_refused_for_good_and_the_error_says_why`.
**Cost.** One more request before `publish` asks for `--manifests-guarded`.
