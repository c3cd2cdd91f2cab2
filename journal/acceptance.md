# What the end-to-end tests found

`e2e/` builds the program, starts real processes and compares every answer with Prometheus' engine over the acknowledged samples.
All figures are from a shared 32-core virtual machine that was at a load of 60 to 100.

I expected the read path to give way first, since it has the most cases. It gave no wrong answer in any run. The faults were all
at the edges, where an operator stands.

## Faults in the product

| seen | cause | fix |
|---|---|---|
| A copy of an `up` folder would not start while the original ran. Its members were turned away as "already running". | The copy took new ports, but its saved map named the old ones, so it called the original's controller. Same cluster id, same secret: only the check for duplicate names stood between the two. | Each run of `up` has a random realm, which a connection names first. |
| `up --retention 1y`, then plain `up`, meant 15 days. | `up` remembered its node count and not its retention. Found by reading. | It remembers, and prints it. A lone `controller` still needs the flag each time. |
| A member with the wrong secret logged nothing. | A failed first contact was not logged at all. | A warning after about four seconds, and every minute or so. |
| `up` with `--retention 0` restarted its children five times, then exited 1. Roles exited 1 for a bad address. | Only the children checked. | Checked first, with exit code 2. |
| Operator commands could not reach a gateway with a private certificate. | No way to name a CA. | `--tls-ca` |
| `increase(x[24h])` reported 46,079 raw samples read of 46,080. | Samples that a block's header settles were counted as read, so the trace could not show the saving. | They no longer count: 135. |

For the copy I weighed three fixes. Refusing to start breaks the restore of a folder beside its original. A random secret for each
run needs no new code, but puts TLS on every local cluster and shuts out a node started by hand. The realm is one message per
connection, and a side without one talks to all. I built only that.

## Where the test was wrong

- **Young summary through a cache.** After a restart with backfill limited to five minutes, the summary answered an hour. That looked
  like the very failure. But the answer was right and the shards had attested it. Each shard's only log entry was applied after the
  summary had started, and a summary takes in the whole past of a series that it sees born. With one more write before the restart,
  the summary stays young and the hour goes exact.
- **The corpus.** 40 queries never got a summary. Series made for other queries gave their joins duplicates, both engines failed,
  and a failed query is not demand. Each of them now gets its own series at a time of its own.
- **Member lists.** A follower controller is listed only once it has greeted the leader, so the test waits for the list.

## Results

| what | result |
|---|---|
| The corpus, by the real planner | All 2,408 queries from summaries by their fifth request, with about 2,180 summaries in 3 or 4 versions. All equal Prometheus, and 2,330 to 2,332 are not empty. |
| Half push, 230 of 400 processes | Passed at the first run, for an add and a delete: 819 whole answers and 274 writes, none refused. |
| A real Prometheus scraping itself | Six `promtool` range queries, native histograms among them, printed the same text from both, on each path. Done by hand. |
| 1,007 plan versions in about four minutes, by operator commands (`BenchmarkThousandPlanChanges`, one run) | No failed write or query, and the untouched summary gave every answer. Write p99 was 23 ms before and 38 ms during. Five processes ended with 1 more goroutine and 2.6 MB more heap. |
| The folder, on 2 cores | About two minutes. The half push sets that, since a summary drains for a minute. |

## Seen and left

- A node was 9% over its summary budget just after warm-up (13.7 of 12.6 MB). It checks between runs of backfill, and evicts at the
  next tick. The test then only asked that it settle within the budget, which the independent check called too loose. Nodes now stop at
  five sixths of it, and the test checks the budget after every query.
- With a full budget a small, useful shape got no summary in 150 s, because eight large ones had come with it and were within their
  ten-minute minimum life. That is the design, but a sliver of the budget kept for cheap shapes would serve it sooner.
- A summary that sees series born with a long past, as in an import, answers that past before it has stored it. The answer is
  right, but for a moment it costs what the exact path does.
- Power loss is `kill -9` here, which keeps the page cache. The log's own tests and the simulation drop unsynced writes.
