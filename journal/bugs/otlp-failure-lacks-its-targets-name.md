# A target that was down showed `up` 1 and 0 after a promotion, or a drop rule on `target_info`

**Found by** the models that tested connectors, and clients and connectors.

**How it showed.** The failure and its stale markers went to other series than the target's. Those kept `up` 1 and their last values.

**Cause.** A failed scrape lacks the attributes of its target's `target_info`. The gateway restored only a loopback target's location, and only from the stored `target_info`.

**Fix.** A failure takes what it lacks from the stored `up` that it follows: the promoted labels, and the `instance` if no `target_info` is stored.
Among several names of one job and instance, the one whose scrape was due wins, or else the latest. None may contradict the failure's own labels. A retry finds its own `up`, and so keeps its labels.

**Not chosen.** The failure could keep its bare labels and end the others. Then each outage would rename `up`, so an alert on `up{service_version="1.2"} == 0` would never fire.

**Cost.** A tenant with promoted attributes pays a read for each job with failures in a request, and one for each `up` that is new to the gateway or follows a gap. I did not measure them.
With no `target_info`, only the beat tells a job's loopback ports apart.

**Tests.** `TestATargetHasOneUpWhateverIsPromotedOrDropped` and the five after it.
