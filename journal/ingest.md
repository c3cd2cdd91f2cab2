# The gateway's write path and its replies

Figures are from AMD EPYC virtual machines with Go 1.26. "Shared" means a machine that others were loading at the same time.
"Alone" means one that ran nothing else, where runs of one commit still differed by a third.

## Known series never have their labels built

Prometheus' generated decoder, with snappy, label building and one hash, costs 2.0 to 2.3 µs a sample
(`BenchmarkGeneratedDecoder`, alone). That is six cores at 3 million samples a second, before any routing. So the gateway walks the
protobuf in place, hashes the encoded labels to 128 bits, and finds (shard, ref) in a table with lock-free reads.

`BenchmarkWrite` in `write/remotewrite` times everything between the sockets: snappy, walk, look-up among 3 million series, merging,
frames and replies, against model nodes. It ran alone, on 4 cores, at 745cd0b.

| | CPU a sample | frame bytes a sample |
|---|---|---|
| 1.0, 2,000 series a request, 8 labels | 270 to 348 ns (6 runs) | 8.9 |
| 2.0, the same with metadata | 321 to 388 ns (6 runs) | 8.9 |
| 1.0, history, 200 samples a series | 52 to 55 ns (3 runs) | 6.0 |

The aim was 250 ns, and we missed it. In a profile of 1.0 the look-up and the merge were the largest parts, then snappy and the hash.
I expected 2.0 to be cheaper. It has less to decompress, but 16 symbol references and the metadata of every series cost more than one
hash of 200 bytes.

What was tried:

| option | result | outcome |
|---|---|---|
| touch 32 slots, then probe them | 57 against 66 ns a series among 12 million; later 81 to 87 against 77 to 103 (shared) | kept, but I had expected a factor of three |
| huge pages for the table (e6cf546) | 69 to 85 against 81 to 87 ns (shared) | removed: one file per system for no clear gain |
| find a sample's request only on a reject (a0505af) | 1.0: 267 to 356 against 333 to 348 ns; 2.0: 315 to 371 against 353 to 388 (alone) | removed: within the noise, and more delicate |
| seeded XXH3-128 in place of two `maphash` sums | 17 against 30 ns for 200 bytes (shared) | not taken: a collision files samples under the wrong series, and `maphash` is the one meant for hostile keys |

The table took 45 to 54 bytes a series. Not tried: senders repeat their order, so a table in insertion order could guess the next
slot and avoid the cache miss.

### Three more tries, none kept

The model was one gateway on two cores with 18 nodes beside it, and `tidemark-bench run --scale 0.2 --queries 1`: 600,000 samples a second.
A sample cost the gateway 550 to 680 ns. Snappy was a fifth of that, system calls and wake-ups a sixth, and the hash and the merge about a tenth each.

| option | result |
|---|---|
| a snappy decoder that moves 64 bytes for every copy, with no loop (5a1e697) | 65 to 67 ns a sample on the benchmark's bodies, against the library's 67 to 69. Slower on `BenchmarkWrite`'s: 56 to 64 against 45 to 51 |
| `maphash.Comparable`, which hashes a series in one call, and touching a round's parts before the merge | together 469 to 659 ns against 548 to 684, in six windows of 8 s each. The nodes, unchanged, fell by 4% beside the gateway's 7%. Alone the hash took 18 to 31 ns against 23 to 35 |

Snappy takes about 120 ns a sample in the running gateway, nearly twice its time in a loop. So I suspect cold caches after each wake-up more than any one function.
Not tried: huge pages, and skipping the walk over a known series' labels, which is 3%.

### A bug that every test passed

Until 577ee04 the key of a 1.0 series included its first sample. The line was `end, more := f.at, f.next()`, and Go read `f.at` after
the call. Answers stayed right, but each new sample travelled with its labels and took a slot in the table. The tests and the
benchmark sent identical bodies twice, so they all hit. It showed when a real vmagent ran: 40,274 samples, 40,274 series defined.
Afterwards a real Prometheus wrote 38,553 samples and defined 863 series. A cache needs a test of its hit rate on input that varies
as real input does.

