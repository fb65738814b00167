# M4a. An empty log level hides every warning
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** With `CHAINLOAD_LOG_LEVEL` empty, as from a template's unset value, no refused load was logged.

**Cause.** The library reads an empty level as `error`.

**Fix.** It is the default, `info`. We first refused it, and a separate test of that fix pointed out that an upgrade would then stop such agents.

**Test.** `an_empty_log_level_is_the_default` in `crates/cli/src/commands/agent.rs`.
