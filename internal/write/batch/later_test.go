package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func TestAnEntryCanGrow(t *testing.T) {
	_, samples := example()
	for _, entry := range [][]byte{samples, Stamp{Salt: 1}.Append(nil, samples), Sweep(1), News(nil), new(Deletion).Append(nil)} {
		var want, got Batch
		require.NoError(t, want.Decode(entry))
		require.NoError(t, got.Decode(wiretest.With(t, entry, nil, wiretest.Optional)))
		require.Equal(t, want, got)
		require.ErrorIs(t, got.Decode(wiretest.With(t, entry, nil, wiretest.Required)), wire.ErrVersion)
	}
	_, err := Check([]byte{version, 200})
	require.ErrorIs(t, err, wire.ErrVersion)
}
