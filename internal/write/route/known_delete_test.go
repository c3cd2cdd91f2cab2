package route_test

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/batch"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// fullDisks are nodes that have room to rewrite the files of one shard at a time.
type fullDisks struct{ slowDisks }

func (c *fullDisks) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	var frame batch.Frame
	if m == batch.PrepareMethod && frame.Decode(req) == nil && len(frame) > 1 {
		go done(nil, fault.Limit("no space left on device"))
		return func() {}
	}
	return c.slowDisks.Start(node, m, req, offered, done)
}

func TestADeletionFreesDisksThatAreNearlyFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &fullDisks{slowDisks{Cluster: routetest.New(3)}}
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		job := labels.MustNewMatcher(labels.MatchEqual, "job", "load-test")
		knownbug.Open(t, "delete-on-full-disk", w.Delete(t.Context(), batch.Deletion{Selectors: [][]*labels.Matcher{{job}}}))
	})
}
