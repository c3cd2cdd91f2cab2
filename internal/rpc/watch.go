package rpc

import (
	"io"
	"time"
)

// watchEvery is the least time between two reports of one message, and before the first.
const watchEvery = 200 * time.Millisecond

// Watch sets what is told while a one-way message is slow to arrive, for as long as its bytes keep coming. It gets those so far,
// which no checksum has covered yet, and must not keep them. It runs on the connection's reader.
func (s *Server) Watch(m Method, h func(start []byte)) { s.watchers.Store(m.Name, h) }

// readWatched fills f.payload from an offset on. watch may be nil.
func readWatched(r io.Reader, f *frame, have int, watch func(frame)) error {
	if watch == nil || len(f.payload) <= readBuffer {
		_, err := io.ReadFull(r, f.payload[have:])
		return err
	}
	for told := time.Now(); have < len(f.payload); {
		n, err := io.ReadAtLeast(r, f.payload[have:], 1)
		if err != nil {
			return err
		}
		have += n
		if time.Since(told) >= watchEvery {
			told = time.Now()
			watch(frame{kind: f.kind, cluster: f.cluster, method: f.method, payload: f.payload[:have]})
		}
	}
	return nil
}
