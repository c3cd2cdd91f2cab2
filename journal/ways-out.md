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

## An independent check of the first build

A tester who wrote none of this ran each of these once on the real programs, and found no fault.

| run | result |
|---|---|
| 12,000 series with odd labels in three tenants, with pairs, markers, histograms and late samples. Five clients read, mostly through a gateway of 64 MiB, during writes, kills, a wipe, a pause and moves. | Over 1,100 replies had every acknowledged sample and no other. |
| Streams of 20,000 long series, stalled during a timeout, a cancellation, a move, a restart of all nodes and SIGTERM. | Each was whole or visibly broken. |
| 60 such stalled clients. | 42 whole and 18 broken. The gateway peaked at 74 MiB, and another tenant's federation took 0.8 s in place of 0.01. |
| 27 experimental queries beside a real Prometheus, with late samples. | 432 answers equal, 249 of them from summaries. |

## Bringing it onto 0.5.0

All of the above was written before 0.5.0 and set aside. It merged with one conflict, and these were wrong with none:

| what | how it is now |
|---|---|
| A long series' floats were loaded with no charge. | A worker pays for the longest series that it has loaded, since it keeps that buffer. A refusal only makes the series a pivot. |
| A page's size came from the gateway's memory alone, so a small node failed the read. | A node cuts the size to a sixteenth of its own. |
| Retention was read before the quotas were known. | Each page waits for them, and checks them again afterwards. |
| Federation took the gateway's clock. | It takes the agreed one, and is refused when an instant query would be. |
| `SAMPLES` turned -0 into 0, as the generated code leaves out a zero. | Floats are encoded by hand. |
| Rules had gained four more walks over selectors, which took `info`'s matchers for a read. | All use one walk, `eachRead`. |
| A gateway of 0.5.0 cannot parse a stored rule with an experimental function. | Such a rule needs level 3. |

`vmctl remote-read` took 11,950,000 samples of 50,000 series out in 7.7 s as chunks and 10.2 s as samples. Both times a checksum over labels, times and values equalled that of a VictoriaMetrics which
had been sent the same writes. A reply of 16 MB had the same bytes before, during and after its metric's move from 8 shards to 128.

### Speed

Three nodes, a gateway and 1,024 shards, beside Prometheus and VictoriaMetrics. All, with the client, shared four cores of a machine with a load average of 70 to 120, and requests took turns among them.
The data is 50,000 counters with an hour of samples. Each figure is the range of three runs' medians, in milliseconds. VictoriaMetrics has no remote read: chunks stand beside its native export, and samples beside its JSON.

| series | form | Tidemark | Prometheus | VictoriaMetrics |
|---|---|---|---|---|
| 1 | chunks | 1.7–2.1 | 0.9–1.1 | 0.7–0.9 |
| 100 of one metric | chunks | 2.7–2.9 | 3.2–3.5 | 1.3–1.4 |
| 200 by a pattern of names | chunks | 6.5 | 5.7–6.1 | 1.8–1.9 |
| 200 by a pattern of names | samples | 15 | 10 | 5.0–6.1 |
| 200 of one instance | federation | 5.6–6.2 | 2.0–2.2 | 2.1–2.3 |
| 3,000 | chunks | 23–24 | 57–60 | 12 |
| 50,000 | chunks | 315–388 | 961–1,064 | 158–180 |
| 50,000 | samples | 1,203–1,413 | 2,500–2,953 | 666–840 |
| 50,000 | federation | 91–94 | 258–273 | 144–165 |

- **An XOR encoder of our own** has the bytes of Prometheus', and fills a word at a time. The largest read of chunks went from 487, 391 and 419 ms to 341, 300 and 306. Encoding samples by hand gained about 5%.
- **Wrong guess: a first round of a whole page saves more than it wastes.** The 200 series as samples fell from 15 ms to 9.5, but the large federation rose from 93 to 121, since it then throws a whole page away.
  It is the commit "engine: ask for a whole page in a stream's first round", which the next one removes.
- **What is left** of the gap is about 4 ms for a selector that names no metric. It opens all 1,024 shards, and about half of the nodes' time for that is spent outside the selection, much of it on leases and peers.
  Hints would skip shards for a pattern of names, but not for `{instance="…"}`, which is the worse case.

## Bodies of zstd and gzip

A body over the limits is stored in pieces, by a reader of snappy that needs no window of its own. Doing that for zstd needs a window of up to the body's size, and a bound on work: 32 MiB of snappy
is at most 700 MiB, and of zstd a terabyte. So such a body gets 415 with `Accept-Encoding: snappy`, as every body of zstd did before, and vmagent sends it again in snappy.

Others are decoded whole into memory that was reserved first. A stream decoder would keep a window that no request counts. One that states no length is tried with twice the room until it fits.
The library's limit on a buffer reports some overflows as corruption, which only a frame with no stated length showed. A real vmagent sent zstd and got only 2xx, with and without `-remoteWrite.forceVMProto`.

`/prometheus/` has the reads and the rules' configuration, and no route that writes or deletes samples. Stripping the prefix from every path would be shorter, but a proxy in front of Mimir often opens all of that prefix to readers.

## Remote write 2.0's rules

A series that is empty, has bad metadata or breaks its `mode` gets 400, as the specification asks, and all samples are stored. The first build passed 203 of the 204 receiver cases of prometheus/compliance
at 1f3b478 that way, from 179. The last wants a sample out of order rejected. The suite was not run again.
