# M6. The build calls itself 0.2.0
Status: fixed

**Found by** a separate test of the manual, and one of the fleet's commands, by a model.

**How it showed.** `pip install -U` kept the real 0.2.0, and the chart named an image that cannot run it.

**Cause.** The version was to be raised only at the release.

**Fix.** The workspace, the wheel and the chart say 0.3.0.

**Test.** None of its own.
