# Which cluster a client uses

## Problem

Every request carries a cluster id, so a node never answers for another cluster. But the client chose that id carelessly:

1. Clients shared a `ClientState` if their seeds *first* resolved to the same addresses. After `production` had moved and `staging`
   had taken its old IP address, a new client of `staging` read and wrote `production`.
2. A new client took the first map that any seed sent. With one of three seed addresses reused, 12 of 30 gets returned the other
   cluster's value.
3. A forked child used the addresses that its parent had resolved at creation.
4. A running client moved to another cluster after 1 s of silence from its own, if one seed served the other. A pause was enough,
   and the seed could be an outdated address of a name.
5. `drain` and `declare-dead` went to whichever controller answered at an address in the map, and node ids repeat between clusters.

## Options

| option | verdict |
| --- | --- |
| Share by the text of the address, and nothing else | Fixes 1 only. A new client would still inherit the cluster that the name had earlier. |
| Share nothing | Loses shared transfers, the hedge statistics and the admission queues for programs with many `Client` objects. |
| A cluster name that users configure | Exact, but an option is no fix for the default. Tokens already do that. |
| Wait for every seed | One dead machine would cost each new client a timeout. |
| Use the majority's cluster | Hides a wrong list until the majority changes. An error is noticed. |
| Ask every seed, wait briefly for the silent ones, and keep listening | Chosen: `SeedSurvey` and `SeedVerifier`. |

## Details

- **The question is a GetMap with one appended field,** which makes the server send the first 8 bytes. A daemon of 0.3.1 ignores the
  field and sends the whole map, whose start parses the same way. A new message type would have needed a fallback.
- **The survey follows the first map,** instead of running beside it. That keeps one code path for seeds that are still starting, wrong
  tokens and known outages. The seed that sent the map is not asked again, so a single seed costs nothing, and several cost one more
  connection setup in series.
- **Each client has a number,** and the state records up to which number the seeds are verified. So a failed survey fails the new
  clients, and not those that have been running. A new client on shared state pays one round trip.
- **The delays are a trade-off that no design avoids:** a silent seed and a slow one look the same. 500 ms without a majority covers a
  distant seed beside a near foreign one. With a majority, the silent seeds could only turn a right answer into an error, so 50 ms do.
  The values are judgement, not measurement. Seeds that were silent in the process's previous survey are not waited for again.
- **Moving is conservative.** Only addresses from a lookup of the last second count. If the names no longer have any address that served
  the old cluster, their owner has decided, and the client moves at once. Otherwise the old cluster must be silent. If its silent seeds are
  as many as the new one's, it must stay so for 30 s: never moving would strand the clients of a re-created cluster whose other machines are gone.

## Cost

`stripecache get` of a small value with 8 seeds on loopback, alternating with 0.3.1, on a machine with a load average of about 100. So only the last row exceeds the noise.

| case | runs | 0.3.1: best, median | now: best, median |
| --- | --- | --- | --- |
| healthy | 60 | 11.3, 16.5 ms | 11.9, 19.2 ms |
| daemons of 0.3.1, which send whole maps | 60 | 9.8, 17.7 ms | 9.8, 17.9 ms |
| one seed paused | 15 | 10.2, 18.8 ms | 63.0, 69.9 ms |

## What needed no change

Connections are keyed by address, and every request that votes or stores names its cluster and receiver. Chunk reads and most notices name a
random stripe id instead. `SavedNotice` names neither, but a node acts on it only if it already has a record of that key at or above the
notice's version. Shared transfers and block indexes are keyed by
random stripe ids. The host table holds only timing hints. The fsspec file system is not cached, and Python's shared clients are keyed by text.

## Wrong guess

A survey that replaced an unfinished one also replaced its right to revoke. When a slow foreign seed finally sent its *map*, that started
a second survey, which found the conflict but left the client verified. A verdict now stays revocable until some survey completes.

## Remaining

If all of a client's own seeds are down, and one address serves another cluster, a new process cannot know.
