# A fleet of one-pod panels got no summary while the budget stood empty

**Found by** a model that tested plan epochs. 1,200 panels were lifted to one summary of 100,000 pods, which did not fit. None was served.

**Cause.** All their misses counted only for the lifted leaf, and the gateway never learned that it had lost.

**Fix.** The gateway reads the verdict from the plan. If the budget is full and no summary serves the lifted leaf 15 s after its third request, the texts ask for their own, with the misses that they have had. That lasts for the template's ten minutes, and also follows an eviction. No message changes.

**Test.** `TestTextsWhoseSharedSummaryDoesNotFitGetTheirOwn` in internal/plan/planner. All are served within 60 s.

**Cost.** Where the texts do not fit either, the controller hears of each, within the bound of a digest.
