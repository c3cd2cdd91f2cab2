package telemetry

import (
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func FuzzDecode(f *testing.F) {
	use := demand.Use{Requests: 3, Dashboards: []string{"fleet"}}
	rep := Report{
		Demand: demand.Digest{
			Needs: []*demand.Need{{Key: "leaf+window", Leaf: 4, Use: use, Misses: 1, Seen: 2, First: 3, Last: 4, Series: 5, Groups: 6, Work: 7, Lifted: true}},
			Hits:  []*demand.Hit{{ID: 9, Use: use, Work: 8}},
		},
		Budget: Budget{1, 2}, Census: 7, Changed: []plan.ID{9, 2, 1 << 63}, Holdings: []plan.Holding{{ID: 1, Serving: true, From: -2, Bytes: 3, Series: 4, Groups: 5, Upkeep: 6}},
	}
	decoded, err := Decode(rep.Encode())
	require.NoError(f, err)
	require.Equal(f, rep, decoded)
	f.Add(rep.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if rep, err := Decode(b); err == nil {
			again, err := Decode(rep.Encode())
			require.NoError(t, err)
			require.Equal(t, rep, again)
		}
	})
}

func TestAReportCanGrow(t *testing.T) {
	fieldsOf := func(rep Report) []byte {
		b, err := s2.Decode(nil, rep.Encode())
		require.NoError(t, err)
		return b
	}
	rep := Report{Used: 5, Holdings: []plan.Holding{{ID: 1, Bytes: 3}}}
	wiretest.RequireSkips(t, fieldsOf(rep), func(b []byte) ([]byte, error) {
		decoded, err := Decode(s2.Encode(nil, b))
		return fieldsOf(decoded), err
	})
}

func FuzzDecodeCensus(f *testing.F) {
	c := Census{Number: 3, Summaries: []plan.ID{1, 2, 900}}
	decoded, err := DecodeCensus(c.Encode())
	require.NoError(f, err)
	require.Equal(f, c, decoded)
	f.Add(c.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := DecodeCensus(b); err == nil {
			again, err := DecodeCensus(c.Encode())
			require.NoError(t, err)
			require.Equal(t, c, again)
		}
	})
}

func TestAReportNamesFewChangesAndLackOfRoomFirst(t *testing.T) {
	changed := make([]plan.Holding, 10*maxChanged)
	changed[len(changed)-1] = plan.Holding{ID: 5, OverBudget: true}
	var rep Report
	rep.NameChanged(changed)
	require.Len(t, rep.Changed, maxChanged)
	require.Equal(t, plan.ID(5), rep.Changed[0])
}
