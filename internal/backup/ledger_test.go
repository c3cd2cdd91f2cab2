package backup

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The deletion comes when the first slice is stored and the second is half written.
func TestALedgerListsNoSliceThatBeganBeforeADeletionWasKnown(t *testing.T) {
	var isDeleted atomic.Bool
	var saved atomic.Pointer[SavedLedger]
	l := &ledger{path: LedgerPath + "/key", job: jobAgainst(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == MarkPath {
			assert.NoError(t, json.NewEncoder(w).Encode(Mark{Logs: []byte("logs"), IsWhole: !isDeleted.Swap(false)}))
			return
		}
		var put SavedLedger
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&put))
		saved.Store(&put)
		assert.NoError(t, json.NewEncoder(w).Encode(SavedLedger{Version: put.Version + 1}))
	})}
	l.reset()

	l.begin("group", 0)(1)
	add := l.begin("group", 1)
	isDeleted.Store(true)
	l.save(t.Context())
	require.Nil(t, saved.Load(), "the first slice must not get the new mark")
	add(10)
	l.begin("group", 2)(100)
	l.save(t.Context())

	var content ledgerContent
	require.NoError(t, json.Unmarshal(saved.Load().Content, &content))
	var entries ledgerEntries
	require.NoError(t, json.Unmarshal(content.Entries, &entries))
	require.EqualValues(t, 0b100, entries.Groups["group"].Slices.Int64())
	require.EqualValues(t, 100, entries.Groups["group"].Stored)
}
