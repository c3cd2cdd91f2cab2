package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func TestAPlanKeepsTheFieldsOfALaterRelease(t *testing.T) {
	p, _ := firstVersion(t)
	wiretest.RequireKeeps(t, p.Encode(), func(b []byte) ([]byte, error) {
		p, err := Decode(b)
		if err != nil {
			return nil, err
		}
		return p.Encode(), nil
	}, wiretest.Path{planSummary}, wiretest.Path{planPolicy}, wiretest.Path{planPolicy, policyForbid})
}

func TestALaterReleasesDeltaKeepsItsHashAndItsFields(t *testing.T) {
	_, first := firstVersion(t)
	for _, path := range []wiretest.Path{nil, {deltaChange}, {deltaPolicy}} {
		_, err := DecodeDelta(wiretest.With(t, first.Encode(), path, wiretest.Required))
		require.ErrorIs(t, err, wire.ErrVersion)

		raw := wiretest.With(t, first.Encode(), path, wiretest.Optional)
		d, err := DecodeDelta(raw)
		require.NoError(t, err)
		p, err := Empty().Apply(d)
		require.NoError(t, err)
		require.EqualValues(t, sha256.Sum256(raw), p.Hash())

		d = p.Next(2) // as this release leads again
		d.Changes = []Change{{Kind: Drain, ID: 1}}
		p, err = p.Apply(d)
		require.NoError(t, err)
		if path != nil {
			require.Contains(t, string(p.Encode()), string(wiretest.With(t, nil, nil, wiretest.Optional)))
		}
	}
}

func TestNoFieldOfALeafIsSkipped(t *testing.T) {
	p, _ := firstVersion(t)
	_, err := leaf.Decode(wiretest.With(t, []byte(p.Get(1).Leaf.Key()), nil, wiretest.Optional))
	require.ErrorIs(t, err, wire.ErrVersion)
}

func TestUntaggedVersionsKeepTheirHashes(t *testing.T) {
	// Release 0.3.0 wrote these: firstVersion, a delta with a pin's owner, and the plan that they make, less its history.
	const (
		first  = "010100000000000000000000000000000000000000000000000000000000000000000200000001240100085f5f6e616d655f5f016d015fc0cf24000100000000000000000103706f640000000100010961736b656420666f72200100085f5f6e616d655f5f016d015fc0cf240001000000000000000000000000b0ea010080bab7030000"
		second = "0202f12dd2b4ea86b174a540dc015e0fa4614baf048be7dd2e11bd15547c3ff732c10e00000001240100085f5f6e616d655f5f016d015fc0cf24000100000000000000000103706f640000000001040100080900000000000000"
		whole  = "0202406206e9a325459c86c35f83146528421f5026f76355a813d69424ca3a18235b02000001240100085f5f6e616d655f5f016d015fc0cf24000100000000000000000103706f6400000000046e756c6c0101200100085f5f6e616d655f5f016d015fc0cf240001000000000000000000000000b0ea010080bab703000001000101080900000000000000"
	)
	unhex := func(text string) []byte {
		b, err := hex.DecodeString(text)
		require.NoError(t, err)
		return b
	}
	p := Empty()
	for _, text := range []string{first, second} {
		d, err := DecodeDelta(unhex(text))
		require.NoError(t, err)
		p, err = p.Apply(d)
		require.NoError(t, err)
	}
	stored, err := Decode(unhex(whole))
	require.NoError(t, err)
	require.Equal(t, stored.Hash(), p.Hash())
	require.True(t, stored.Get(1).PinnedBy.Has(9))
	p.History = nil
	require.Equal(t, stored.Encode(), p.Encode())
}
