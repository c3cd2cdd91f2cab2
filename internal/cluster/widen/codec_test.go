package widen

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func requireEncodes[T interface{ Append([]byte) []byte }](t *testing.T, value T, read func(*wire.Reader) T, nested ...wiretest.Path) {
	require.Equal(t, value, read(wire.NewReader(value.Append(nil))))
	wiretest.RequireSkips(t, value.Append(nil), func(b []byte) ([]byte, error) {
		r := wire.NewReader(b)
		decoded := read(r)
		if err := r.Done(); err != nil {
			return nil, err
		}
		return decoded.Append(nil), nil
	}, nested...)
}

func TestEncodingsRoundTripAndCanGrow(t *testing.T) {
	l := newLogs(t)
	l.move()
	m := l.move()
	for _, e := range l.entries {
		requireEncodes(t, e.entry, ReadEntry)
		requireEncodes(t, e.result, ReadResult)
		requireEncodes(t, e.state, ReadState, wiretest.Path{stateMetric})
	}
	requireEncodes(t, m, ReadMove, wiretest.Path{moveTo})
	requireEncodes(t, Pin{Metric: "m", Version: m.To.Version, Member: true}, ReadPin)
}

func TestAStepOfALaterReleaseIsRefused(t *testing.T) {
	r := wire.NewReader(Entry{Step: lastStep + 1, Metric: "m"}.Append(nil))
	ReadEntry(r)
	require.ErrorIs(t, r.Err(), wire.ErrVersion)
}

// Whatever decodes can be applied to any state, and leaves a state that can be checkpointed, driven and routed by.
func FuzzEntry(f *testing.F) {
	l := newLogs(f)
	l.move()
	for _, e := range l.entries {
		f.Add(e.entry.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		entry := ReadEntry(r)
		if r.Done() != nil {
			return
		}
		for _, e := range append([]logged{{}}, l.entries...) {
			state, _, _ := e.state.Apply(cluster.Position{Epoch: 2, Index: 1000}, entry)
			r := wire.NewReader(state.Append(nil))
			ReadState(r)
			require.NoError(t, r.Done())
			NewDriver(e.shard).Calls(state, cluster.Directory{}, 0)
			cluster.NewDirectory(l.layout).Learn(state.Grids()).ShardOf(labels.FromStrings("__name__", entry.Metric))
		}
	})
}
