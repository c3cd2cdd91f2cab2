# Streams that wait for their clients

## The problem

Prometheus opens a stream for each selector before it reads any, for up to 20 queries at once. A stream kept 1/64 of the memory for reads until it ended, so eight waiting ones blocked all others and were cut off: see [the bug](bugs/remote-reads-wait-for-each-other.md).

## Options

Only the last was built.

| option | why not |
|---|---|
| a larger pool, or smaller pages | Some dashboard always has more selectors, and small pages make exports slow. |
| fetch a page only once the client reads | Sockets take megabytes, so a client can seem to read and then stall anywhere. |
| write a waiting stream's pages to disk | A gateway would need disk in proportion to its clients, with failures of its own. |
| **send small batches, drop the pages of a client that waits, and fetch the rest again** | A span can begin after any series, so a stream needs only its last series and the bounds that it has found. |

## Details

- A batch is a copy, since a series of a page points into its node's whole reply.
- Pages have a pool of their own, first come first served and page by page. In the pool of answers, a stream that waited for a page would have had innocent clients cut off.
- A stream drops its pages after 0.1 s only if another waits for them. Doing so always would make a client on a slow link fetch each page many times, as its socket drains in bursts.
- The bounds that were found stay. To probe again after each wait would count all remaining series each time.
- A waiting stream gives up its place among the open queries. With an hour to wait, a few hundred could otherwise have shut out all new queries.
- Federation's pages were sorted by name alone, and now by all labels, so that they too can go on after any series.
- A reply of `SAMPLES` is held whole, so it keeps the limit of 20 s.
