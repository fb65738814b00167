# A108. `gc` missed a second use within ten minutes
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** With a short grace, a node used a version twice and was reinstalled. `gc` freed the version.

**Cause.** A use was not reported if the registry had one under ten minutes older.

**Fix.** A copy is never more than a second earlier than the use. A busy version is dated ahead instead, by an eighth of the time for which it has been busy, up to ten minutes.

**Test.** `a_second_use_is_reported_though_the_first_was_only_seconds_ago`, `no_use_is_later_than_its_copy_and_a_busy_version_is_sent_ever_more_rarely`.

**Cost.** A version that is used every second is sent about 200 times on its first day, in place of 144.
