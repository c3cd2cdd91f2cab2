package process

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// lull is how long no client must have come for a port whose notice is over to close.
const lull = time.Second

// Farewell is how a process that has others to take over from it stops.
type Farewell struct {
	Stay func(context.Context) // returns once the others can do without it; until then it fails /-/ready and goes on serving
	// Notice is for how long it then goes on in the same way, or up to twice that while clients still come.
	Notice time.Duration
	Finish time.Duration // that requests in progress then get, if that is more than usual
}

// door sees clients out. A connection that the server closes can take with it a request that is just being sent. So during
// the notice each reply tells the client to close its own, and the port stays open while any still arrive.
type door struct {
	closing atomic.Pointer[time.Time] // when the last client came, once the notice has begun
}

func (d *door) guard(server *http.Server) {
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.closing.Load() != nil {
			w.Header().Set("Connection", "close")
			if strings.HasPrefix(r.URL.Path, "/api/") { // health checks go on to the end
				d.closing.Store(new(time.Now()))
			}
		}
		next.ServeHTTP(w, r)
	})
}

func (d *door) giveNotice(notice time.Duration) {
	began := time.Now()
	d.closing.Store(&began)
	time.Sleep(notice)
	for time.Since(*d.closing.Load()) < lull && time.Since(began) < 2*notice {
		time.Sleep(lull / 10)
	}
}
