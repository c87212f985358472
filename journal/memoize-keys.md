# Keys of memoized calls

## Problem

The key of release 0.2 had the arguments, the function's source text, and those closure values that had
a known hash at decoration. Scripts showed wrong results for a captured `self`, a changed global, an
edited helper, source that changed on disk, `dict` order, and dataclasses with one name.

## Other systems

From their issue trackers:

| System | Key | Reported fault | Consequence here |
| --- | --- | --- | --- |
| joblib `Memory` | Arguments and the code of one function | Edits to a called function are missed (joblib/joblib#1287). Moving a function clears its cache (#680). Modified arguments are unsupported (#948) | Hash transitively, omit line numbers, check the inputs after the call |
| Streamlit `st.cache` | Also the objects that the body references | Errors for locks, patterns and the internals of `json` (streamlit/streamlit#1627, #1189, #4876) | Stop at installed packages, know the stateless types, name the variable in the error |
| Dask `tokenize` | Pickle bytes for unknown objects | Not deterministic across interpreters (dask/dask#10905). `__slotnames__` appears after pickling (#11320) | Traverse `__reduce_ex__` instead of hashing pickles, and omit derived class attributes |
| marimo `mo.cache` | The defining cell's code | Stale values after a change of a number, or under a decorator (marimo-team/marimo#8364). Unrelated edits miss (#7455) | Both are cases of the property tests |

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Code | Loaded instructions, without `PUSH_NULL` and `NOP`, and with jump targets as indexes | Source: may not be what runs. `co_code`: a call of `np.sum` compiles differently if the `import` is in the same compilation unit, so notebooks and scripts would differ |
| Objects | Whole class and all attributes. For `variable.attribute` of a global or closure variable, only that attribute if no descriptor intervenes | Only the attributes whose names appear in reached code: `getattr`, `asdict` and libraries read others |
| Aliasing | Counts for mutable objects | By value: `a is b` and sentinels give different results |
| Inputs that change during the call | Hash again, and do not store | Store: another thread's value goes under the old key, and hits would repeat one draw of a shared generator. The cost is a second hash on a miss, and that a function which modifies its argument is never stored |
| `calls.append(x)`, `count += 1`, `times[name] = t` | Not a read | Hashing them made every function under a timing decorator miss |
| `ttl` | In the key | Comparing the stored expiry costs a `stat`, and callers would replace each other's values |
| `refresh` | Compute, then set | Delete, then `get_or_compute`: a failure loses the old value, and readers wait |
| Large referenced frames | Hashed at each call | A digest cached by `id`: arrays change in place without notice |

Python minor versions no longer share results, which the source text allowed.

## Wrong guesses

About 70 snippets of library use were each checked before and after the call, in a second process and
after cloudpickle. Those, a multi-file pipeline and rereading the code found these:

- A progress bar and a pool looked stateless. `tqdm(days)` contains the data, and a pool has `initargs`.
- Sorting a library object's attributes stabilizes pickled copies, but `vars(Namespace(...))` has an order.
- Stored bytes omit unused `MultiIndex` labels and Arrow dictionary entries, and the old digest omitted
  explicit zeros of sparse matrices. Results depend on all three.
- An installed package imported inside a function was identified without importing it, which omitted
  `from settings import CUSTOMER`.
- `numpy.frompyfunc` and Polars expressions hide a user's function behind a name. They now raise.
- DuckDB, pandas and Polars read variables that only a string names, and Polars searches every calling
  frame. Names in all hashed strings are now resolved for functions that use such calls.
- Python 3.13 compiles the line number of a class into its body.
- pandas, SciPy, attrs and Pydantic keep caches, generators or addresses in their state, which caused misses.

## State outside variables

A review ran about 70 more pairs of programs, and found equal keys with different results for these.

| State | Chosen | Rejected |
| --- | --- | --- |
| `lru_cache` filled outside memoized calls | Those entries are in the key, read through `gc.get_referents` | `cache_clear()` destroys singletons such as an in-memory database. All entries: each call would change the next key |
| Set order | In the key unless every load of the set's name is order-independent | Always: no function with a set of strings would be shared. Never: `frame[list(columns)].to_numpy()` has another process's column order |
| Library options | Those that differ from the default, read before the call | All: the key would depend on which libraries a process has imported |
| Seeded global NumPy generator | Not stored if the call advanced it | State in the key: a hit does not advance it, so two calls return one draw. |
| Tables of DuckDB's default connection | Not stored if the code names one that it does not create | Listing them for the key adds a query to each hit |
| A column added to an argument | Still not stored, with a warning | Storing: the caller's frame would have the column only after a miss |

Dask frames and arrays were never stored, because computing fills caches in their graphs.

SHA-256 took 44 of the 55 ms for a frame of 64 MiB. Up to four threads for each array reduced the total to
24 ms. Fewer tokens for fields reduced `get_key` with a dataclass from 130 to 99 µs on a busy machine, where
a function of one integer varied from 20 to 14 µs between the same runs, so that gain is within the noise.

## Global generators

A second review ran 104 programs in three processes each. It found three wrong results beside the known one
of `random.seed`: any name `seed` disabled NumPy's check, as in `if seed is not None: np.random.seed(seed)`;
a draw before the function's own seed was missed; and a seeded caller got an unseeded process's draw.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Was `random` seeded? | Its instance gets a subclass that `Random.seed` reaches through `super()`. At import, `init_by_array` is inverted, because a program's seed repeats in the state | Wrapping `random.seed` misses `from random import seed`. Never storing a draw would affect every retry delay |
| State after a draw that preceded the import | Counts as seeded | Running the generator backwards finds a seed, but no bound proves that there is none |
| Did the call seed it first? | The subclass compares the state just before each seed | Names in the bytecode: conditional and late seeds. The final state: equal seeds inside and outside look the same |
| An unseeded draw for a seeded caller | A condition in the content type | A flag in every key: a seeded parent would share nothing with its workers. A second key can be evicted alone |

Wrong guess: that only the function draws. With a local `distributed` cluster, `dask.sizeof` and the scheduler
drew from `random` at each `compute()`, so nothing was stored. They now get separate generators. Dask's
workers call `numpy.random.seed()`, which the same inversion tells from a seed.

## Other findings of that review

| Equal keys, different results | Change |
| --- | --- |
| f-strings of frames under other display options | A condition of results with such text. In the key, each function that formats a path would not be shared between a notebook and its workers |
| DuckDB settings and variables | In the key, read by binding a query (0.15 ms). Running one made the caller's next `fetchall()` return no rows, so the check of tables now also takes the function's locks |
| DuckDB macros, functions, other schemas, `f"t_{year}"` | Not stored |
| NumPy and Polars formats, Dask, scikit-learn, Matplotlib, `csv`, locale, user, `os.environ.items()` | In the key |
| The sign of NaN, `RangeIndex` against equal labels, `allows_duplicate_labels` | In the key. The first two had been merged on purpose, which also cost a pass over the data |

Still missed: a patched `json.JSONEncoder.default`, a YAML constructor, a method that is assigned to
`DataFrame` and named only in a string, and an environment variable whose name is not built from strings
of the code. Right but not stored: `self.calls += 1`, because the result can be `self`, and the first call with
a statsmodels result, a colormap or an SQLAlchemy table, whose caches can also hold assigned values.

## Reusing the digest of code

A traversal of functions and classes now records each read. The next call repeats the reads with `map`, which
runs no bytecode, compares them by identity, and hashes only values that can change in place. The hash after a
computation reuses nothing, so a missing guard cannot store a result under a stale key. A C++ traversal was
not built: it would have moved the rules for classes, imports and `ignore` out of Python.

`get_key` alone, in µs, as the minimum of repeats on a busy machine:

| The function references | Before | After | Change |
| --- | --- | --- | --- |
| A logger, a lock and NumPy | 49 | 19 | Guards |
| A dataclass | 100 | 25 | Guards |
| 10 and 100 helpers | 103 and 791 | 26 and 71 | Guards. 29 and 100 before equal guards were merged and attributes listed separately |
| A dict of 100,000 strings | 15,700 | 5,100 | One type check in C++, one joined string, UMAC |
| Frames of 1 and 64 MiB | 1,160 and 42,600 | 234 and 11,500 | UMAC, no `Series` for each column, no NaN pass |

For large buffers, one thread hashed 1.1 to 1.3 GB/s with SHA-256, 3.3 to 3.5 with GMAC, 6.4 to 7.2 with UMAC-128
and 13 to 16 with XXH3. The key still contains SHA-256. UMAC under a random key only finds a digest that the
process has computed before, and unlike XXH3 it has a proven collision bound. New content costs two UMAC
passes more.

A hit also passed the value to a callback on the caller's thread, and then returned to the client's thread to
finish. Without that switch, the native call takes 8 µs more than a get.

Whole hits on an idle machine, as ms added to a get, in three alternating runs of `599b309` and `948af4d`:

| The function references | Before | After |
| --- | --- | --- |
| Only its argument | 0.122 to 0.132 | 0.110 to 0.117 |
| A logger, a lock and NumPy | 0.184 to 0.199 | 0.126 to 0.136 |
| A dataclass | 0.303 to 0.316 | 0.144 to 0.160 |
| An object | 0.217 to 0.221 | 0.173 to 0.199 |
| 10 helpers | 0.292 to 0.315 | 0.135 to 0.154 |
| 100 helpers | 1.17 to 1.24 | 0.196 to 0.264 |
| A dict of 100,000 strings | 14.2 to 14.7 | 5.70 to 6.94 |
| A frame of 1 MiB | 1.50 to 1.58 | 0.424 to 0.522 |
| A frame of 64 MiB | 26.6 to 28.0 | 11.9 to 13.1 |

The first row gained less than expected. The key of the dataclass took 69 µs after a wait for the network and
25 µs in a loop, probably because of cold CPU caches. The 64 MiB frame takes as long as one thread's UMAC,
although each column starts three more; the cause is not known.

## Cost of the first design

`get_key` alone, as the minimum of 20 repeats on a machine with a load average of over 30: 10 µs for a
function of one integer, 32 µs with a logger, a lock, NumPy and a constant, 113 µs with a dataclass, and
8 µs for each helper function. A referenced frame of 64 MiB added 62 ms to a hit.
`benchmarks/python_memoize.py` times whole hits, which added 0.10, 0.15 and 0.28 ms to a get for those
three functions at a load average of 15. In a separate run, `get_or_compute` alone added 0.05 ms.

## Imports and options that cannot affect a result

`import dask.dataframe` sets pandas' `compute.use_numexpr`, and every changed pandas option was in every key, also in that of `lambda x: x + 1`.

| Option | Outcome |
| --- | --- |
| Omit only that option | Fixes one import. Any option that a colleague sets would still change all keys |
| Count a library's options only if the code names that library | Wrong results: seaborn, scikit-learn and `to_pandas` call pandas |
| Follow the packages' declared requirements | Optional imports are often undeclared, and reading the metadata is slow |
| **Count them unless every package that the call uses is known not to call the library** | Chosen. An unknown package, an ignored value or an unpickled object counts as reaching all |

Options that select only warnings or speed never count. A test imports 18 libraries and sets options between two keys of each of 10 functions.
It showed that Cython's and DuckDB's helper modules looked like unknown packages. A `Decimal` argument did not name its class, and would have lost the context.

## No change to the process before the first use

The import replaced the class of `random`'s instance, because a state shows that it has no seed only before its first draw. The import now only copies that state.
The first use of `memoize` replays it, as for NumPy, for up to 1,024 states of 624 words. A process that drew more, or that reseeded and then drew, counts as seeded, which costs a hit but is never wrong.

The inference is imported at that first use. `import stripecache` loads 36 modules of its own instead of 66, and took a median of 102 ms of CPU time instead of 135 (20 alternating runs at a load average of 230).
The key of a trivial function takes 23 µs instead of 14.

## Declared keys

A function with a global engine or session raised, and `ignore` needed each name. `key_policy="declared"` hashes no reference at all. Closure variables are omitted like globals, because a
function inside another has its engine there. A function that is passed as an argument keeps them, since they are that argument's content.
