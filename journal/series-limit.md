# The series limit: who is refused

## The problem

A full node refused a whole entry if it defined one series too many, and the gateway answered 503. Prometheus repeats a 503 for ever,
and holds everything behind it. One noisy sender so stalled the others for 12 minutes: every sender has a new series now and then, and
room came back only as series retired. Nothing showed in `status`.

## Where to decide

| option | why not, or why |
|---|---|
| in `Apply`, from a limit in the log | Replicas would agree, but the limit is a node's and a shard cannot see its neighbours. It needs a new kind of entry too. |
| on the gateway, after a refusal | It does not know which of its defines are new, so it takes a second round, for the noisy sender's every request. |
| **on the primary, before the log** | It cuts the refused series out of the entry and maps the result back. Replicas get only what was admitted, and no format on disk changes. |

## What to refuse

A rollout and an explosion look alike while they happen: a job's series double. I went through these rules on paper, and built the last.

| rule | what breaks it |
|---|---|
| first come, ended series not counted | The noisy job takes each place that frees up. A rollout that starts new pods first is refused. |
| refuse whoever grew most in the last hour | On a young cluster everyone has. A restart forgets the hour. |
| let new `instance`s overlap | kube-state-metrics and cAdvisor roll out under one instance. |
| let any series with two samples vouch for one more | A leaking label has those too, so the limit would really be twice as high. |
| **a small share for each group from the moment the node fills, and doubling for a group that held steady** | A steady job that then explodes gets to twice its size first. |

The last needs no guess at who is noisy: whoever keeps growing uses up a share. A group is steady when it has no more series with a single
sample than ended ones. A leak has fresh series at every scrape, and churn has ended ones to match.

Two mistakes, one found by a test and one on paper:

- A sender that filled the node with one request had all of that counted against the reserve, and so shut everyone out. A group now
  counts for its share at most.
- A group that is held back looks steady, and would have earned its doubling. A refusal now bars that for an hour.

Ended series cannot be free, or a label with a fresh value at each scrape would fill the memory with them. So the rule runs a second time over
all series at twice the limit, and a node with many ended series sweeps every 40 s. At 479 bytes a series, that ceiling is 72% of `--memory`.

The count is a walk over the live series and not a tally in `Apply`, so that a node under half its limit pays nothing. Above that it takes a
hundredth of a core, or a twentieth while series are being refused.

## What senders do with a refusal

From their source and their trackers. 400, 401 and 503, and 413 for the collector, were later [seen](#real-senders).

| status | Prometheus | vmagent | OpenTelemetry collector, OTLP |
|---|---|---|---|
| 400 | drops | drops | drops |
| 401, 403, 404 | drops | repeats for ever | drops |
| 413 | drops | **repeats for ever** | drops |
| 415 | drops | falls back from zstd to snappy | drops |
| 429 | drops, by default | repeats | repeats |
| 503 | repeats | repeats | repeats |

No sender splits a batch on 413, so remote write answers 400 there.

## History is different

Loading two weeks of churn into one shard failed with a 400 after nine days of it: the ended series had reached twice the limit. They would have retired
within two minutes, and the load would meanwhile have used up the reserve of live senders. So a series whose samples are over three hours old, more than
Prometheus holds back, may fill a node only to one and a half times its limit, and then gets 503. Import and restore also repeat the 400, for their last hours.

## Real senders

Prometheus 3.16 with 1.0 and with 2.0, Prometheus 2.34, vmagent 1.150, and the OpenTelemetry collector 0.165 with OTLP and with remote write, all with default queues, wrote
to one cluster over TLS. Each had a well-behaved target whose scrapes were numbered, with one new series in each, and a target that misbehaved. There were two runs.

| event | samples of the good target that were lost |
|---|---|
| samples too old or ahead (which Prometheus drops by itself), a label too long | none |
| a new token by the documented steps, a new certificate | none |
| a node paused for 10 s, the cluster stopped for 15 s | none |
| all six leak series past the limit | none, and no sender lagged by over 3 s |
| **a scrape of 100 MB of labels** | one scrape of Prometheus, whose batch was over 64 MiB. Senders lagged by up to 16 s behind 503s |
| **the token revoked for 12 s** | all of that time, and what was batched, except from vmagent. They drop a 401 |

The limit is now 128 MiB, which holds 2,000 of the longest series (562020d). A gateway with under 2 GiB still refuses such a batch whole.

vmalert recorded `quantile(0.5, x)` of 3,600 series of 1e9 as 1e9 at every evaluation, also from a summary, and its alert never fired. Each Prometheus 3.16's own series, 20 native histograms among them,
came back equal. With 2.0 it sends those only with `send_native_histograms`.

**A hole found by a wrong guess.** Two new series of good targets were missing, and I blamed the reserve: two leaking metrics in two jobs can take all of it, and then nobody's new series get in.
A test showed that hole, so now no group takes more than it leaves (bf58d65). But the second run points to other causes for those two series, the large batch and the revoked token.
That commit's message claims more than was seen.

The lease clock was not seen to count a suspension. The machine offers no sleep state, and stopping a process advances every clock.
