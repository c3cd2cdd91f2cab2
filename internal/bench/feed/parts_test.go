package feed_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bubble"
)

// slowStore acknowledges every write, and shows what the part had loaded some time ago.
type slowStore struct{ behind time.Duration }

func (slowStore) Write(context.Context, []byte, bool) error { return nil }

func (s slowStore) Query(context.Context, client.Query, bool) (client.Answer, error) {
	const reply = `{"data":{"result":[{"metric":{"part":"0"},"value":[0,"%d"]}]}}`
	return client.Answer{Body: fmt.Appendf(nil, reply, time.Now().Add(-s.behind).UnixMilli())}, nil
}

func TestAStoreThatHidesProgressIsBlamed(t *testing.T) {
	w := newWorld(t, 0.0005, false)
	for behind, blamed := range map[time.Duration]bool{0: false, 10 * time.Second: false, 20 * time.Second: true, time.Hour: true} {
		bubble.Test(t, func(t *testing.T) {
			store, now := slowStore{behind}, time.Now()
			f := feed.New(feed.Config{World: w, Receiver: store, Part: feed.Part{Of: 2}, Origin: 1, Loaded: now.Add(time.Hour).UnixMilli()})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.Equal(t, blamed, f.Confer(ctx, store) != nil, "%v behind", behind)
		})
	}
}
