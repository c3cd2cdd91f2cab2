# One large scrape made every backup fail

**Found by** the model that tested the operator's tools.

**How it showed.** After one scrape of 60,000 native histograms, every backup ended with 422.

**Cause.** A part was divided only by time, and one instant of a shard had to fit in an eighth of a node.

**Fix.** An instant that is too large for a page is divided by a hash of the series' labels, and the cursor carries that share.

**Cost.** Each page of such an instant hashes all the shard's series of that time. **Test.** `TestAnInstantThatIsTooLargeForANodeIsSavedInShares`.
