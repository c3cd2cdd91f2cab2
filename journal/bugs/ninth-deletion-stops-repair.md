# A ninth deletion barred all times between the two oldest

**Found by** a model that tested the manual's exceptions.

**How it showed.** 15 of 15 samples whose windows had lost nothing lacked a backlog.

**Cause.** A state held eight barred stretches, and joined the two oldest.

**Fix.** It holds 1,024, and then joins the two nearest. [The design](../repair-by-times.md) has the options.

**Test.** `TestManyDeletionsBarOnlyTheirOwnTimes`.
