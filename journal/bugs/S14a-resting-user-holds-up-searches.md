# S14a. A user who had to rest kept all others from their turn to search
Status: fixed

**How it showed.** Found by reading S14's fix. A session waited for its turn among all users while it was paced with its own user's. If the
turn came while that user rested, nobody behind it moved. So busy connections could stretch the others' wait far beyond S14's 13 s.

**Cause.** A fair lock was awaited in a future that is not polled when it is woken.

**Fix.** Each turn is awaited in a task of its own, which ends with the session.

**Test.** `crates/agent/src/socket/fairness.rs::a_user_who_has_to_rest_does_not_keep_others_from_their_turn_to_search`, which fails without the fix.

**Cost.** None.

**Review.** Eight users flooded searches, half of them hanging up and two also keeping the agent busy. Another's four cold loads took at most 0.5 s. The other fair waits were read: none is held by a future that is not polled.
