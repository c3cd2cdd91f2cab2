package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/suite"
)

// relay forwards connections to an address. It holds their bytes while cut is locked.
func relay(front net.Listener, address string, cut *sync.RWMutex) {
	pump := func(to, from net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			cut.RLock()
			cut.RUnlock() //nolint:staticcheck // It only waits.
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	for {
		caller, err := front.Accept()
		if err != nil {
			return
		}
		node, err := net.Dial("tcp", address)
		if err != nil {
			caller.Close()
			continue
		}
		go pump(node, caller)
		go pump(caller, node)
	}
}

func (d *dynasty) spoilBucket() {
	kinds := []string{"sound", "sound", "down", "hanging", "slow", "full", "losing replies", "writing late", "cutting replies short", "down for one shard"}
	kind := kinds[d.rng.IntN(len(kinds))]
	shard := fmt.Sprintf("shards/%04d", d.rng.IntN(8))
	d.log("the bucket is %s", kind)
	luck := suite.NamedRand(kind + shard)
	d.gate.set(func(w http.ResponseWriter, r *http.Request) bool {
		isUnlucky := luck.IntN(3) == 0
		switch {
		case kind == "down", kind == "down for one shard" && strings.Contains(r.URL.Path, shard):
		case kind == "hanging":
			pulse.Sleep(r.Context(), 12*time.Second)
		case kind == "slow":
			time.Sleep(suite.Duration(luck, time.Second))
			return false
		case kind == "full" && r.Method == http.MethodPut:
			w.WriteHeader(http.StatusInsufficientStorage)
			return true
		case kind == "losing replies" && isUnlucky:
			d.gate.proxy.ServeHTTP(httptest.NewRecorder(), r)
		case kind == "writing late" && isUnlucky && r.Method != http.MethodGet:
			body, _ := io.ReadAll(r.Body)
			late := r.Clone(context.Background())
			late.Body = io.NopCloser(bytes.NewReader(body))
			time.AfterFunc(suite.Duration(luck, 20*time.Second), func() { d.gate.proxy.ServeHTTP(httptest.NewRecorder(), late) })
		case kind == "cutting replies short" && isUnlucky && r.Method == http.MethodGet:
			d.gate.proxy.ServeHTTP(halfWriter{w}, r)
			return true
		default:
			return false
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
}

type halfWriter struct{ http.ResponseWriter }

func (w halfWriter) Write(p []byte) (int, error) {
	n, _ := w.ResponseWriter.Write(p[:len(p)/2])
	return n, errors.Join(io.ErrShortWrite, http.NewResponseController(w.ResponseWriter).Flush())
}

func (d *dynasty) spoilMembers() {
	kinds := []string{"is well", "is killed", "is paused", "is cut off", "loses its disk", "gets an old disk", "is killed with all others"}
	kind := kinds[d.rng.IntN(len(kinds))]
	member := d.Nodes[d.rng.IntN(len(d.Nodes))]
	if kind != "is cut off" && kind != "loses its disk" && d.rng.IntN(3) == 0 {
		member = d.Controllers[0]
	}
	length := time.Duration(3+d.rng.IntN(3)*d.rng.IntN(9)) * time.Second // Some outlast the replaced objects.
	d.log("%s %s, for %v", member.ID, kind, length)
	switch kind {
	case "is killed":
		member.Kill()
	case "is paused":
		member.Signal(syscall.SIGSTOP)
		defer member.Signal(syscall.SIGCONT)
	case "is cut off":
		d.cuts[member.ID].Lock()
		defer d.cuts[member.ID].Unlock()
	case "loses its disk":
		member.Kill()
		require.NoError(d.t, os.RemoveAll(member.Dir))
	case "gets an old disk":
		member.Kill()
		require.NoError(d.t, os.CopyFS(member.Dir+".old", os.DirFS(member.Dir)))
		require.NoError(d.t, member.Start())
	case "is killed with all others":
		d.Close()
		length = 0
	}
	time.Sleep(length)
	if kind == "gets an old disk" {
		member.Kill()
		require.NoError(d.t, errors.Join(os.RemoveAll(member.Dir), os.Rename(member.Dir+".old", member.Dir)))
	}
	d.revive()
}

func (d *dynasty) revive() {
	for _, p := range d.All() {
		if p.Exited() {
			require.Equal(d.t, -1, p.ExitCode(), "%s has ended by itself", p.ID)
			require.NoError(d.t, p.Start())
		}
	}
}

// restoreWithCrash kills some members at a random request of the restore.
func (d *dynasty) restoreWithCrash(url string) {
	requests := make(chan struct{}, 1000)
	d.gate.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/objects/") && len(requests) < cap(requests)/2 {
			requests <- struct{}{}
		}
		return false
	})
	defer d.gate.open()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		d.Post("/api/v1/admin/bucket/restore", map[string][]string{"url": {url}})
		time.Sleep(time.Second)
	}()
	for range 1 + d.rng.IntN(80) {
		select {
		case <-requests:
		case <-ended:
		}
	}
	for _, p := range d.All() {
		if d.rng.IntN(2) == 0 {
			d.log("%s is killed", p.ID)
			p.Kill()
		}
	}
	<-ended
	d.revive()
	rig.Until(d.t, "the restore ends", func() bool { return d.Run("restore", url).Code == 0 })
	d.AwaitWhole()
}
