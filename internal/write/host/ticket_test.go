package host

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReadDoesNotOutliveTheCopyThatItBeganOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, nil)
	r.write()
	r.heal()
	h := r.host(1)
	var before uint64
	r.eventually("a read begins", func() (ok bool) {
		_, before, ok = h.BeginRead(0)
		return ok
	})
	h.Damaged(0, errors.New("a bad checksum"))
	r.eventually("the repaired copy answers", func() bool {
		_, after, ok := h.BeginRead(0)
		return ok && after != before && h.EndRead(0, after)
	})
	require.False(t, h.EndRead(0, before))
}
