package store

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

// Release 0.6.0 saved the labels of every series that had had a late sample.
func TestAStateWithManyNotesOfRewritesOpensInLittleMemory(t *testing.T) {
	const notes = 100_000
	section := binary.AppendUvarint([]byte{0, 0, 0, 0}, notes)
	for i := range notes {
		section = append(wire.AppendString(section, "g"), 1)
		section = wire.AppendLabels(section, labels.FromStrings("__name__", "g", "id", fmt.Sprintf("%0400d", i)))
		section = append(section, 1, 2, 2)
	}
	sh, _ := seedShard(t)
	state := sh.encoded()
	at := len(taggedState)
	for {
		f, size, ok := wire.FieldAt(state[at:])
		require.True(t, ok)
		at += int(size)
		if f == stateWrites {
			break
		}
	}
	state = append(stateRewrites.AppendBytes(state[:at:at], section), state[at:]...)
	packed := newEncoder().(*zstd.Encoder).EncodeAll(state, nil)
	packed = binary.LittleEndian.AppendUint64(append(packed, sizeFrame...), uint64(len(state)))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	st, err := sh.store.unpackState(packed)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, sh.live.labels(0), st.live.labels(0))
	require.Equal(t, sh.history, st.history)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(section)/8))

	_, err = sh.store.unpackState(packed[:len(packed)/2])
	require.ErrorIs(t, err, ErrCorrupt)
}
