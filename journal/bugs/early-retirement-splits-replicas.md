# After a deletion at the series limit, replicas stored samples in the wrong series

**Found by** the model that tested replication. Replicas had 80, 280 and 280 live series, and all 1,000 new series of another job had other series' values on two of them.

**Cause.** A deletion takes a live series' newest time from the files, and replicas differ in which expired files they still have. A series retires early only if that time is the one in the primary's entry.
So replicas freed different slots, and the primary's refs named other series on the rest.

**Fix.** In that comparison all times below the floor are equal. That covers a series that returns with such a time too.

**Test.** `TestReplicasThatDifferBelowTheFloorRetireTheSameSeries` in internal/store.

**Not done.** Nothing notices replicas that have come apart. A checksum of the live slots in each sweep would.
