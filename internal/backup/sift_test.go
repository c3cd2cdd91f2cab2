package backup

import (
	"testing"

	"github.com/oklog/ulid/v2"
	"github.com/stretchr/testify/require"
)

func TestABlockIsReplacedOnlyByBlocksThatHoldAllItsShards(t *testing.T) {
	block := func(name, shard string, marked bool) Block {
		b := Block{Dir: name, marked: marked, Thanos: thanosMeta{Labels: map[string]string{shardLabel: shard}}}
		b.Compaction.Sources = []ulid.ULID{{1}}
		return b
	}
	source, first, second := block("source", "", true), block("first", "1_of_2", false), block("second", "2_of_2", false)
	for _, c := range []struct {
		blocks []Block
		want   []string
	}{
		{[]Block{source, first, second}, []string{"first", "second"}},
		{[]Block{source, first}, []string{"source", "first"}},
		{[]Block{source, first, block("other", "2_of_4", false)}, []string{"source", "first", "other"}},
		{[]Block{block("old", "1_of_2", true), second}, []string{"old", "second"}},
		{[]Block{block("old", "1_of_2", true), first}, []string{"first"}},
		{[]Block{block("old", "1_of_2", true), block("whole", "", false)}, []string{"whole"}},
	} {
		kept, leftOut := sift(c.blocks)
		var names []string
		for _, b := range kept {
			names = append(names, b.Dir)
		}
		require.Equal(t, c.want, names)
		require.Len(t, leftOut, len(c.blocks)-len(kept))
	}
}
