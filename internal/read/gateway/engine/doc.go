// Package engine answers PromQL on a gateway.
//
// It splits a query into leaves, gathers each from a summary or from raw samples, and evaluates what stands above them.
// An answer equals that of Prometheus' engine with its default features over every sample acknowledged before the query
// arrived, or the query is refused. Errors are fault kinds, or else errors of evaluation. An Engine is safe for
// concurrent use, and callers must not modify a Result's Value.
package engine
