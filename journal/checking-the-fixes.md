# Checking the fixes

The outside check tests a binary against [the list of promises](../docs/promises.md). Its first run on the fixes is still to be recorded.
