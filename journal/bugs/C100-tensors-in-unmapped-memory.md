# C100. PyTorch's tensors are wrong on Linux 5.7 to 5.12
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** On Debian's Linux 5.10, `open(tensors=…)` gave four tensors of four with wrong values and no error, or the reader crashed.

**Cause.** `read_apart` mapped a tensor's pages again over addresses that it had reserved. Those kernels unmap the destination before they refuse a file's mapping.
The copy that stood in for the mapping took that hole, and freeing the reservation unmapped the copy.

**Fix.** The kernel chooses the new addresses, so a call that fails changes nothing.

**Test.** `test_tensors_keep_their_bytes_where_the_kernel_cannot_map_a_file_twice` imitates both kinds of old kernel.
In a guest with Debian's 5.10.223, all 36 tests of `test_parts.py` and `test_safetensors.py` passed, and so did the first case, with PyTorch's four tensors of 49 MB. CI has no such guest.

**Cost.** None.

**Other fallbacks.** `old_kernels` now runs the agent behind a filter that refuses the calls which Linux 5.4 and 5.10 lack: readying pages, huge pages, `mount_setattr` and `close_range`.
A filter cannot imitate a call that an old kernel answers otherwise, as `statx` does before 5.8.
