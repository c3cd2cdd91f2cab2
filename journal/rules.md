# Running rules

## The problem

30% of kube-prometheus' panels read recorded series. The documented stand-in was unsafe: when vmalert restarted under a firing `for: 10m` alert,
Alertmanager announced it resolved, and it stayed silent for nine minutes. Evaluation had to survive any failure, with no controller.

## Where the state lives

Only the last was built.

| option | why not, or why |
|---|---|
| the controllers' Raft | Nothing could be saved while they are down. |
| restore from `ALERTS_FOR_STATE`, as Prometheus and its peers do | It has no `keep_firing_for`, no resolutions, and no record of which evaluations are done. An empty result looks like a missed one. |
| every gateway evaluates everything | The cost grows with the gateways, and a restart of all still loses the state. |
| a lease for each group | It needs good clocks, and a paused holder still acts on it. |
| **a compare-and-set register for each group, in a shard's log** | It is as durable as a sample. Two owners cost only work, so ownership may be a guess, and move after a second. |

A rule's progress is one time. Making up for a failure, backfill and backtest are then the same range query as keeping up.

Prometheus' `rulefmt` and `template` are used as they are. Its `AlertingRule` keeps its state private, so ours is a copy of its logic, which tests compare with it.
Its notifier drops a failed batch and delivers a queue however old. Ours asks before each request what is true now.

## Wrong guesses

[An independent check](rules-under-faults.md) found more.

- **A gateway that has just read the saved state may repeat its resolutions.** Two of the first four simulated runs sent a resolution after the next firing had been announced.
  An owner that cannot save still announces, so the saved state may be old. A resolution now goes out only while no later evaluation is due. Both seeds stay in the test.
- **A slow start keeps rules behind the senders after an outage.** A query that waits out the outage is answered the moment it ends, so the first evaluation would still run ahead.
  Each round now checks after its queries whether an outage has just ended.
- **A gateway may go on from its disk's copy.** That could send an old resolution. The copy now only refills a shard that has lost everything.
- **Hashes of a rule's last series are small.** At a million series they are 8 MB for each evaluation. Above 1,000 the next owner reads them from the store.
- **Retrying each second is harmless.** 30,000 rules over 600,000 series filled four cores, with up to 23,000 retries in 30 s, and 4% done within a second.
  Encoding and decoding states took an eighth of the gateway. Retries now back off to 8 s, and a stalled rule is saved once an interval. [That size now runs](#later-runs).
- **Summaries make rules cheap.** See below.

## Cost

All runs shared four cores with the benchmark, on a busy machine. [Another entry](figures-0.2.0-to-0.4.0.md#rules) has the main figures.

| one cluster of 600,000 series, one run each | cores |
|---|---|
| ingest alone | 0.42 |
| 3,000 rules, plan frozen, all exact | 0.81 |
| the same from 2,141 summaries, of which 2 were never hit | 0.80 |

A summary saves almost nothing here. A rule's time is off every grid, so the node still evaluates each series, and it pays for upkeep besides.
So a rule's cost grows with its series, and the target of 30,000 rules over full load on four further cores is very unlikely to hold: at a fiftieth of it they take about 1.8.
Putting all groups on one grid would let them read stored steps, but 30,000 would then fall due in the same instant. Neither that nor a few shared phases was built.

- Templates were half of the gateway's work on evaluations, with 14,000 active alerts, because Prometheus' expander parses at each call. One call for all of a rule's alerts takes 6 µs for each of 100, against 49 µs alone.
- At 600,000 series vmalert and VictoriaMetrics took 3.5 cores and failed 3,089 of 5,670 evaluations, for a cause that we did not look up. Tidemark took 0.85 and failed none. The published comparison is at a fifth of that size, where both keep up.

## Useless summaries

An instant that was over 45 s old and answered by the summary of live instants was taken for a verbatim query about to slide out, and got a summary of its one time.
Delayed rules of vmalert did that at every evaluation. It no longer does if its leaf has had other times of that age, unless the same time was also asked for two minutes earlier.
Nine rounds of the case now make four summaries, none in the last five. Three of them are still never hit, since at first nothing tells a rule from such a query.
A loaded rule says that it recurs, and earns only its sliding window.

## Beside a real Prometheus

Prometheus scraped node-exporter, kube-apiserver, kube-scheduler, two Alertmanagers and itself, ran kube-prometheus' 239 rules, and sent only the raw samples on.
Both sides got `query_offset: 10s`, and Prometheus' file names were chosen so that its groups had our times. In 13 minutes one of two gateways and the scheduler were killed.

- All of Prometheus' 2,757 samples, of 577 series and 49 metrics, were ours too, at the same times and within 10⁻⁹. We had 12 more. The eight that were printed are `ALERTS` and `ALERTS_FOR_STATE` of the first two minutes, when Prometheus writes none.
- The health and state of all 239 rules, the six active alerts and the three in Alertmanager were the same.
- There was no kubelet, kube-state-metrics or Operator, so their rules were compared on empty input.

## Later runs

The benchmark's 30,000 rules ran on three nodes and two gateways of 1 GiB. They shared four cores with the benchmark and with other tests. Each row is one run, with a look every 30 s. No evaluation failed or was missed.

| series | event | retries | oldest unfinished evaluation |
|---|---|---|---|
| 240,000 | none, for 90 s | 0 | under 1 s |
| 600,000 | none, for 90 s | 0 | 2 s |
| 240,000 | a gateway with a sender is down for 8 s, before [the wait for holes](bugs/j17-dips-from-held-senders.md#a-backlog-that-is-out-of-order) | 4,800 | 38 s; on time within 90 s |
| 240,000 | the same, with that wait and the one for slow backlogs | 42,000 | 91 s; on time within 120 s |

So those waits make a gateway's restart much dearer where cores are short. Their parts were not measured alone. One suspect is that series with a scrape every 15 s pass for a backlog that gains ground, which prolongs the wait.

kube-prometheus' 239 rules ran on three gateways, over a real Prometheus' scrapes of itself and of an Alertmanager. The sender's gateway was stopped for 30 s, and later for 100 s. All rules were healthy after each, none failed or missed an evaluation, and only `Watchdog` fired. Most had no input.

The ruler's four random tests passed 1,000 runs with new seeds before those fixes, 2,250 in between, and 1,000 after them.
