package uploader

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rpc"
)

// loneControl is the controller of one node.
type loneControl struct {
	Control
	m *cluster.Map
}

func (c loneControl) Map() *cluster.Map { return c.m }

func (loneControl) Changed() <-chan struct{} { return nil }

func (c loneControl) UseFolder(_ context.Context, use controlapi.UseFolder) error {
	c.m.BucketFolder = use.Identity
	return nil
}

func TestKnownABareMountPointCanPassForTheBucket(t *testing.T) {
	for name, c := range map[string]struct {
		level   level.Level
		wasUsed bool
	}{
		"at its first use": {level: level.Mended},
		"at level 1":       {level: level.Oldest, wasUsed: true},
	} {
		t.Run(name, func(t *testing.T) {
			server, err := rpc.Listen("127.0.0.1:0", nil)
			require.NoError(t, err)
			defer server.Close()
			pool := rpc.NewPool(nil)
			defer pool.Close()
			m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"a": {ID: "a", Role: cluster.Node, State: cluster.Up, Address: server.Addr()}}}
			m.Reached, m.Bucket.Needed = c.level, true
			u := New(Config{ID: "a", Pool: pool, Control: loneControl{m: m}, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
			controlapi.Handle(server, controlapi.FolderMethod, u.serveFolder)

			point := filepath.Join(t.TempDir(), "point")
			require.NoError(t, os.Mkdir(point, 0o700))
			p := u.placeAt("file://" + point)
			if c.wasUsed {
				_, err := u.ownFolder(t.Context(), p, false)
				require.NoError(t, err)
				require.NoError(t, os.Rename(point, point+".unmounted"))
				require.NoError(t, os.Mkdir(point, 0o700))
			}
			var broken error
			if _, err := u.ownFolder(t.Context(), p, false); !isWrongFolder(err) {
				require.NoError(t, err)
				broken = errors.New("the node would save in the bare mount point, and give up samples to it")
			}
			knownbug.Open(t, "unmounted-bucket-takes-offloads", broken)
		})
	}
}
