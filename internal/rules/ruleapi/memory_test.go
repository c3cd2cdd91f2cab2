package ruleapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
)

func upload(b budget, file string, parse func([]byte) error) error {
	return b.withBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", strings.NewReader(file)), parse)
}

func TestAFileThatCannotFitIsRefusedBeforeItIsParsed(t *testing.T) {
	err := upload(newBudget(nil, 256<<20), "groups: ["+strings.Repeat("a,", 2_000_000)+"a]", func([]byte) error { return nil })
	require.ErrorContains(t, err, "split the file")
	require.Equal(t, fault.KindInvalid, fault.KindOf(err))
}

func TestLargeFilesAreParsedInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget(nil, 256<<20)
		file := strings.Repeat("- {record: r, expr: up}\n", 30_000)
		var begun atomic.Int32
		var uploads sync.WaitGroup
		finish := make(chan struct{})
		for range 8 {
			uploads.Go(func() {
				assert.NoError(t, upload(b, file, func(content []byte) error {
					assert.Equal(t, len(file), len(content))
					begun.Add(1)
					<-finish
					return nil
				}))
			})
		}
		synctest.Wait()
		assert.EqualValues(t, 1, begun.Load())
		close(finish)
		uploads.Wait()
		require.EqualValues(t, 8, begun.Load())
	})
}
