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

## That fix made a new bug

The model that tested it used a real collector with all attributes promoted. A failure took the target's own labels from the stored `up` too. So a dead target's 0s went into a healthy sibling's `up`, and stale markers missed their gauges. 0.6.0 was right on both.

A label is now inherited only if the instance's `target_info` has it, where that `up` has had a success in the last 15 minutes. `TestAFailureInheritsNoLabelThatItsResourceNeverHad` shows it.

**Open.** With no such success, or with `target_info` dropped, nothing tells the two kinds apart. A label that is removed from a target while it is down then stays in its `up` until it returns: `TestKnownALabelThatIsRemovedLongAfterItsTargetFailedStaysInItsUp`. We kept the fix, since the old bug took only one failed scrape.
