# A deletion that had failed removed corrected samples later

**Found by** the model that tested the operator's tools.

**How it showed.** A gateway's link stalled during a deletion, which failed. The operator ran it again through another gateway and wrote 1,000 corrected samples. When the link healed, 700 were left.

**Cause.** A primary logged whatever frame arrived, whenever it did. A deletion's random id covered the gateway's own tries, but the second run had another id.

**Fix.** The index of a shard's last deletion is its fence. Every entry of a gateway names the fence that it knows, and one that names another is applied as nothing. The reply gives the fence, and the gateway sends the entry again under it only while the request is open. A shard with nothing to delete gets an entry that only moves the fence, which leaves its summaries alone. The check is in `Apply`, so a new primary needs no knowledge of entries that it has not applied yet.

**Test.** `TestADeletionThatFailedSparesWhatFollowsItsSecondRun` in internal/write/host, and `TestOnlyEntriesThatNameTheLastDeletionTakeEffect` in internal/store.

**Attempts and guesses.** Deadlines on frames were put aside on paper: they need a bound on clocks or delays. Ids had to go from new entries, because whether a deletion "found" a series near the floor can differ between replicas, and so would their lists of ids.
Reading the code showed a further hole. A replica that had applied a deletion which had not committed told a second run that there was nothing to delete, and one such reply outvoted the others. See `TestADeletionThatMayBeUndoneDoesNotPassForNothingToDelete`.

**A deletion that was never run again** could still land at any time, and take samples that were written after its failure. Its frames carry a ticket, a reading of the primary's own clock that is good for 3 s,
and the gateway outwaits that before it reports a failure. An entry that was logged in time comes before every later write. That costs a round trip for each frame. `TestADeletionThatFailedSparesWhatFollowsIt`.

**Cost.** Log entries are version 3 and checkpoint states version 4. A primary copies each entry once to stamp it, which adds 7 to 16 bytes. After a deletion, or a gateway's restart in a cluster that has had one, each gateway sends its first entry to each such shard twice.
