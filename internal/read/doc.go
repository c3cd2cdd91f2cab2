// Package read is only a folder. Its packages are on three sides, which internal/layers_test.go keeps apart.
//
//	gateway  engine, gather, hint, cache, exchange, column, notes, outlet, timing: from a query's text to its answer
//	node     serve, summary, scan, kernel: from a request for leaves to their partial results
//	shared   split, shardapi, partial, page, fan: what the two send each other, and how both compute on it
//
// Neither side imports the other. corpus and oracle are for tests.
package read
