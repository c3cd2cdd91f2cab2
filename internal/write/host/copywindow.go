package host

import (
	"sync"
	"time"

	"harborline.example/tidemark/internal/store"
)

const (
	// chunksInFlight keeps a link busy: one chunk is read while another is sent.
	chunksInFlight = 2
	// A chunk holds its place for maxFlight at most, so that a source which is slow or dead leaves the others minCopyRate.
	maxFlight = chunksInFlight * store.ChunkBytes * time.Second / minCopyRate
)

// A copyWindow bounds the chunks that are on their way to a node, and so the queue that live traffic meets on the link. A rate cannot:
// until copyPace has noticed a slow link, each of copiesAtOnce has a chunk in that queue, and packets are dropped.
type copyWindow chan struct{}

func newCopyWindow() copyWindow { return make(copyWindow, chunksInFlight) }

// enter returns when a chunk may be asked for. Call leave once it has arrived.
func (w copyWindow) enter() (leave func()) {
	w <- struct{}{}
	free := sync.OnceFunc(func() { <-w })
	timer := time.AfterFunc(maxFlight, free)
	return func() {
		timer.Stop()
		free()
	}
}
