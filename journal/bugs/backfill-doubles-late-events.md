# A backfill repeats an event that live evaluation saw one step late

**Found by** a model that tried to break the fixes of rules. 0.4.0 has it too.

**How it showed.** With a 4 s interval and no `query_offset`, 48 events counted 70 after a backfill.

**Cause.** An empty live result leaves no trace, so the backfill added the event at its own time, and the later sample stayed.

**Fix.** A late event does leave a trace: a stored sample that the rule does not give. The missing samples with which a series begins wait, and each such surplus sample cancels one. The rest are written. So no event gets more samples than it had, unless the rule gives that many. It covers a minute of lag.

**Not chosen.** A record of the times that were evaluated live, all of which would be left alone. That ends the mending of holes and of deleted stretches, and a restore or a reload loses the record.

**A wrong guess.** The first version let only consecutive samples wait. With 50 s of lag and events 30 s apart, one event's late samples passed for the next one's, and 1,047 counted 1,116.

**Tests.** internal/rules/history/late_test.go.
