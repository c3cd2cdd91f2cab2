// Package engine answers PromQL on a gateway.
//
// It splits a query into leaves, gathers each from a summary or from raw samples, and evaluates the rest of the expression,
// which is said to be above the leaves. An answer equals that of Prometheus' engine with its default features over every
// sample acknowledged before the query arrived, or the query is refused. Errors are fault kinds, or else errors of
// evaluation. An Engine is safe for concurrent use, and callers must not modify a Result's Value.
//
// A run is the state of one request. It makes attempts until no assumption proves wrong. A pass is the query evaluated on
// some of its steps: all of them, the tail that the result cache lacks, or a slice that fits in memory. A part is a leaf
// with its place in the query. A record is what the gateway remembers of a query text. A query's home is the gateway that
// keeps its cached result for the other gateways. Notes are PromQL's warnings and infos. A mark is a native histogram's
// counter reset hint. "The engine" in comments usually means Prometheus' engine.
//
// Begin with Engine.Query in engine.go, and then read loop.go (attempts), run.go (the cache and one pass) and above.go.
package engine
