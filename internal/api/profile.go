package api

import (
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"
)

// The profiles "block" and "mutex" show who waits for a lock, and who holds it. Recording them slows every wait a little, so
// the runtime does that only while a request such as block?seconds=20 lasts.

func profileBlocking(w http.ResponseWriter, r *http.Request) {
	runtime.SetBlockProfileRate(int(100 * time.Microsecond))
	defer runtime.SetBlockProfileRate(0)
	pprof.Index(w, r)
}

func profileMutexes(w http.ResponseWriter, r *http.Request) {
	runtime.SetMutexProfileFraction(1)
	defer runtime.SetMutexProfileFraction(0)
	pprof.Index(w, r)
}
