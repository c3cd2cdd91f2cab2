# An independent check of replica streams and OTLP identity

Both designs replaced their tests along with their code, and the oracle for pairs was the function under test. A helper that wrote neither tried to break them.

## A reference for the choice

The reference was written from docs/pairs.md before reading `store/dedup`: take samples best first, and show each that is half an interval from those shown.
It differed from Tidemark in under 1% of 560,000 samples, mostly where a series begins, ends or fails. The promises leave most of that open, so one function cannot equal another there.

The test therefore lists the free cases, takes Tidemark's choice in them, and checks the promised properties of the result. That list was drawn up after reading the code and the differences.
It covers 13% of the samples of very faulty senders. Of 600 histories one still differs, by a torn scrape just before both replicas stop.
Three bugs planted in `dedup` failed 13, 15 and 16 of the test's 24 seeds.

## Found

| how | bug | outcome |
|---|---|---|
| a rollout on a real node at half its series limit | replicas with new names were refused, and known series lost samples | fixed |
| the crossing of all query forms, over replicas | a summary lost a retired series with one sender, on a shard with pairs | already fixed by its author |
| reading | deleting `up{__replica__!="a"}` took replica a too | refused |
| reading | a guessed stale marker made real OTLP points conflict, in a process with two versions of a library | fixed |
| a matrix of OTLP twins and sound senders | forked workers that export in step were merged in silence; two sound senders had a warning | fixed |
| the same | twins' counts over 6 minutes apart are silent, and a start that wobbles warns | known issues |
| the reference | a standby's stale marker blanks a healthy series until the next scrape | reported |
| timing other senders | a pair's samples with irregular times, as from cAdvisor, took 97 µs each and steady ones 0.15 | reported |

The beat of `up` alone missed 1 of 20 draws with two collectors, 8 with three and 12 with five. It takes a counter to show such twins.

## Held

- Real programs, with two and three replicas, changing names, backlogs and native histograms: kills, a pause, empty and old disks, a shard move, deletions, a retention of 3 minutes, backup and restore.
  After each, `dedup=false` equalled the record, summaries equalled samples, and the choice equalled that of a quiet cluster which got everything at once.
- Ten faults of `chaos`, most of them partitions, with its pair. 200 crossings, and 100 histories of copies that crash and fetch from each other.
- Folders of 0.3.0 with a live pair, killed or stopped. Some young series' first samples became another replica's, with no change in the total.
  Those are what 0.3.0 calls tentative, and the upgrade settles them. A restart of 0.3.0 itself left them as they were.

## Tests that were changed or deleted

| test | verdict |
|---|---|
| `TestCopiesAgreeOnTentativeSamples`, `TestACopyKeeps…`, `TestACopyKnows…` | Weaker: no store test fetched a pair's shard. Restored as `TestCopiesAgreeOnWhatReplicasShow`. |
| the fixed cases of `paired_test.go` and `paired_faults_test.go` | Weaker: only random worlds were left. Run against streams, one showed that a revived series kept its place at the limit, now fixed. Those that are still promised are in `dedup/cases_test.go`. |
| `TestUpgradesStoreEachPointOnce` | Still promised, and restored. A resend may now add a stale marker. |
| `TestStoredFolders` | Four counts had moved to `dedup=false`, and three are back. The fourth was a real loss: a named import only fills holes in what 0.3.0 stored. |
| the model of real senders | Same senders, and no excuse for an unsettled interval. But it passes with up to 23 wrong worlds in 4,000, whichever they are, and checks doubling only once all has arrived. Not restored. |
| `TestWhatIsHeldWhenBothEndIsStored`, a slow target's takeover, the import model's last scrape, two imports with no name | Weaker, because the product is. Each has a known issue. |
| `TestLoneSamplesOfTwoReplicasGoByTheirTargetsInterval`, and a true 0 of `up` just after the standby stops | Weaker, with no known issue. Two lone samples 40 s apart show as one, and the 0 shows up to two scrapes later. |
| `TestKnownAStartThatWobbles…` | Its row had gone while the bug had only changed. Restored. |
| the pairs of `e2e`, `summary` and `route`, expiry, sweeps, `TestSendersKeepTheInvariants`, `TestASenderThatIsTurnedAway…` | As strict for what is still promised. |
| tests of writers, the 202, waits, sources, guessed targets, and processes apart under one id | Rightly gone with their mechanisms. |
