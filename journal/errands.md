# What a lender may be asked to read

An errand named a file, a range and a hash, so a member could read files that were never published, a byte at a time ([S21](bugs/S21-errands-for-unpublished-files.md)).
It now names a version and a chunk's number, and the lender looks the rest up in the manifest.

**A true digest is not enough.** Anyone can write a manifest that lists a token file, and name it by its hash. What closes the leak is that the lender learns a version's folder only from
the record `NAME@DIGEST` in its own storage. A made-up digest has no record, and a made-up manifest does not match a published digest. The lender looks for the record before it fetches anything.

| where the manifest comes from | why not |
| --- | --- |
| The lender's own storage | Built, and undone. Beside one slow lender a load took 69 s instead of 8, manifests were read 215 times instead of 24, and a damaged copy failed loads. |
| A Merkle proof with each errand | The digest is a BLAKE3 tree, so it could be done. But a chunk's file depends on the sizes of all files before it, so each proof would carry most of the list of files. Not built. |
| The borrower, on the errand's own connection | The errand could not be given up without losing the manifest. Not built. |
| **The borrower, by the usual call for a manifest** | Chosen. Storage is asked only if that call fails. |

The first attempt slowed sound loads because chunks waited for a slow manifest. Now a lender that is not ready within a second refuses the errand, which has read nothing and so goes elsewhere, while the fetch runs on.
A borrower whose own storage is failing says that it would rather wait, since refusals would make it look as if nobody could help. Each borrower has its own fetch, so a slow one delays no other.

The price is one manifest for each lender, from the borrower's upload: up to 18 MB for a model of 640 GB, or a thousandth of that model for 31 lenders. That is arithmetic; we did not time it at that size.

An outside check had one node of twelve load 160 MB, with a manifest of 0.6 MB, over links of 25 MB/s. The builds took turns on a busy machine, and the new one also encrypts.

| seconds, in three runs | 0.2.0 | now |
| --- | --- | --- |
| all lenders sound | 7.1, 7.2, 7.9 | 7.4, 7.9, 8.2 |
| one lender at 50 kB/s, which needs 12 s for the manifest | 7.3, 7.4, 7.9 | 7.2, 8.2, 7.9 |

So a slow lender costs nothing more. The sound load is later by 0.3 s or more, which is about what eleven such manifests take.

## A separate review

In an outside check, storage misled most of twelve nodes. All 104 loads finished with each build, in one run each, side by side on a busy machine.

| | 0.2.0 | now |
| --- | --: | --: |
| median and slowest `run`, in seconds | 5.9, 18.8 | 6.2, 15.6 |
| copies read from storage | 1.01 | 1.00 |
| requests to storage for manifests | 150 | 153 |
