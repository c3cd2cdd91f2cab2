# Remote read and federation: pages of label ranges

## The problem

Prometheus merges remote series by their order, so a remote read must be sorted by the labels that the client sees. Shards are placed by hash, and the reply may be far larger
than a gateway's memory. Federation needs each metric's series together.

## Options

Only the last was built. The others lost on paper.

| option | why not |
|---|---|
| shares of hashes, as `read.samples` has | no order |
| list all series first, then fetch by list | the list alone is gigabytes at full load |
| each node returns its first bytes after a cursor | nodes hold different metrics, so most replies are read again and again |
| a stream from each node, merged | state on nodes, and a failover or a move in the middle of it |
| **ask for a range of label sets; a node with too much returns a sample of them** | chosen: a small read is one round, nodes keep nothing, and each page is an ordinary gathered read |

Nodes encode the chunks, so that work grows with the cluster, and a sample crosses the network in about 3 bytes and not 10.
Nodes also apply the tenants' view of labels. `__tenant_id__` changes the order even within one tenant, where one label set is a prefix of another.

## What we learned

- Prometheus' client takes each frame for a series of its own, though its server splits long ones. So a series has one frame here, and one that cannot be held is refused.
- `SAMPLES` is one snappy block that begins with its length, so it cannot be streamed. Blocks without their lengths can be concatenated, so pages are compressed in parallel and kept that way.
- Over HTTP/1.0 an aborted body looks whole. Those replies are kept too, and get a `Content-Length`.
- **Wrong guess: selecting all series again for each page is cheap.** A test with 20,000 series of 2 KB of labels and pages of 64 KiB took 255 s. Matchers made from the bounds let the index skip the rest.
  With them, and pages twice as large, it takes 33 s, of which 20 are waits for dead nodes. The two changes were not timed apart.
  The first such matcher had classes like `[^\x00-a]`, which package pattern says take milliseconds to compile. A negative matcher needs only ASCII classes.
  It helps little where a page's bounds first differ in a label's name, or in a label with few values.
- A gateway of 32 MiB spent half of its CPU in the collector during a stream.
- Matchers for the first and last page too, which have one bound: federation of 200,000 series took 262, 311 and 286 ms before (text, gzip, protobuf), and 271, 255 and 258 after. That is one run each, and within the noise.
- A first round of a quarter of a page, and not an eighth, is meant to save a read of 400 KB its second round. It went from 2.1 and 2.7 times Prometheus' time to 1.5, in one run.

## Where the time goes

The first build was timed three times, with a load average of up to 67 on 32 cores. In all three, large federations were 2.3 to 2.9 times as fast as VictoriaMetrics', and large reads of chunks 2.1 times as fast as Prometheus'.

- Chunks: 39% of all CPU is in Prometheus' XOR appender, which writes bit by bit, and 4% in loading samples. An encoder of our own would close part of the gap to VictoriaMetrics' native export.
- Federation: 30% is selecting series, mostly building their labels, and 13% is `expfmt`.
- A small read by a pattern of names opens all 1,024 shards, which is two thirds of its CPU. The hints that look-ups use apply only on larger clusters, and pages do not use them yet.

## Experimental functions

The engine had them, but no flag did. A differential test of 59 queries over summaries, the cache, slices and tenants found one fault: in a range, `limitk` chose by the order in which nodes had replied.
Its leaves are now sorted. Over an operand that is no leaf, Prometheus' own choice varies from run to run, so such a range is evaluated whole, and never pieced together.
Rules took the second argument of `info` for a selector of all metrics, and did not know that it reads `target_info`.

Stored rules are parsed with all functions, so that gateways agree on their order whatever their flags are.

## An independent check

A tester who wrote none of this ran each of these once on the real programs, and found no fault.

| run | result |
|---|---|
| 12,000 series with odd labels in three tenants, with pairs, markers, histograms and late samples. Five clients read, mostly through a gateway of 64 MiB, during writes, kills, a wipe, a pause and moves. | Over 1,100 replies had every acknowledged sample and no other. |
| Streams of 20,000 long series, stalled during a timeout, a cancellation, a move, a restart of all nodes and SIGTERM. | Each was whole or visibly broken. |
| 60 such stalled clients. | 42 whole and 18 broken. The gateway peaked at 74 MiB, and another tenant's federation took 0.8 s in place of 0.01. |
| 27 experimental queries beside a real Prometheus, with late samples. | 432 answers equal, 249 of them from summaries. |