## One round for all nodes

A request of 2,000 samples touches most shards, with a sample or two for each. A queue for each node would cost a lock per few
samples at 400 nodes; that was reasoned, not built. Instead the waiting requests leave together as a round. One goroutine merges them
without locks, and rounds overlap. Each request keeps a bit for every shard that it touched, and returns when those have committed, so
a dead shard delays only its own writers.

Merging has one price. A node at its series limit refuses a whole entry, which holds other senders' known series too. After a
refusal, those samples are sent again in a round of their own.

### When a round leaves

A fixed 200 ms tick would hold a sender with four connections to 20 requests a second. The pacer tells the two kinds of sender apart
by counting: a round leaves once as many requests wait as were ever in progress since the last one. With a fixed number of
connections that happens as soon as all are waiting. With steady arrivals the number keeps rising until the tick ends it.

On a simulated clock, with nodes that answer in 5 ms, 400 arrivals a second make 5.4 rounds a second, and 1, 4 or 50 waiting
connections take 5.0 to 6.1 ms a request. A real three-node cluster loaded 182 million samples of history at 13.8 million a second
(shared).

A round also leaves after a lull in arrivals. My guess of 25 ms was wrong. Two clusters ran side by side (shared) with 600,000 series
and 85 requests a second:

| lull | rounds a second | cores, 3 nodes | cores, gateway | acknowledgement p50, p99 |
|---|---|---|---|---|
| 25 ms (before 745cd0b) | 22 | 0.72 | 0.17 | 46, 120 ms |
| 100 ms | 6 | 0.34 | 0.12 | 103, 231 ms |

The nodes' cost follows the number of rounds, since each brings up to 1,024 small entries.

With one node of three stopped by SIGSTOP for 10 s under that load, none of 3,421 writes failed, the slowest took 3.3 s, and none of 41
checked answers differed.

## Replies

`BenchmarkMatrix` in `api/promjson` encodes 20 series of 240 points (alone, 3 runs).

| values | ours | Prometheus' point writers |
|---|---|---|
| rates, 16 or 17 digits | 34 to 37 ns a point | 90 to 98 ns |
| whole numbers | 16 to 19 ns | 69 to 75 ns |

The text of each timestamp is remembered. Between 1e-6 and 2^53 a float times the right power of ten is exact in 128 bits, so its
shortest decimal takes one multiplication and two comparisons. Every run of the tests compares 1.6 million floats with `strconv`.

gzip dwarfs that (`BenchmarkGzip`, shared; the client is Go's standard library, as in Grafana):

| level | deflate, ns a point | inflate | ratio |
|---|---|---|---|
| Huffman only | 48 | 282 | 2.09 |
| 1 | 178 | 207 | 2.73 |
| 2 | 148 | 211 | 2.79 |
| default | 504 | 242 | 2.65 |

Huffman-only looked like the winner until the client's side was measured. At level 2, 360 ns saves 21 bytes, which pays only below
about 0.5 Gbit/s. So replies are compressed from 4 MiB up, where they are streamed anyway.

## Against real programs

Prometheus 3.16 scraped itself and wrote to one cluster by 1.0 and to another by 2.0. The same 92 requests went to all three, and
Tidemark's own members were cut from the replies.

| | 1.0 | 2.0 |
|---|---|---|
| the same status and bytes | 80 | 82 |
| the same but for order or float rounding | 3 | 4 |
| a many-to-many error that lists its two series in the other order | 2 | 2 |
| custom-bucket histograms, which Prometheus does not send by 1.0 | 7 | 0 |
| metadata, which this Prometheus did not send by 2.0 (its own counter stayed at 0) | 0 | 4 |

So metadata in 2.0 is tested only with messages from Prometheus' generated code. vmagent got 415 for zstd and switched to snappy.
vmalert fired an alert and wrote a recorded series. OpenTelemetry's Go SDK gave the same 21 series in Tidemark as in Prometheus.

OpenTelemetry's decoder has no limit on nesting, and Go cannot recover from a stack overflow, so a body is surveyed before it is decoded.
