package store_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestFilesAreMergedOnlyWithRoomToSpare(t *testing.T) {
	var spare atomic.Int64
	st, err := store.Open(t.TempDir(), store.Options{Spare: spare.Load})
	require.NoError(t, err)
	defer st.Close()
	sh := storetest.Open(t, st, 0)
	for i := range int64(8) {
		sh.Append(named("g"), i, 1)
		sh.Flush()
	}
	require.NoError(t, sh.Compact())
	require.EqualValues(t, 8, sh.Usage().Files)

	spare.Store(1 << 20)
	require.NoError(t, sh.Compact())
	require.EqualValues(t, 1, sh.Usage().Files)
}
