//go:build amd64 && !amd64.v3

// Elsewhere the compiler fuses multiplications with additions, which changes the last bits of some results.

package summary

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/wire"
)

func TestTheFingerprintIsThatOfTodaysResults(t *testing.T) {
	w, window := newWorld(t, 1, Config{}), plan.Window{Step: minute, Span: hour}
	writeAwkwardSeries(w)
	leaves, hash, withSteps := leavesOfEveryKind(t), xxhash.New(), 0
	summarize := func(l *leaf.Leaf) *partial.Table {
		id := w.add(l, window)
		defer w.remove(id)
		w.settle()
		a := w.read(id, l, window.Stored(w.now()))
		require.True(t, a.whole(), "%s: %+v", l, a.attests)
		return a.table
	}
	for _, l := range leaves {
		// Which of two NaNs an operation passes on is up to the compiler. So what the odd values give counts as text, not as bits.
		finite := summarize(filtered(l, l.Grouping, equal("odd", "false")))
		_, _ = hash.Write(appendPacked(l.Append(nil), finite))
		withSteps += min(finite.Len(), 1)
		if l.Op != leaf.Samples {
			all := finish(t, summarize(l))
			sort.Sort(all.Matrix)
			_, _ = fmt.Fprintln(hash, all.Matrix, all.Notes)
		}
	}
	_, _ = hash.Write(appendSavedLayout(nil))
	t.Logf("%d of %d leaves have steps", withSteps, len(leaves))
	require.Greater(t, withSteps, max(150, len(leaves)*3/4))
	require.Equal(t, fingerprint, fmt.Sprintf("%016x", hash.Sum64()),
		"Stored steps have changed. If that is intended, put the actual value in meaning.go, so that no earlier build's are used.")
}

// writeAwkwardSeries writes resets, gaps, jitter and stale markers. Half of the series have NaN and infinities, and half native histograms.
func writeAwkwardSeries(w *world) {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 24 {
		mix := oracle.Mix{Odd: i/6%2 == 1, Histograms: i >= 12, Custom: i >= 12 && i%6 >= 3}
		le := []string{"0.5", "2", "+Inf"}[i%3]
		lset := named("m", "pod", strconv.Itoa(i), "service", strconv.Itoa(i/3), "le", le, "odd", strconv.FormatBool(mix.Odd))
		oracle.Write(w.shards[0], oracle.Random(r, lset, w.now()-90*minute, w.now(), mix))
	}
}

// leavesOfEveryKind returns the leaves of the corpus and of every function and aggregation, turned to the metric m.
func leavesOfEveryKind(t *testing.T) (leaves []*leaf.Leaf) {
	queries := everyOperation()
	for _, q := range corpus.Load(t) {
		queries = append(queries, q.Expr)
	}
	p := parser.NewParser(parser.Options{EnableExperimentalFunctions: true})
	times := split.Times{Start: epoch - hour, End: epoch, Step: minute, Lookback: lookback}
	byKey := map[string]*leaf.Leaf{}
	for _, text := range queries {
		q, err := split.Bold.Split(p, text, times)
		require.NoError(t, err, text)
		for _, part := range q.Parts {
			l := *part.Leaf
			if strings.Contains(l.Series, "!= bool 1) + 1") {
				// That is how a join reads a bare selector. Its operations are all in other leaves, and a new fingerprint
				// for it would have every node compute its summaries again after an upgrade.
				l = leaf.Leaf{Series: leaf.Placeholder, Reach: l.Reach}
			}
			l.Matchers = selector("m")
			if len(l.Grouping) > 0 {
				l.Grouping = []string{"service"}
			}
			if len(l.Of) > 0 {
				l.Of = []string{"pod"}
			}
			turned := leaf.New(l)
			byKey[turned.Key()] = turned
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		leaves = append(leaves, byKey[key])
	}
	return leaves
}

func everyOperation() []string {
	queries := []string{"m[5m]", "max_over_time(rate(m[5m])[10m:1m])", "quantile_over_time(0.9, m[6h])", "count(count by (pod) (m))"}
	for _, op := range []string{"sum(", "avg(", "count(", "min(", "max(", "group(", "stddev(", "stdvar(", "topk(2,", "bottomk(2,", "quantile(0.9,"} {
		queries = append(queries, op+"m)", op+"rate(m[5m])) by (service)")
	}
	for _, op := range []string{"+", "-", "*", "/", "%", "^", "atan2", "==", "!=", ">", "<", ">=", "<=", "> bool"} {
		queries = append(queries, "m "+op+" 3", "3 "+op+" m")
	}
	examples := map[parser.ValueType]string{
		parser.ValueTypeVector: "m", parser.ValueTypeMatrix: "m[5m]", parser.ValueTypeScalar: "0.5", parser.ValueTypeString: `"pod"`,
	}
	for name, f := range parser.Functions {
		var args []string
		for _, kind := range f.ArgTypes {
			args = append(args, examples[kind])
		}
		if name != "info" { // Its second argument is no vector of the usual kind.
			queries = append(queries, name+"("+strings.Join(args, ",")+")")
		}
	}
	return queries
}

// appendPacked appends a table's groups as a slab has them, in the order of their labels.
func appendPacked(b []byte, table *partial.Table) []byte {
	rows := make([]int, table.Len())
	for row := range rows {
		rows[row] = row
	}
	slices.SortFunc(rows, func(x, y int) int { return labels.Compare(table.Labels(x), table.Labels(y)) })
	packer := partial.Packer{Packing: partial.Packing{Leaf: table.Leaf(), Grid: table.Grid()}}
	for _, row := range rows {
		packer.Add(table, row)
		b = packer.Next(wire.AppendLabels(b, table.Labels(row)))
	}
	return wire.AppendStrings(b, packer.Texts)
}

// appendSavedLayout appends a saving and a slab in which no two fields are equal.
func appendSavedLayout(b []byte) []byte {
	sv := saving{
		savingKey: savingKey{1, 2}, identity: "identity", span: span{3, 4}, floor: 5, kind: 6,
		since: cluster.Position{Epoch: 7, Index: 8}, last: cluster.Position{Epoch: 9, Index: 10},
		body: pointer{extent{11 * spillPage, 12 * spillPage}, 13, 14, 15}, slabs: []extent{{16 * spillPage, 17 * spillPage}},
	}
	sl := slab{start: 18, last: 19, texts: []string{"text"}, records: []record{{20, 21, 22}}, data: []byte{23}, size: 24, hash: 25, stamp: 26}
	return appendSlab(sv.append(b), &sl)
}
