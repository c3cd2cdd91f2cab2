package backup

import (
	"encoding/json"
	"fmt"
	"strings"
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
		kept, leftOut := sift(c.blocks, AllTime)
		var names []string
		for _, b := range kept {
			names = append(names, b.Dir)
		}
		require.Equal(t, c.want, names)
		require.Len(t, leftOut, len(c.blocks)-len(kept))
	}
}

func TestARewriteReplacesItsMarkedSources(t *testing.T) {
	block := func(id byte, marked bool, rewritten string, sources ...ulid.ULID) Block {
		b := Block{Dir: fmt.Sprint(id), marked: marked}
		require.NoError(t, json.Unmarshal([]byte(`{"thanos":{"rewrites":[`+rewritten+`]}}`), &b))
		b.Compaction.Sources = append(sources, ulid.ULID{id})
		return b
	}
	of := func(id byte) string { return fmt.Sprintf(`{"sources":[%q]}`, ulid.ULID{id}) }
	original := block(1, true, "")
	for want, blocks := range map[string][]Block{
		"2":   {original, block(2, false, of(1))},
		"3":   {original, block(2, true, of(1)), block(3, false, of(1)+","+of(2))},
		"4":   {original, block(2, true, of(1)), block(4, false, "", ulid.ULID{2})},
		"1 5": {original, block(5, false, of(9))},
		"6 7": {block(6, true, "", ulid.ULID{1}), block(7, false, of(1))},
	} {
		kept, leftOut := sift(blocks, AllTime)
		var names []string
		for _, b := range kept {
			names = append(names, b.Dir)
		}
		require.Equal(t, want, strings.Join(names, " "))
		require.NoError(t, lostBlocks(leftOut))
	}
}

func TestABlockThatIsLeftOutFailsTheImportOnlyIfHistoryIsMissing(t *testing.T) {
	raw := Block{Dir: "raw"}
	raw.Compaction.Sources = []ulid.ULID{{1}}
	coarse := func(source byte, marked bool) Block {
		b := Block{Dir: "coarse", marked: marked}
		b.MinTime, b.MaxTime = 100, 200
		b.Compaction.Sources = []ulid.ULID{{source}}
		b.Thanos.Downsample.Resolution = 300_000
		return b
	}
	for name, c := range map[string]struct {
		block  Block
		from   int64
		isLost bool
	}{
		"downsampled":                {coarse(2, false), 199, true},
		"downsampled and too early":  {coarse(2, false), 200, false},
		"downsampled and covered":    {coarse(1, false), 0, false},
		"downsampled and deleted":    {coarse(2, true), 0, false},
		"half uploaded":              {Block{Dir: "a/" + ulid.ULID{2}.String(), unfinished: true}, 0, true},
		"half deleted":               {Block{Dir: "a/" + ulid.ULID{2}.String(), unfinished: true, marked: true}, 0, false},
		"half deleted, with no mark": {Block{Dir: "a/" + ulid.ULID{1}.String(), unfinished: true}, 0, false},
	} {
		_, leftOut := sift([]Block{raw, c.block}, Span{c.from, 1000})
		require.Len(t, leftOut, 1, name)
		require.Equal(t, c.isLost, lostBlocks(leftOut) != nil, name)
	}
}
