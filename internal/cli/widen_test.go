package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The controller lists a move for some seconds after it has tried to begin it, also if no shard took the plan.
func TestWidenAsksAgainIfNoNodeHasTheMoveThatTheControllerLists(t *testing.T) {
	const move = `"metric":"m","generation":1,"from_shards":4,"to_shards":12`
	var posts, polls atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost && posts.Add(1) == 1:
			http.Error(w, "shard 3 may not have taken the step", http.StatusServiceUnavailable)
		case r.Method == http.MethodPost:
			fmt.Fprint(w, `{`+move+`}`)
		case posts.Load() == 0, posts.Load() == 1 && polls.Add(1) > 1:
			fmt.Fprint(w, `{"leader":"c"}`)
		case posts.Load() == 1:
			fmt.Fprint(w, `{"leader":"c","widening":[{`+move+`}]}`)
		case polls.Add(1) == 2:
			fmt.Fprint(w, `{"leader":"c","widening":[{`+move+`,"phase":"catching up","postponed":1,"waiting":"a node is slow"}]}`)
		default:
			fmt.Fprint(w, `{"leader":"c","widened":[{"metric":"m","generation":1}]}`)
		}
	}))
	defer gateway.Close()
	code, out := run("widen", "m", "--url", gateway.URL)
	require.Zero(t, code, out)
	require.Contains(t, out, "It is catching up. This is try 2 of its switch. It is held up: a node is slow.")
}
