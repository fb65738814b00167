# F16. A near miss in the secret file splits the fleet
Status: fixed

**Found by** a separate test against outside tools, by a model.

**How it showed.** With an indented `also`, both lines became one secret. A byte-order mark changed the first.

**Cause.** Only one exact spelling was looked for.

**Fix.** Any case, indentation, colon and line end will do, and the mark is dropped. The word elsewhere, and UTF-16, are refused.

**Test.** `agents_talk_if_they_have_any_secret_in_common`.

**Cost.** A file with the mark now gives another key.
