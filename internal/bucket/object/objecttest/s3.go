// Package objecttest gives tests a real S3 server, and a store in memory.
package objecttest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/bucket/object"
)

// Isolate gives this process and its children dummy credentials, so that the AWS SDK looks for none elsewhere.
func Isolate(t testing.TB) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "testsecret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_REGION": "us-east-1",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		require.NoError(t, os.Setenv(name, value))
	}
}

// S3 is a SeaweedFS server, which checks each request's signature.
type S3 struct {
	*fleet.Process
}

// URL returns that of a prefix in the server's bucket.
func (s S3) URL(prefix string) string {
	return fmt.Sprintf("s3://tidemark/%s?endpoint=http://%s", prefix, s.HTTP)
}

// StartS3 calls Isolate and starts a server on the loopback interface. It skips the test if weed is not on PATH.
func StartS3(t testing.TB, ports *fleet.Ports) S3 {
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed is not on PATH")
	}
	Isolate(t)
	dir := t.TempDir()
	s := S3{&fleet.Process{ID: "weed", LogPath: filepath.Join(dir, "log"), Args: []string{
		program, "-logtostderr", "server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-s3.port.iceberg=0", "-volume.max=32", "-volume.minFreeSpace=64MiB",
	}}}
	for _, flag := range []string{"master.port.grpc", "master.port", "volume.port.grpc", "volume.port", "filer.port.grpc", "filer.port", "s3.port.grpc", "s3.port"} {
		s.HTTP, err = ports.Next(1)
		require.NoError(t, err)
		_, port, _ := net.SplitHostPort(s.HTTP)
		s.Args = append(s.Args, "-"+flag+"="+port)
		t.Cleanup(func() { removeSockets(port) })
	}
	require.NoError(t, s.Start())
	t.Cleanup(s.Kill)

	store, err := object.Open(t.Context(), s.URL(""))
	require.NoError(t, err)
	content := strings.Repeat("x", 1<<20) // The first write makes the bucket, and a large one its volumes.
	takesWrites := func() bool { return s.Exited() || store.Put(t.Context(), "ready", strings.NewReader(content)) == nil }
	require.Eventually(t, takesWrites, 2*time.Minute, 100*time.Millisecond)
	require.False(t, s.Exited(), s.Log())
	return s
}

// removeSockets deletes the Unix sockets that a server leaves when it is killed.
func removeSockets(port string) {
	paths, _ := filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock")
	for _, path := range paths {
		_ = os.Remove(path)
	}
}
