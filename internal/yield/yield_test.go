package yield_test

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/yield"
)

// With runtime.Gosched in its place, a message takes thousands of calls to be seen.
func TestAMessageIsSeenAtOnceThoughEveryCoreIsBusy(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	in, out, err := os.Pipe()
	require.NoError(t, err)
	defer in.Close()
	defer out.Close()
	var seen atomic.Int64
	go func() {
		for b := make([]byte, 1); ; seen.Add(1) {
			if _, err := in.Read(b); err != nil {
				return
			}
		}
	}()
	const messages = 100
	calls := 0
	for sent := int64(1); sent <= messages; sent++ {
		_, err := out.Write([]byte{0})
		require.NoError(t, err)
		for ; seen.Load() < sent; calls++ {
			yield.Now()
		}
	}
	require.Less(t, calls, 3*messages)
}
