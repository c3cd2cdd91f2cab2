package uploader

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/knownbug"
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

// startAlone returns the only node of a cluster with a local retention, and an empty folder.
func startAlone(t *testing.T) (_ *Uploader, point string) {
	server, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	pool := rpc.NewPool(nil)
	t.Cleanup(func() {
		pool.Close()
		server.Close()
	})
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"a": {ID: "a", Role: cluster.Node, State: cluster.Up, Address: server.Addr()}}}
	m.Bucket.Needed = true
	u := New(Config{ID: "a", Pool: pool, Control: loneControl{m: m}, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
	controlapi.Handle(server, controlapi.FolderMethod, u.serveFolder)
	point, err = filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	return u, point
}

func TestAListedMountPointIsNotTakenForTheBucketWhileItIsBare(t *testing.T) {
	u, point := startAlone(t)
	const root = "/dev/a / ext4 rw 0 0\n"
	both := []byte(root + "host:/backup " + point + "/ nfs nofail 0 0\n")
	mounts := &fstest.MapFile{Data: []byte(root)}
	u.root = fstest.MapFS{"etc/fstab": {Data: both}, "proc/self/mounts": mounts}
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(point, link))
	p := u.placeAt("file://" + link + "/bucket")

	_, err := u.ownFolder(t.Context(), p, false)
	require.True(t, isWrongFolder(err), err)
	require.NoDirExists(t, point+"/bucket")
	mounts.Data = both
	_, err = u.ownFolder(t.Context(), p, false)
	require.NoError(t, err)
}

func TestKnownAnUnlistedMountPointCanPassForTheBucket(t *testing.T) {
	u, point := startAlone(t)
	var broken error
	if _, err := u.ownFolder(t.Context(), u.placeAt("file://"+point), false); !isWrongFolder(err) {
		require.NoError(t, err)
		broken = errors.New("the node would save in the bare mount point, and give up samples to it")
	}
	knownbug.Open(t, "unmounted-bucket-takes-offloads", broken)
}
