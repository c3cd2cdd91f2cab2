# A vmagent pair shows two series or none when a label changes beside a fault

Open.

**Found by** a model that tested clients.

**How it showed.** A label changed while one replica of a vmagent pair was killed. In one of two runs, history had the old series and the new together for 8 and 13 s.

**Cause.** vmagent stamps a scrape's samples with its scheduled time, and its stale markers with the clock's, which can be some milliseconds off.
`dedup.FindHandovers` needs the old series' end and the new one's beginning at exactly one time. It finds no handover, so each series' replica is chosen alone.

The model in `internal/store/dedup/kin_test.go` shows the same effect. The timestamps of the run itself were not examined.
Of 1,000 worlds with one change, so many have two series or none for over 10 ms:

| markers | no fault | one replica has faults |
|---|---|---|
| at the scrape's time | 0 | 0 |
| 3 ms late | 0 | 174 |
| 3 ms early | 0 | 174 |

**Fix.** None was tried, since there was no time left to test a change to the choice among replicas.
One to try is to count a marker as part of its replica's nearest scrape.

**Test.** `TestKnownAMarkerOffItsScrapesTimeHandsNothingOver`.
