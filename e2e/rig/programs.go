package rig

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/fleet"
)

// File writes a text into a new folder, and returns its path.
func File(t testing.TB, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// Prometheus starts a real one that takes remote write, or skips the test if there is none.
func Prometheus(t testing.TB, config string, flags ...string) Client {
	flags = append(flags, "--storage.tsdb.path", t.TempDir(), "--web.enable-remote-write-receiver", "--enable-feature=exemplar-storage")
	c, _ := startServer(t, "prometheus", config, flags...)
	return c
}

// Alertmanager starts a real one, as Debian names it, or skips the test if there is none.
func Alertmanager(t testing.TB, config string) (Client, *fleet.Process) {
	return startServer(t, "prometheus-alertmanager", config, "--storage.path", t.TempDir(), "--cluster.listen-address=")
}

func startServer(t testing.TB, name, config string, flags ...string) (Client, *fleet.Process) {
	program, err := exec.LookPath(name)
	if err != nil {
		t.Skip(name + " is not on PATH")
	}
	address, err := Ports().Next(1)
	require.NoError(t, err)
	args := []string{program, "--config.file", File(t, "config.yml", config), "--web.listen-address", address}
	p := &fleet.Process{ID: name, HTTP: address, LogPath: filepath.Join(t.TempDir(), name+".log"), Args: append(args, flags...)}
	require.NoError(t, p.Start())
	t.Cleanup(p.Kill)
	c := NewClient(t, "http://"+address)
	Until(t, name+" is ready", func() bool { return p.Exited() || c.Get("/-/ready").Code == http.StatusOK })
	require.False(t, p.Exited(), p.Log())
	return c, p
}
