# A deletion with a slow regular expression stopped its shard's writes

**Found by** the model that tested the core. 0.4.0 has it too.

**How it showed.** One tenant deleted `m{v=~"(.*a){40}[bc].*"}` among 800 values of 16 KB. Another had no write acknowledged for 45 s, and the deletion got 503.

**Cause.** Applying the entry matched all over again, and the log waited behind it. Exemplars were matched under the shard's lock. Preparing kept no result, and went on after its client had left.

**Fix.** A node keeps the results of a deletion's costly matches, by a hash of the matcher and the value. Preparing fills them, for exemplars too, and goes back up to three times for series that were born meanwhile.
The entry looks them up. A result depends on nothing else, so the entry's outcome is as before on every replica, and no feature level is needed. In the finder's script the deletion now gets 204 after 25 s, and the other sender waits 0.2 s.

**Rejected.** Refusing slow expressions: `{12}` stalls a shard too, and by its steps is cheaper than a fair list of a hundred prefixes. Putting the matched keys in the entry: it would have no bound, and would miss what is born before it commits.

**Cost.** The results stay until ten minutes after the last, and the work that earns one a place doubles with every 32,768. An expression of over 8 steps a byte is tried on each series' labels, without the indexes. Not timed.

**Tests.** `TestAPreparedDeletionRunsNoSlowExpression`, `TestADeletionStopsMatchingWhenItsClientLeaves`.

**Open.** A replica that has restarted since it prepared, or was away then, matches as it applies the entry: `TestKnownAnUnpreparedDeletionMatchesWhileItsShardWaits`.
The entry also still matches for itself the names of metrics that have moved, and the shard's few records of suspected pairs.
