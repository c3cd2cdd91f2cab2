# A newcomer's reading

Can someone who has never seen Tidemark run it from the manual, and read its code? A model with no earlier context tried both at 1e3c2934.
**Every rating here is that one model's judgement.** No person took part.

## Fifteen files

They were drawn once, with `git ls-files '*.go' | grep -v _test | shuf -n 15`. The reader had read the manual, but not docs/internals or any other code.
Each file was read alone, and rated before anything was changed. Paths are under `internal/`.

| file | what it does, and how | rating | what was in the way |
|---|---|---|---|
| `read/gateway/exchange/ask.go` | It calls another gateway for a cached result. It waits in rounds of a timeout, probes a silent peer, and fences one that stays silent. | took effort | "home" is not defined. The reason `"none"` is returned with a good reply. |
| `batch/replica.go` | It takes the labels that name a replica off a series. It also makes the special matchers that ask for each replica's samples. | took effort | "All but the first are the Operator's." The `prometheus_shard` rule has no example. |
| `rpc/metrics.go` | It exports counts of connections, frames and bytes. Counter functions sum the atomics of the server and the pool. | clear | |
| `read/shared/split/parameters.go` | It finds computed scalar arguments of window functions. It later puts values in their place in the query's text, padded so that positions stay. | took effort | "parameters lists them". No example. Three nested conditions with assignments in them. |
| `plan/adopt/witness.go` | It chooses the nodes that record a member's plan version, by rendezvous hashing across zones. It also holds what such a node has recorded. | took effort | Nothing says why there are witnesses. "a version that a member cannot have gone beyond on this witness's word". |
| `store/legacy/released/handover.go` | It copies private state of a series into an exported struct. Another package reads that. | could not follow | "a later rule" reads as a recording rule. Twelve of fifteen fields have no comment. |
| `store/legacy/upgrade.go` | It wraps the state that 0.2.0 kept for a series. It converts that, field by field, to a newer form. | took effort | "Released" means 0.2.0, though 0.3.0 is released too. "X is Y for Z" comments. |
| `write/route/stall.go` | It wraps a request's body, and adds up how long reads wait without progress. Another goroutine can then cut a stalled body. | took effort | Four assignments in a line, a condition of four terms, and names such as `got`, `mark` and `inAll`. |
| `read/shared/partial/quantile.go` | It gathers each step's values for `quantile`, and compresses them to counts or a sketch. It allocates many steps' lists from one slab. | took effort | "knots", "census" and "settle" are not defined. "gives room to each that is to get a value, and has none". |
| `plan/planner/admit.go` | It decides which missing query shapes get summaries. It seems to rank them by worth, charge them to a budget, and hold a contest if that is overdrawn. | could not follow | bid, want, ripe, claim, credit, away, late, lifted, halfway. No comments on the steps of `admit`. A condition of eight terms. |
| `cluster/placement/pod.go` | It seems to let a query with a pod's name ask fewer shards. It packs hashes of labels, and other things, into a triple called `Pod`. | could not follow | "the news" and "outline" are not defined. A `Pod` is often no pod. |
| `bucket/uploader/mount.go` | It checks that all nodes see one folder behind a `file://` URL. It leaves a random identity there, and asks three nodes for theirs. | clear | |
| `bench/survey/write.go` | It times seven ways of sending samples. It encodes all requests first, delivers them on 50 queues, and checks a query. | took effort | The index arithmetic in `requests` is not explained. |
| `read/gateway/gather/miss.go` | It words why a summary did not answer, and when it will. It switches on the shard's status. | clear | |
| `store/legacy/versions.go` | It seems to decide whether a new version of an OTLP library takes over a series. It goes through seven cases on timestamps. | could not follow | kin, lives, parted, taken. It does not say that it is about OTLP. Most cases have no reason. |

**Three were clear, eight took effort, and four could not be followed.**

The twelve were then reworded, after reading their packages. Nobody has rated them since. The usual fault was a private word that is defined only in another file,
often in a good package comment. Reading one file alone is harsh on that. The draw was random, so the files that were not drawn are probably much alike.

## The manual

Machines were addresses from 127.0.0.1 to 127.0.0.5. The senders were Prometheus and promtool, and the bucket was SeaweedFS. systemd, a load balancer and a fired alert were not tried.
All four tasks succeeded: a cluster with rules, tokens and TLS; an upgrade from 0.3.0 and rolling restarts; two dead machines of three; and `--local-retention`.

| where the reader was stuck, guessed or was misled | what changed |
|---|---|
| TLS had one table row. How to make a certificate, and Prometheus' `tls_config`, were guessed. | A section in Security |
| The rolling restart's `curl -fs http://` fails in silence under TLS, so its loop never ends. | It shows the error, and the page mentions TLS. |
| Only the changelog said that a client's `X-Scope-OrgID` hides its data after the upgrade. | It is in the steps. |
| Nothing said to create the bucket, or how a running cluster gets one. | Backup says so. |
| Twelve imported days were still local after 23 minutes with `--local-retention 2d`. This took the code to explain: they shared a file with samples of three hours ago. A wholly old metric left within 20 s of a `bucket sync`, and was read back right. | Backup says when a file leaves, and names the metric. |
| `bucket` printed one S3 error five times, since each had its own request id. | It prints one. |
| An interrupted command said "cannot reach a gateway (is --url right?)". | It says "interrupted". |
| Before `init`, `status` began with "Cluster :" and "0 shards in 0 copies". | One plain sentence |
| `roll` said "restarting 1 nodes", and not which. | It names them. |
| Two controllers with new ids waited in silence. Their folders then refused the old ids. | Their logs and `status` give the remedy. Only a leader can seat a controller, so they still cannot join. |
| The first `decommission --gone` was quiet for long enough to seem hung. | The runbook gives the time. |

Two messages that the manual's writer had found are mended too. `status` points to `accept-loss` when no copy is left, and `init` says when it waits for a controller and not for nodes.
