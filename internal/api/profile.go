package api

import (
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"
)

// profileWaits serves the profiles "block" and "mutex", which show who waits for a lock and who holds it. Recording them slows
// every wait a little, so the runtime does that only while a request such as block?seconds=20 lasts.
func profileWaits(w http.ResponseWriter, r *http.Request) {
	runtime.SetBlockProfileRate(int(100 * time.Microsecond))
	defer runtime.SetBlockProfileRate(0)
	runtime.SetMutexProfileFraction(1)
	defer runtime.SetMutexProfileFraction(0)
	pprof.Index(w, r)
}
