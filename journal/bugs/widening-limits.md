# Two known issues of widening are limits

**A metric stays wide after three minutes of heavy queries.** The manual has always said that nothing narrows by itself, and no answer changes. Narrowing on a lull would copy the whole history twice for each dashboard that is hot by day.
`widen --shards` narrows by hand. `TestAMetricStaysWideAfterItsHeat` keeps the behaviour.

**On saturated cores, the switch of 600,000 series holds a write for over a second, and a panel for three.** That is a missed speed target: no write fails, and no answer is wrong. The manual now states it.
