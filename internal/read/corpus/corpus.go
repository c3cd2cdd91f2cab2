// Package corpus gives tests queries: the public dashboard and rule queries in testdata/corpus at the repository's
// root, and random ones with random series for them to read.
package corpus

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// Query is one line of the corpus.
type Query struct {
	Expr string `json:"expr"`
	Kind string `json:"kind"` // range or instant
}

// Load reads the corpus, from a test in any package of the module.
func Load(tb testing.TB) []Query {
	tb.Helper()
	root := "."
	for range 8 {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			break
		}
		root = filepath.Join(root, "..")
	}
	data, err := os.ReadFile(filepath.Join(root, "testdata", "corpus", "queries.jsonl"))
	if err != nil {
		tb.Fatal(err)
	}
	var queries []Query
	for line := range bytes.Lines(data) {
		var q Query
		if err := json.Unmarshal(line, &q); err != nil {
			tb.Fatal(err)
		}
		queries = append(queries, q)
	}
	return queries
}
