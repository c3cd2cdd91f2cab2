# Choosing among the replicas of a pair

## The problem

0.1.0 cut time into turns of 10 s, with one writer a turn for a whole `pair`. Two sites that copied `pair=main` shut each other out, and a
target that only the standby could reach was never stored, both with a 202. A takeover waited 30 s, and took up to 47.

## Options

| where the choice is made | |
|---|---|
| turns for each source, claimed by gateways | A claim is a round trip and a sample for each target and turn. A series that only one replica has, within a shared source, is still lost. Not built. |
| on the shard, from times alone: store a sample if the last is about an interval old | No state, but whoever's batch comes first wins each scrape, so the buckets of one histogram mix two scrapes. Not built. |
| **on the shard, with a writer for each series** | The log orders both replicas' samples, so every copy decides alike with no round trip. It costs state for each paired series, in memory and in checkpoints. |

## Decisions

**Hold samples, not requests.** A standby's sample that is newer than the series may yet be needed. 0.1.0 held the request, which stalls the
standby's whole queue for the one target that is late. The shard now keeps those few samples, and stores them at a takeover.

**No clock.** A takeover depends on sample times only: the standby is an interval and Prometheus' 5 s of batching ahead. A wait in real time
on the shard would leave acknowledged history unstored when no further sample comes. But two replicas that replay backlogs would then overtake
each other. So a request with old samples is *patient*: the shard refuses to let it take over, and the gateway retries for 6 s.

**The first to scrape wins, not the first to arrive.** A target's series are on many shards and in many requests, so arrival would give
them different writers for good. Only a new series' first samples can be mixed.

**False resets.** Half an interval between two replicas' samples covers slow scrapes. For clocks that differ by more, a fall that neither
replica saw in its own samples is left out.

## Wrong guesses

- I updated the estimate of the interval before judging a sample. A hole then stretched the estimate enough to hide itself, and two of the
  fixed cases failed.
- Until a replica has sent two samples the interval is taken to be a minute. With scrapes five minutes apart the standby may take over at
  once, and stays. That costs one extra sample, and I left it.

## With real Prometheus

Two Prometheus 2.34 with `__replica__`, four queues each and a gateway each, scraped targets of 1,500 counters every 5 s. The exporter took up to 300 ms.
The lag is the age of the oldest series' newest sample, polled twice a second, and is about 10 s while both are well.

| event | result, in two runs |
|---|---|
| a target that only the standby has | stored, at the right rate |
| the writer cannot reach one target | its 1,501 series changed their writer; lag 10.3 and 10.0 s; `up` stayed 1 |
| a node paused for 10 s | no takeover |
| the writer killed | lag 15.7, 18.9 and 15.6 s, against a target of 20 |
| it comes back | no takeover |

In the second run no counter reset, each target had one writer, and 124,325 gaps between samples were all from 3 to 7 s.

In the first, one target had 762 resets from the start, and two writers. A Prometheus of an aborted run had delivered one last scrape of an earlier exporter, so the resets
were real. The two writers are a weakness: a hole right after a series' first sample is taken for the interval, so the standby takes over only where its sample came first.
