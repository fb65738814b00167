# E505. Under `run hf://…`, a model's file cannot be rewritten in place
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it shows.** A command opens the snapshot's `config.json` to write it, which works without `run`. The open is refused. For root in a plain container it succeeds, and that command and the version's other readers then end with 65.

**Cause.** The snapshot's files are links to our copy, which is read-only and shared.

| option | why not |
| --- | --- |
| Give each command copies of the small files | Its end must then tell an untouched copy, which it deletes, from a saved file, which it must not. A wrong guess loses the user's edit. Large files would still fail. |
| An overlay for each command | It needs root or user namespaces. |

**Test.** `test_a_file_of_the_model_can_be_rewritten_in_place` is expected to fail.
