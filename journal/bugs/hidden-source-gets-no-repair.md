# A recording rule that read a longer `query_offset` stayed unlike its expression

**Found by** a model that tested the changes to rules. With no fault, a default group copied the series of a group with `query_offset: 10s`. Each sample was one interval old, for good. It came with [the view](../readers-wait.md#written-offsets), and was never released.

**Cause.** The view hid samples that were stored already. Those never came late, so no repair followed.

**Fix.** A recording rule waits for, and sees, all that is due when it runs. Each time from which the view hides more is made due for a repair.

**Tests.** `TestARecordingOfALongerOffsetComesToEqualItsExpression`.
