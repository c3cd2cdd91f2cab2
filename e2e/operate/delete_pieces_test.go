package operate

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/write/remotewrite"
)

// To a gateway, a body that waits for its sender is the same as one that waits through a pause, after which the sender may be gone.
func TestNoPieceOfAnOversizedWritePassesALaterDeletion(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)
	slow, other := c.At(c.Gateways[1].HTTP), c.At(c.Gateways[0].HTTP)
	last, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels: []prompb.Label{{Name: "__name__", Value: "deleted"}}, Samples: []prompb.Sample{{Timestamp: end, Value: 1}},
	}}}).Marshal()
	require.NoError(t, err)
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 9, protowire.BytesType), make([]byte, remotewrite.MaxDecodedBytes))
	block := snappy.Encode(nil, slices.Concat(unknown, last))

	body, sender := io.Pipe()
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if reply, err := slow.HTTP.Post(slow.URL+"/api/v1/write", "application/x-protobuf", body); err == nil {
			status <- reply.StatusCode
			_ = reply.Body.Close()
		}
	}()
	_, err = sender.Write(block[:len(block)-100])
	require.NoError(t, err)
	time.Sleep(3 * time.Second) // A deletion within a second of a write's arrival is concurrent with it.
	other.Write(rig.Series("deleted", end, end, second, func(int) float64 { return 1 }))
	require.Equal(t, http.StatusNoContent, other.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {"deleted"}}).Code)
	_, err = sender.Write(block[len(block)-100:])
	require.NoError(t, err)
	require.NoError(t, sender.Close())

	code := <-status
	require.Empty(t, other.Ask(rig.Query{Expr: "deleted", End: end}.Exactly()).Values())
	require.Equal(t, http.StatusServiceUnavailable, code)
}
