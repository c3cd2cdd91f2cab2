package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACurrentReplyEndsADecommission(t *testing.T) {
	const head = `{"cluster":"x","leader":"c","map_version":`
	replies := []string{
		head + `5,"members":[{"id":"a","role":"node","state":"leaving","shards":7}]}`,
		`{"members":[]}`,
		head + `4,"members":[]}`,
		head + `6,"members":[{"id":"a","role":"node","state":"up","shards":7}]}`,
	}
	var asked atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, replies[asked.Add(1)-1]) }))
	defer gateway.Close()
	code, out := run("decommission", "a", "--url", gateway.URL)
	require.Equal(t, exitUnavailable, code, out)
	require.Contains(t, out, "a stays")
}
