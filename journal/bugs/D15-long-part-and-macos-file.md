# D15. Many `--only` paths stop an early start, and a file of macOS hides every tensor from Rust
Status: fixed

**Found by.** A separate test of the guards, by a model.

**How it showed.** With 3,300 paths, `run --early` could not start its command. `Client::tensors` failed on `._model.safetensors`.

**Cause.** The part was in `CHAINLOAD_ARRIVING`, and the kernel allows a variable 128 KiB. Rust took any name with the ending for a shard.

**Fix.** A long part is spread over several variables, which the list names. Both of Rust's listings pass such files over, as Python's do.

**Test.** `a_part_whose_names_fit_no_variable_starts_early` and `a_file_that_macos_left_hides_no_tensor`.

**Cost.** None.
