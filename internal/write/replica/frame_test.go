package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func fullFrame() Frame {
	return Frame{
		Cluster: "c", From: "a", To: "bb", Network: "net", Folder: 11, Boot: 1, ToBoot: 2,
		Stream: 3, Seq: 4, Want: 5, Drained: 6, Progress: 7, Sent: 10, Echo: 9, Grant: 8, Pace: time.Second,
		First: true, Unfit: true, Leaving: true, Behind: true, Asks: true, Slow: true, Late: true, Misses: cluster.IDs{"x", "y"},
		Messages: []Message{{Kind: KindEntry, Shard: 1, Data: make([]byte, 1000)}},
	}
}

func TestAFrameCanGrow(t *testing.T) {
	wiretest.RequireSkips(t, new(fullFrame()).Append(nil), func(b []byte) ([]byte, error) {
		var got Frame
		err := got.Decode(b)
		return got.Append(nil), err
	}, wiretest.Path{frameHeader})
}

func TestAHeaderIsReadBeforeTheMessagesHaveArrived(t *testing.T) {
	want := fullFrame()
	encoded := want.Append(nil)
	want.Messages = nil
	var got Frame
	require.NoError(t, got.DecodeHeader(encoded[:500]))
	require.Equal(t, want, got)
	require.Error(t, got.DecodeHeader(encoded[:10]))
}
