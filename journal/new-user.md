# A new user's trial

A model that had not seen Tidemark cloned 9879a68 with empty Go caches, and worked from the README and its links, without reading
the source. It had two cores of a shared machine. It typed the documented commands, and made the usual mistakes on purpose.

## Times

| step | time |
|---|---|
| downloading modules, from a nearby cache | 10 s |
| `go run ./cmd/tidemark up --demo`, until ready | 104 s, nearly all of it compiling in silence |
| from ready to the first answer from a summary | 5 s |
| `go test ./...`, beside the rest of the trial on the same cores | 8 min 12 s, passed |
| `go test -count=1 ./...` at d160e0e, alone on those cores | 6 min 13 s, [two failures](#two-tests-that-failed-by-chance) |
| `scripts/release`, beside the tests, with a build cache that others had used | 2 min 51 s |

## What worked as written

Remote write from Prometheus; `query`, `explain`, `pin`, `forbid`; a stop and a start; importing a snapshot; a backup and a restore,
each interrupted and run again; a cluster of eight members with a secret, tokens and TLS; scraping it through discovery, with the
shipped alerts; adding and removing a node; replacing a disk and a controller; the linux/amd64 archive, run from another folder.
After the fixes: `scripts/fleet` with a rolling restart, vmagent and vmalert. A port or a folder in use, a wrong URL, flag, query
or secret each got a message that named the cause.

Not tried: systemd itself, Grafana, OTLP, pairs and macOS. The members were on one machine, at different loopback addresses.

## What did not

| found | now |
|---|---|
| `decommission` of the only gateway was accepted. Nothing could reach the cluster, and `up` then refused to start. | The controller refuses unless another gateway is up. |
| `up` restarted a decommissioned node for ever, in later runs too. | It forgets the member, and says which folder to delete. |
| `decommission` of the gateway at `--url` worked, but exited with 3, "cannot reach a gateway". | It succeeds. |
| With another node down, `decommission` stood at "461 shards left" for about three minutes, and gave no reason. | It names that node and `--rebuild-after`. The wait remains. |
| The unit does not restart after exit code 2, meant for a bad flag. A Go program that crashes exits with 2 too. This was found while mending `up`. | The unit sets `GOTRACEBACK=crash`, so a crash is a signal. A test sends SIGQUIT under the unit's settings. |
| The README said `tidemark up`, which `go run` does not install. The install steps began with an archive that is published nowhere. | Both start from the clone. |
| The archive's manual uses `scripts/fleet`, which the archive lacked. | It is in the archive. |
| A missing token and a wrong one got the same advice, about HTTP headers. An unknown certificate asked whether `--url` was right. | Each says what is wrong, in the command's terms. |
| `--step` without `--range` was ignored. An `unpin` that matched nothing looked like a success. | The first is refused, and the second says so. |
| The rolling restart's `curl http://` would loop for ever on members with TLS. | The page says to use `https`. |

Most of these are about undoing something. The paths that add things had tests, but no test ran the `decommission` command to its end.

For `up`, the exit code could not tell a decommissioned member from a crash, for the same reason as in the unit. A code of its own
would have changed the documented ones, so `up` reads the member's last line, whose text comes from one function.

## Two tests that failed by chance

Both passed in the first run and failed in the second.

- The survey's test of lost samples dropped those whose time divides by 7. Its shortest case has three scrapes, so by the clock it
  could lose none that it reads: 5 of 40 runs failed. It now drops a seventh of the samples by series and scrape, and 40 of 40 passed.
- `TestStatusNeverShowsAPlanVersionGoingBack` showed a fault of the product: a member forgot the plan versions of those that its
  older map lacked. 0dd5685, written at the same time, mends that.

## Left as it is

- `up --data` moves into a folder that holds other things, such as a stopped Prometheus' data. It is also how one uses a mounted disk.
- `TIDEMARK_CONTROLLERS` is a count for `up` and a list of addresses for the roles, so `up` refuses to start in a shell that has a
  cluster's settings. The error names the variable.
- Just after a restart, `status` can show 0 live series, and shards short of a copy, although `/-/ready` passes.
- A demo line such as "55 added and 0 removed" leaves out summaries that began to drain, so a widened summary looks like a duplicate.

## A second trial, at bb3f16f

Another model followed the README and its links on eight cores, on loopback, and read the source only afterwards, to check the docs.

These worked as written: the demo; real Prometheus, vmagent, vmalert and an OpenTelemetry collector; `queries cancel`; `scripts/release`; the plan commands; a pair that lost a replica, with no
gap; backup, restore and import; deletion; tokens and TLS; roles started one by one; `scripts/fleet`; replacing a node, a disk and a controller. A 0.1.0
cluster of seven members was upgraded, restarted in turn and given an empty disk under a live Prometheus, and then had the same 96 samples of `up` as the sender.
The data was a few thousand series, so nothing here tests load. Not tried: systemd, Kubernetes, Grafana and macOS.

| found | now |
|---|---|
| `retention --now` says "at once". Of 240 series past the new floor, a query still counted 240 after 15 s, 111 after 150 s and 50 after 255 s. Each shard learns the floor at its next sweep, up to five minutes later. | The page says so. The help text and the delay remain. |
| The rolling restart's `curl http://` fails for ever under TLS. The first trial's fix had been cut from the page. | It is back. |
| Operations said that three zones allow no further readers, and the formats that telemetry is never stored. Both had changed. | Removed. |
| The guarantees left out that new series wait for shard 0, and that a zone's loss can stop a shard that is changing holders. | Added. |
| `tidemark_engine_shed_queries_total` gained a label, so it is absent until the first refusal. Comparing both builds' `/metrics` showed it. | In the changelog. |
| Without `--yes`, `retention 7d` exits with 2 and `delete` with 0. | Left. |
| Decommissioning a controller twice says "there is no node or gateway", as if controllers could not be. | Left. |
