package launch

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyMergesOfFilesCount(t *testing.T) {
	const inMemory = "vm_active_merges{type=\"storage/inmemory\"} 4\n"
	for _, c := range []struct {
		metrics string
		want    float64
		fails   bool
	}{
		{metrics: inMemory + "vm_active_merges{type=\"storage/big\"} 0\n"},
		{metrics: inMemory + "vm_active_merges{type=\"storage/big\"} 1\nvm_active_merges{type=\"indexdb/file\"} 2\n", want: 3},
		{metrics: "vm_rows 7\n", fails: true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, c.metrics)
		}))
		got, err := fileMerges(t.Context(), server.Listener.Addr().String())
		server.Close()
		if got != c.want || (err != nil) != c.fails {
			t.Errorf("%q: got %v and error %v, want %v", c.metrics, got, err, c.want)
		}
	}
}
