# After a rule gained a label, a backfill doubled its history

**Found by** a model that tried to break the fixes of rules. 0.4.0 has it too.

**How it showed.** A past sum went from 100 to 200, and nothing was listed.

**Cause.** Stored series were selected by the rule's present labels.

**Fix.** They are selected by name. One that no loaded rule may own counts as an earlier form's, so its stretch is left out.

**Cost.** The history of a namesake that is no longer loaded also keeps a stretch from being filled. The command lists it.

**Test.** `TestABackfillDoesNotDoubleARuleThatHasGainedALabel`.
