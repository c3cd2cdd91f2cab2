# A backfill repeats an event that live evaluation saw one step late

**Open.** **Found by** a model that tried to break the fixes of rules. 0.4.0 has it too.

**How it showed.** With a 4 s interval and no `query_offset`, 48 events counted 70 after a backfill.

**Cause.** An empty live result leaves no trace, so the backfill adds the event at its own time, and the later sample stays.

**No fix has been tried.** It needs a record of the times that each rule was evaluated live in its present form.

**Test.** `TestKnownABackfillRepeatsAnEventThatLiveEvaluationSawLate`.
