# Reading the specifications

The receivers and the query API had been tested with real senders, and never read against their texts. I read remote write 1.0 and
2.0 (prometheus/docs), OTLP/HTTP (opentelemetry-proto), Prometheus 3.16's handlers, and Grafana's data source. Then a script sent
the same 92 writes and about 570 reads, good and bad, to Tidemark and to a real Prometheus, and compared status, headers, bodies and
what was stored. What is left of the differences is in [the manual](../docs/internals/http.md#differences-from-prometheus-and-the-specifications).
The reads that matter became `TestRepliesAreThoseOfARealPrometheus`.

## Remote write

Rules for senders are left out. Tidemark accepts more than they allow: any order of labels and samples, and empty values.

| a receiver | in | found |
|---|---|---|
| MUST take snappy's block format, and the 2.0 message | both | yes |
| MUST choose the message by content type | 2.0 | yes; a body of the other version gets 400 |
| MUST answer 415 to an unknown type or encoding | 2.0 | yes |
| MUST answer 2xx on success; SHOULD be 204 with no body | both | yes; a standby gets 202 |
| MUST answer 400 if any sample is invalid, and 4xx only if a retry cannot help | both | yes. Prometheus answers 204 to bad labels in 1.0 |
| MUST answer 5xx if the write should be retried, and then be idempotent | both | yes |
| MUST give a readable error; SHOULD count the rejected samples and say why | 2.0 (1.0: SHOULD) | yes, with the first reason |
| MUST send the three `Written` headers, precise, on success and failure | 2.0 | **fixed** for a bad `pair`. With a 503 they say 0, though a part may be stored |
| MUST NOT answer 2xx if any piece was not written | 2.0 | yes, since [exemplars are stored](exemplars.md) |
| MAY keep the valid samples of a bad request | both | we promise it. **Fixed**: one bad symbol reference lost the whole request |
| MUST read every later minor version | both | yes: unknown fields are skipped |
| MUST take a start timestamp of 0 as unset | 2.0 | all are ignored |
| a stale marker is one NaN's bits | both | kept |

## OTLP/HTTP

| a server | found |
|---|---|
| MUST reply in the request's content type; SHOULD take both encodings on one port | yes |
| MUST ignore unknown JSON fields | yes |
| MUST limit the body, also after gzip; SHOULD answer 413 | yes, at 32 MiB (20 is recommended) |
| MUST answer 200 on success, with `partial_success` unset | yes |
| SHOULD answer an empty request with success | **fixed** for JSON |
| MUST answer a partial success with 200 and the number of rejected points; SHOULD say why | **fixed**: it was 400, which tells a client that all was lost |
| MUST send a `Status` with every 4xx and 5xx; SHOULD have a message | **fixed** for 401 and 403. A wrong method or path still gets text |
| MUST answer 400 to bad data; SHOULD add `BadRequest` details | no details: the message names the series |
| SHOULD answer 429 or 503 when overloaded | 503, with `Retry-After` |

The translator reports samples, not data points, and a classic histogram's point is many samples. The appender numbers points by the
translator's order (sum, count, buckets), and a test with every kind holds that. The Go SDK, set to delta, printed our count and reason.

Comparing with Prometheus could not show one loss, as both had it: of two JSON objects in one body, the library reads the first, and
the reply was 200. That is now 400.

## The query API and Grafana

No read of sane input differed, apart from the routes that we do not serve, the warning about retention, which two series a matching
error names, and look-ups by time, which the reference calls approximate. A `lookback_delta` under a millisecond means the default here.

The worst find came from Grafana's source, and no reply looked wrong. We put the trace in `data.stats` of every answer, so that the
query inspector would show it. In grafana/grafana's `pkg/promlib/converter/prom.go`, `stats` *replaces* the first frame's custom
metadata, which holds its result type. Explore's `isTableResult` then leaves the first series out of the table, and
`isAllFrameVectors`, which alert expressions use, says no. The newest converter merges instead. `stats` is now sent only on
request, as Prometheus does. This was read, not run: there is no Grafana here.

## Can a standby's 202 lose data?

It could. The writer reserved three turns ahead, and the standby was told 202 for those at once. When the writer died, the standby
had already discarded 30 to 40 seconds that nobody had stored. Worse, the reservation followed sample time, so one target whose clock
was nine minutes ahead reserved nine minutes of every series.

| option | why not, or why |
|---|---|
| 4xx for the standby | Honest, but every batch is logged as failed and the samples are gone all the same. |
| the gateway buffers the standby's last 40 s | Gigabytes at full load, lost with the gateway, and split across gateways. Not built. |
| answer only once the writer has *left* the turn | No loss, but the standby always waits, which Prometheus takes for a slow receiver and meets with more shards. And the last turn would have two writers. Not built. |
| **answer once the writer has *entered* the turn** | The sender's own log is the buffer, and 503 is the protocol's way to use it. |

The standby has to learn of a claim without making one, so it reads the claims by a query. That read decides only how long it waits.
The compare-and-set still decides the turn, and a test runs a takeover with every read failing.

Two real Prometheus, scraping every 5 s, with 1.0 and 2.0, on two shared cores; the writer was killed with SIGKILL, once:

| | before | now |
|---|---|---|
| longest step between two samples, over 200 series | 31 to 40 s | 6.6 to 14.8 s, median 11.2 |
| false counter resets | 0 | 0 |
| the standby's mean request while both ran | not measured | 0.2 to 0.3 s, with no retry and one shard |

Promise 1 is about acknowledged samples, and a 202 is by its nature not that: the point of a pair is to store one of two. 2.0 allows it,
since "written" there means accepted. What a 202 now proves is that the other replica reached those ten seconds. What is still lost is the
rest of the writer's last turn, its unsent batch, and a restart of under 30 seconds. Only keeping the `replica` label loses nothing.

## Whose stopwatch times the standby?

Each gateway's own, at first. A request is held for 15 s, so behind a round-robin proxy the standby started a stopwatch at each
gateway, and a restart threw one away.

| option | why not, or why |
|---|---|
| store the time of the first wait | It compares two gateways' clocks. And after an outage the wait has long run out, so the standby takes over if it is back a moment before the writer. Not built. |
| go by the age of the sample | The same, with the sender's clock as well. Not built. |
| one gateway times each pair | Its restart loses the wait. Not built. |
| store the wait's length in a series of its own | A node at its series limit would refuse it, and then nobody could take over. It also doubles the reads. Not built. |
| **store the length in the turns' series** | The read that looks for the writer's claim brings it along. Only a monotonic clock is used. Time counts only if it can be written, 3 s at most for one write, so an outage is left out. |

The length is in the sample's time and the value repeats the writer's, so `changes` still counts takeovers. The wait belongs to the writer's
last turn, not to the turn that the standby wants: a standby whose clock is minutes ahead wants another turn at each retry.
Who wins a turn is still decided by the compare-and-set alone.

Two real Prometheus, three gateways and a proxy that goes round robin and retries nothing, on a busy shared machine. Seconds from the
standby's first held request to its first stored sample, after the writer's SIGKILL; each figure is one run:

| | before | now |
|---|---|---|
| all gateways up | 48.0 | 34.2, 34.3 |
| each stopped and started in turn | 64.0 | 34.2 |
| each killed and started in turn | 64.0 | 31.2 |
| one dead throughout | 34.5 | 36.4 |
| all nodes dead for 70 s, and both Prometheus alive | not run | no takeover |

No run had a step of over 5 s between two samples, or a false reset. With one gateway dead, the old way was lucky: the third try met the
first gateway again. What is over 30 s is Prometheus' pauses and the unstored part of a second at each change of gateway.

## As a new user

- `variants` on a settings file showed that a trailing space or carriage return broke a variable, and that an empty one was an error.
  By hand: `--controllers "a:1, b:1"`, or a host with no port, started with no complaint. All are fixed.
- The release script marked three of its four archives `+dirty` if the output folder was in the checkout.
- vmalert's restore of pending alerts is MetricsQL, which we refuse. The manual says so.
- The linux/arm64 archive ran under qemu-user as a controller, a gateway and two nodes, with a third node on amd64. It restored a
  backup from an amd64 cluster with the same sums, and moved a query to a summary. The tests of kernels, partial results, blocks,
  placement and the API passed there too. `tidemark up` was not run that way, as it starts itself again without the emulator.
- systemd was not run. It would have had to write to the machine's shared control groups.
- My first arm64 run joined somebody else's cluster. Their `tidemark up` had picked, for a node, the port that I gave my controller. My
  controller failed to start, I did not look, and that node sent my members on to its own controller. Neither side had a secret.
  My nodes took shards, and I restored into it, which spoiled a benchmark. Decommissioning my members gave the shards back. On a shared
  machine, set a secret even on loopback.
