// Package partial holds the mergeable state of a leaf: a Table of groups by steps.
//
// Series may be added to any number of tables, and the tables merged in any order, in memory or
// encoded. Finish then gives what Prometheus' engine gives over all those series, up to float
// summation order. The one exception is a sketch, which needs Leaf.Sketch and states its bound.
// Annotations and evaluation errors belong to the groups and steps that raised them, so they
// follow a Fold and vanish with a Clear.
//
// Callers must add each series once, and fold only from a table whose leaf serves theirs. A table
// may be read by many goroutines at once (as the source of Fold or Merge, or by Find, Append and
// Finish), but a write needs it alone. docs/internals/formats/partial.md describes the encoding.
package partial
