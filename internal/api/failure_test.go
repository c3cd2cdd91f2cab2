package api

import (
	"encoding/json"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(t time.Time) error {
	r.deadline = t
	return nil
}

func TestAnErrorReplyIsBoundedInSizeAndTime(t *testing.T) {
	w := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	SendError(w, errors.New("found duplicate series "+strings.Repeat("<€", 1<<20)+" must be unique"))
	require.False(t, w.deadline.IsZero())
	require.Less(t, w.Body.Len(), 100<<10)
	var reply struct{ Error string }
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &reply))
	require.Regexp(t, `^found duplicate series [<€]+\[\d+ bytes left out\][<€]+ must be unique$`, reply.Error)
}
