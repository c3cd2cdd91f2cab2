// Package partial holds the mergeable state of a leaf: a Table of groups by steps. Nodes fill tables from their series, and
// a gateway merges them into the leaf's result.
//
// Series may be added to any number of tables, and the tables merged in any order, in memory or encoded. Finish then gives
// what Prometheus' engine gives over all those series, up to float summation order. The one exception is a sketch, which
// needs Leaf.Sketch and states its bound. Annotations and evaluation errors belong to the groups and steps that raised them,
// so they follow a Fold and vanish with a Clear.
//
// Callers must add each series once, and fold only from a table whose leaf serves theirs. A table may be read by many
// goroutines at once (as the source of Fold or Merge, or by Find, Append and Finish), but a write needs it alone.
//
// A grid is a list of evenly spaced times, and a step is an index into it. A group is one label set of the aggregation, and
// its state is its cells. A row is the few numbers that a group keeps for one step, such as a sum and its rounding error. An
// object is a step's state that does not fit a row, such as the values of a quantile. A note is an annotation or an error at
// some steps. A group is open while it is written, and packed once compressed. To fold is to merge one group into another.
// The reader is the gateway that asked for a table.
//
// Begin with table.go, cells.go, fold.go and finish.go. replies.go is the gateway's merge. Four optimizations shrink
// replies: sieve.go for quantiles, window.go for refreshes, join.go for joins, and whole.go for groups that lie on one node.
// docs/internals/formats/partial.md describes the encoding.
package partial
