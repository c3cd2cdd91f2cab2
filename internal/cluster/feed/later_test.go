package feed

import (
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

// laterMap has a field that this release does not know in the map, a member, a shard and a view.
const laterMap = `{
	"head": {"cluster": "c", "version": 1, "tag": 1, "layout": {"shards": 1, "spread": 1}, "ofMap": {"a": [18446744073709551615]},
		"members": {"n!": {"id": "n!", "zone": "z!", "ofMember": "x"}}},
	"shards": {"0": {"replicas": ["n!"], "ofShard": true, "view": {"epoch": 1, "ofView": 4}}}}`

func applyMapText(text string) (*State, error) {
	return Empty().WithMaps([][]byte{snappy.Encode(nil, []byte(text))})
}

func TestAMapKeepsTheFieldsOfALaterRelease(t *testing.T) {
	state, err := applyMapText(laterMap)
	require.NoError(t, err)

	next := state.Map.Clone()
	next.Version++
	unchanged := cluster.Diff(state.Map, next)
	require.Empty(t, unchanged.Shards)
	require.Empty(t, unchanged.Head.Members)

	member := next.Members["n!"]
	member.State = cluster.Down
	next.Members["n!"] = member
	next.Shards[0].Warm = []cluster.ID{"n!"}
	state, err = state.WithMaps([][]byte{EncodeMap(cluster.Diff(state.Map, next))})
	require.NoError(t, err)

	restarted, err := Empty().Apply(state.Whole().Encode())
	require.NoError(t, err)
	text, err := snappy.Decode(nil, restarted.Whole().Maps[0])
	require.NoError(t, err)
	for _, field := range []string{`"ofMap":{"a":[18446744073709551615]}`, `"ofMember":"x"`, `"ofShard":true`, `"ofView":4`} {
		require.Contains(t, string(text), field)
	}
}

func TestAMapWithAnUnknownRequiredFieldIsRefused(t *testing.T) {
	for _, name := range []string{"ofMap", "ofMember", "ofShard", "ofView"} {
		_, err := applyMapText(strings.Replace(laterMap, name, name+"!", 1))
		require.ErrorIs(t, err, wire.ErrVersion)
		require.ErrorContains(t, err, name)
	}
}

func TestAnUpdateCanGrow(t *testing.T) {
	wiretest.RequireSkips(t, Empty().Whole().Encode(), func(b []byte) ([]byte, error) {
		u, err := DecodeUpdate(b)
		return u.Encode(), err
	})
}
