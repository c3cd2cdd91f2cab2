# Forbidding one text of a dashboard variable left all the others without a summary

**Found by** the model that tested the control plane. 40 texts shared a summary. After a forbid of one, the other 39 missed for minutes.

**Cause.** The forbid ruled out the shared leaf too. A gateway's template stayed lifted for up to ten minutes, and counted each miss for that leaf, which the planner passed over.

**Fix.** A template whose lifted leaf would serve a forbidden text starts again, so its texts count for themselves.

**Test.** `TestForbiddingOneTextOfAVariableLeavesTheOthersTheirSummaries`.

**Cost.** The other texts have a summary each while the forbid lasts.
