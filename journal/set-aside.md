# The work that was set aside

After 0.4.0 came a large change with features and speed: OTLP deltas, remote read, federation, placement by heat, and a new manual. CI refused it at 70a4f242.
Then testers found over 150 bugs in 0.4.0, and the project turned to fixes alone.

Its commits are gone, but their tree is commit 734ccb15, which main has merged with `git merge -s ours`. `git diff -I'^\s*//' 4c8455b0 734ccb15` hides its rewritten comments.

CI failed on two tests. `TestSummariesOutlastAKillOfEverything` also failed now and then in 0.4.0. The other, of hints by namespace, timed out while it waited for the gateway's first hint.
So it missed no series, and main has no such hints.

| fix in it | on main |
|---|---|
| [A cached result outlived restored folders](bugs/cache-outlives-restored-folders.md) | taken. The uptime is now an optional field, and the clock is read by an existing call, so 0.4.0 can run beside it |
| [A half push reached a third node](bugs/half-push-spreads.md) | taken |
| [`bucket sync` hung after a change of primary](bugs/sync-waits-for-new-primary.md) | taken |
