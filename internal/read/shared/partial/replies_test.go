package partial

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

func free(int) error { return nil }

func finishReplies(l *leaf.Leaf, g leaf.Grid, charge func(int) error, tables ...[]byte) (Result, error) {
	r := NewReplies(l, g)
	for _, b := range tables {
		if _, err := r.Add(b); err != nil {
			return Result{}, err
		}
	}
	return r.Finish(false, charge)
}

func finishMerged(l *leaf.Leaf, g leaf.Grid, tables ...[]byte) (Result, error) {
	t := New(l, g)
	for _, b := range tables {
		if err := t.MergeEncoded(b); err != nil {
			return Result{}, err
		}
	}
	return t.Finish()
}

// manyInputs has about 15 series for each copy, which the label "copy" tells apart.
func manyInputs(r *rand.Rand, g leaf.Grid, copies int) (inputs []input) {
	for i := range copies {
		for _, in := range randomInputs(r, g) {
			in.labels = labels.NewBuilder(in.labels).Set("copy", strconv.Itoa(i)).Labels()
			inputs = append(inputs, in)
		}
	}
	return inputs
}

func TestRepliesEqualAMergedTable(t *testing.T) {
	seeds(t, 30, func(t *testing.T, r *rand.Rand) {
		g := leaf.Grid{Step: 10, N: oracle.Pick(r, 1, 9, 20)}
		inputs := manyInputs(r, g, oracle.Pick(r, 0, 1, 1, 1, 3, 3, 3, 600))
		want := oracle.Pick(r, g, g, g.Slice(g.N/2, g.N), leaf.Grid{Start: -20, Step: 20, N: 7})
		for op := leaf.None; op <= leaf.Distinct; op++ {
			l, parts := leafOf(op, "copy", "job", "zone"), make([][]input, 1+r.IntN(4))
			if op == leaf.None {
				l = leafOf(op)
			}
			for _, in := range inputs {
				part := &parts[r.IntN(len(parts))]
				*part = append(*part, in)
			}
			var tables [][]byte
			for _, part := range parts {
				tables = append(tables, tableOf(l, g, part).Append(nil))
			}
			merged, err := finishMerged(l, want, tables...)
			require.NoError(t, err)
			got, err := finishReplies(l, want, free, tables...)
			require.NoError(t, err)
			require.Equal(t, merged.Matrix.String(), got.Matrix.String(), op)
			require.Equal(t, oracle.Texts(merged.Notes, ""), oracle.Texts(got.Notes, ""), op)
			if len(got.Matrix) > 0 && op == leaf.None && want == g {
				_, err = finishReplies(l, want, free, append(tables, tables...)...)
				require.ErrorIs(t, err, ErrSameLabelset)
			}
		}
	})
}

func TestRepliesStopWhenMemoryIsRefused(t *testing.T) {
	g, r, full := leaf.Grid{Step: 10, N: 20}, rand.New(rand.NewPCG(1, 2)), errors.New("full")
	for op := leaf.None; op <= leaf.Distinct; op++ {
		l := leafOf(op, "copy")
		_, err := finishReplies(l, g, func(int) error { return full }, tableOf(l, g, manyInputs(r, g, 3)).Append(nil))
		require.ErrorIs(t, err, full, op)
	}
}

func TestLargeTablesAreEncodedMergedOrSideBySide(t *testing.T) {
	g, r := leaf.Grid{Step: 10, N: 20}, rand.New(rand.NewPCG(1, 2))
	inputs := manyInputs(r, g, 400)
	for op := leaf.Sum; op <= leaf.Distinct; op++ {
		l := leafOf(op, "copy", "job", "zone")
		want, err := finishMerged(l, g, tableOf(l, g, inputs).Append(nil))
		require.NoError(t, err)
		for _, shuffled := range []bool{false, true} { // In order, only the groups at a border are in two tables.
			order := slices.Clone(inputs)
			if shuffled {
				r.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			}
			tables := []*Table{New(l, g)}
			for part := range slices.Chunk(order, len(order)/4) {
				table := New(l, g).ForReply()
				table.Merge(tableOf(l, g, part))
				tables = append(tables, table)
			}
			require.Equal(t, shuffled, shareGroups(tables))
			b := EncodeMerged(tables)
			merged, err := finishMerged(l, g, b)
			require.NoError(t, err)
			got, err := finishReplies(l, g, free, b)
			require.NoError(t, err)
			for _, res := range []Result{merged, got} {
				require.NoError(t, oracle.Diff(oracle.Answer{Matrix: res.Matrix, Notes: oracle.Texts(res.Notes, "")},
					oracle.Answer{Matrix: want.Matrix, Notes: oracle.Texts(want.Notes, "")}, nearly), op)
			}
		}
	}
}

func TestATableOfMostlyLabelsIsCompressed(t *testing.T) {
	g := leaf.Grid{Step: 15_000, N: 64}
	for steps, shrinks := range map[int]bool{2: true, 64: false} {
		pane := rates(2000, g)
		table := New(pane.leaf, g.Slice(0, steps))
		for i := range pane.Len() {
			lset := labels.NewBuilder(pane.Labels(i)).Set("image", "registry.example/harborline/manifest-api:2.14.3").Labels()
			table.Fold(table.Group(lset), pane, i)
		}
		plain := table.Append(nil)
		b := EncodeMerged([]*Table{table})
		require.Equal(t, shrinks, len(b) < len(plain)*2/3, "%d steps: %d bytes of %d", steps, len(b), len(plain))
		want, err := finishMerged(pane.leaf, g, plain)
		require.NoError(t, err)
		got, err := finishReplies(pane.leaf, g, free, b)
		require.NoError(t, err)
		require.Equal(t, want.Matrix, got.Matrix)
		_, err = finishReplies(pane.leaf, g, free, b[:len(b)-1])
		require.ErrorIs(t, err, errMalformed)
	}
}
