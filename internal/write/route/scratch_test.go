package route

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestAScratchFileOnAHungDiskHoldsUpOneCall(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		w, open, answers := new(Writer), new(atomic.Int32), make(chan struct{})
		w.uploadQueue.spool.create = func() (spoolFile, error) {
			f, err := unnamedFile(dir)
			open.Add(1)
			return faultyFile{f, func() error { <-answers; return nil }, open}, err
		}
		began := time.Now()
		for range 3 {
			s := w.Scratch()
			require.ErrorIs(t, s.Store([]byte("a"), 0), errSpoolHung)
			_, err := s.Load(0, 1)
			require.ErrorIs(t, err, errSpoolHung)
			s.Close()
		}
		require.Equal(t, scratchTimeout, time.Since(began))

		close(answers)
		synctest.Wait()
		s := w.Scratch()
		require.NoError(t, s.Store([]byte("abc"), 1))
		got, err := s.Load(2, 2)
		require.NoError(t, err)
		require.Equal(t, "bc", string(got))
		s.Close()
		synctest.Wait()
		require.Zero(t, open.Load())
	})
}
