# Evaluating 16 series at once

## The problem

Exact reads and backfill worked series by series, at 2 to 3 µs for an hour and 150 to 400 ns for one step. By the census, ad hoc queries alone would have taken over 100 cores at the headroom size.
[The last attempt](siblings.md) had left a flat profile, and said that a further factor of two needed vector instructions.
