# Choosing among the replicas of a pair

This was the design of 0.2.0 and 0.3.0. [Storing every replica](replica-streams.md) has replaced it.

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

That held only at a series' start. [Seniority](#one-writer-for-a-target) has replaced it.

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
were real. The two writers were a weakness: a hole right after a series' first sample was taken for the interval, so the standby took over only where its sample came first.

## One writer for a target

That hole was one case of a kind. After any hole in both replicas, any outage of a target, or a stall of one queue, the request that came first
decided each series for good. So the rule must follow from each replica's own samples, whose order nothing changes.

| the writer in the end | |
|---|---|
| the lowest name | Every series of a pair agrees. But the writer goes back after every restart. Not built. |
| seniority, with no return after a long cut | The threshold is a race as wide as the one that it removes. Not built. |
| **seniority: the longest unbroken scrapes** | A restart makes a replica junior, so it stands by. One that was only late takes its series back. |

A replica's first gap counts as a hole once its second shows that it was one.

I first made a late replica wait five minutes. With real Prometheus a stall of 9 s then left two targets with two writers to the end of the run.
Two classes of wait would again have a threshold. So the wait is four times the lateness, and five minutes only if that recurs.
After the same stall one target was mixed, and had one writer again within 100 s.

## Holes that follow each other

The independent check saw a gap of 6.7 s at a 2 s interval, with three of the standby's scrapes in it. Each hole raised the writer's estimated interval by half, so the next
no longer looked like one. A slower rise only moves the threshold, and the least interval of all replicas would mix a pair whose intervals differ on purpose.
So the writer's estimate may not rise above that of a standby that is still sending. If both miss scrapes together, both estimates still rise.

## What was still mixed

[Tentative samples](#tentative-samples) have since mended this.

A shard acknowledges a new series' first sample before it can know of the other replica's. So **a target's first one to three scrapes can be of both replicas,**
each stored once. 0.1.0 gave every turn to one replica, and its racing test asserted that. [It holds again for backlogs](bugs/k7-pair-mixes-replicas.md), which that test sends.

| to agree before the first sample | why not |
|---|---|
| replace the junior's sample later | It was acknowledged with 204. |
| hold each new series until the other replica has had 5 s | No query sees a new series for that long, and a request that waits stalls its queue into a takeover. |
| an arbiter for each source, as in 0.1.0 | A second round for each request with a new series. For senders from opposite ends, for each request of a backlog too, which halves the rate of catching up. |

None was built.

## Import and restore

An import of one replica over the other's samples stored both. Its samples cannot go through the choice above, since a retired series has no state, and an uneven series must
lose nothing. The shard instead takes one message of a series as all that its sender has between its first and last time. A stored sample
within those times that is not among them proves a second replica. Only then are the rules for filling a hole applied.

- I first grouped a whole entry by series. Two pages of a backup can share an entry while the page between them is stored, and would have passed for two replicas.
- Blocks of one Prometheus' late samples overlap its others, so those are merged before they are sent.
- A message of one sample proves nothing. It is judged only while a pair is writing the series, and else stored.

## The Operator's label

`prometheus_replica` now names a replica. With `shards` it is also all that tells the shards' recording rules apart, so dropping it would lose their results.
The shard's number, from the pod's name, becomes `prometheus_shard`. No Operator ran: real Prometheus had the external labels that it sets.

## Three real pairs

Two Prometheus 3.16 with the Operator's labels, two with `pair=main` and remote write 2.0, and two vmagent 1.150 with `__replica__`, on one cluster.
Each had five targets with 2,700 counters, every 5 s. One target was open to one replica only, and one failed after its first scrape.

| event | result, with ce44aa8 |
|---|---|
| a target is down for both, and returns | one writer |
| each replica is killed in turn | lag 12.2 to 19.5 s, against a target of 20 |
| one replica loses a target | lag under 10 s |
| one replica gets 503 for 9 s | lag up to 16.6 s; one target of 15 had two writers for 75 to 100 s |
| both Prometheus' snapshots are imported over that | no sample added between the other's |

No counter reset. Gaps were 3 to 7 s, except where neither replica had the target.

## Invariants and a model

Testers found eleven bugs in a rule that had been patched case by case. The package comment of `internal/store/pair` now lists seven invariants, and
`model_test.go` checks them. A seed makes a target with two to eight replicas and up to four of sixteen troubles: slow and uneven scrapes, stops, restarts that lose
a batch, lost targets, missed scrapes, resets, a new interval, outages, backlogs in any order, retirement and deletion. Each world is played twice, once with samples sent again.
A second test requires that the model finds each kind of fault in the rule of 0.2.0, which is kept to replay that release's logs.

Four mechanisms replaced the patches: turns, which say whose a stored sample is; an interval that follows from each replica's newest times in any order;
seniority that runs out; and a release that the primary logs. journal/bugs/pair-*.md has each bug.

The model excuses what no rule could know, and these are true limits:

- Scrapes may be stored from both until a new interval has shown, and in a backlog from both sides of the change.
- After a deletion and a retirement, nothing tells the interval until two samples have come in order.
- A counter is known by eight rises since its last reset. Before that, a change of replica may show a false fall if scrapes overlap.
- Three or more replicas that fill one hole in any order are kept half an interval apart, not a whole one.

[Four of the first 8,000 worlds](bugs/pair-rare-worlds.md) failed at first.

## Tentative samples

[A false outage](bugs/pair-false-downtime.md) and [mixed replicas](bugs/k7-pair-mixes-replicas.md) both needed a sample to be taken back.

| to take a sample back | |
|---|---|
| marks that hide stored samples | Every reader of blocks, compaction, copies and backups must honour them, and they outlive their series. Not built. |
| **keep it out of the files until it is sure** | It is in the pair's state, which checkpoints and copies already carry. Readers treat its series as one with late samples, and summaries get a rewrite. |

The rule itself is unchanged, and runs twice. One copy runs in the order of arrival, and keeps answers fresh. The other takes a queue in the order of time, and stores for good.
A sample that nothing to come can displace, as nearly all are, skips both the queue and the copy.

- A tentative sample gets 202, since 204 promises that every later query sees it. So a new series has 202 for a minute, at 15 s.
- Rebuilding the first copy whenever the second moves would be quadratic in a backlog. It is left as it is, and only the seam between the two is checked.
- Checking that seam at every sample hid good ones, when an outage had made the interval look longer. It is checked when either side of it changes.
- A series' newest time stays when a tentative sample goes, or a summary would miss the next. Left in a catalog it made replicas differ, so it is made exact at retirement.

50,000 series of a pair at 15 s on one shard, on a shared machine, one run each. Samples were then tentative for five minutes, [which was too long](bugs/pair-writer-stop-fills-nodes.md). Heap is after a checkpoint, and a plain series has 246 bytes.

| | bytes a series, before | after | ns a sample, before | after |
|---|---|---|---|---|
| the first minute | 818 | 1,554 | 562 | 1,264 |
| both are well | 832 | 880 | 238 | 503 |
| the five minutes after the writer stops | 859 | 3,833 | 219 | 1,794 |
| the minute in which those are stored | 849 | 897 | 290 | 7,149 |
