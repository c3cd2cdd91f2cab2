package route

import (
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// leastShare is what a request counts as until it has been decoded.
	leastShare = 256 << 10
	// Writes are slow if the last took slowWrite. A tenant may have calmShare in flight even then.
	slowWrite, calmShare = time.Second, 8 << 20
)

var errOverShare = fault.Refused("this gateway is overloaded with writes, and this tenant has more than its share of them under way")

// shares is what each tenant has in flight.
type shares struct {
	bytes tenant.Shares
	slow  atomic.Bool
}

// CheckShare refuses the next write of a tenant that has more memory than it leaves. While writes are slow, it also refuses one that
// has most of what they wait behind. It refuses none as long as only the default tenant has written.
func (w *Writer) CheckShare(scope tenant.Scope) error {
	if !w.shares.bytes.Shared() {
		return nil
	}
	s := w.shares.bytes.Of(scope)
	takesMemory := s.Own > max(w.cfg.Memory-s.Total, 0) && !s.IsModest()
	holdsOthersUp := w.shares.slow.Load() && s.LargestOther > 0 && s.Own > max(s.Total/2, calmShare)
	if takesMemory || holdsOthersUp {
		return errOverShare
	}
	return nil
}

// setShare changes what the request counts as.
func (r *Request) setShare(bytes int64) {
	r.w.shares.bytes.Add(r.scope, bytes-r.share)
	r.share = bytes
}
