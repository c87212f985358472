# One copy of the rules for lost files

## Problem

The rules that turn a lost file into an error were 670 lines of Python in the fsspec file system. An S3 gateway over the same keys would have listed
a smaller dataset, or needed a second copy of rules that several reviews had each found gaps in.

## Where the rules run

| option | result |
| --- | --- |
| State machines on the client's loop, like gets and sets | The simulator could run them. But they are a dozen dependent listings with no timing of their own, and both callers block. Rejected by argument. |
| In the nodes | No node has more than its groups' part of a directory. |
| **Blocking functions over a `DatasetStore` of seven calls** | Built. The Python store releases the GIL in each call, and reports the access to `memoize`. Tests use a fake store, in which a reset is one assignment. |

The Python binding holds the GIL while the rules run, so no thread holds one of their mutexes during a `fork`. One step stays in Python: the creation of a restored
name waits for a lease that another greenlet can hold, and a switch between greenlets inside a pybind11 call would interleave its per-thread stack of arguments.

A copy's manifest had its names as compressed JSON, which would have added two libraries to the wheel. They are now length-prefixed, and the set compresses them. Release 0.3.1 reads
only the hashes, which are unchanged.

## What S3 cannot say

S3 has no recursive delete: a client lists, and then deletes each key. So one listing serves both the reader, which must fail, and the deleter, which should succeed.

| option for a directory whose lost names are gone | result |
| --- | --- |
| List a lost placeholder in each remaining partition | `rm --recursive` works, but a filter that selects only a vanished partition returns no rows. |
| Fail the listing, and let a delete of `DIRECTORY/` remove everything | Some clients delete that key after writing below it, to remove a directory marker. They would erase the dataset and its error. |
| **Fail the listing, and name a key whose delete removes the directory** | Built. An overwrite mode fails until someone deletes that key, which is an error and no wrong answer. |

A loss without a directory, such as a reset, counts if any file predates it, and a page has only some files. Checking all files for each page would make a listing quadratic
for ever after a reset. Each page checks its own files, and the last one checks all, which also covers a caller's own start key.

## `ls` after a failed copy

`ls` asks for one file of each subdirectory, so it saw no marked file when the copy had failed in the middle of one, and omitted the later subdirectories.

| option | cost |
| --- | --- |
| Look for manifests in every `ls` | A listing for each directory level, always. |
| List all files | Proportional to the tree. |
| **The copy also marks the first target after each directory that it is in** | Built. One mark for each level, within the same 128. `ls` looks for manifests only if it has an expired file or nothing. |

## Markers of several teams

A merged marker could cover other teams' directories, and ended by a sum of key hashes that any writer below it could complete.

- A keyed hash would stop the forgery, but changes the stored digests, and leaves the false errors. Instead, a write counts only if every token for its key also has all keys of the marker. That
  covers the markers of 0.3.1, and those from before a token existed.
- Ignoring a merged marker inside a nested prefix, at the query, would hide a loss if the marker is older than that prefix. So the merge avoids boundaries, and the query is unchanged.
- 3,000 users with one marker each need 420 kB, and the smallest table has 256 KiB for markers. The limit now grows with the prefixes, up to 8 MiB.
- The older half of a window can consist of markers that are each a team's only one. The merge then takes the whole window, and crosses boundaries only after a pass over all markers without progress.

## Wrong guess

A rewrite through S3 was expected to end a marker as any other does. PyArrow's S3 writer first stores the key `DIRECTORY/`, which entered the sum of hashes, so the dataset stayed
incomplete. The loss of such a key would also have marked an intact dataset. Markers now ignore keys that end with a slash.
