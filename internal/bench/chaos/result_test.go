package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
)

func TestAMissedRecoveryTargetFailsTheRun(t *testing.T) {
	r := &Result{Episodes: []*Episode{{Fault: "crash-loop", LongestWrite: time.Second}}}
	require.NoError(t, r.Verdict())
	r.Episodes[0].LongestWrite = time.Minute
	require.ErrorContains(t, r.Verdict(), "writes")
}

func TestAVictimMustHoldSomeOfTheLedger(t *testing.T) {
	st := status{Layout: placement.Layout{Shards: 64, Spread: 1}, Shards: make([]shard, 64)}
	for i := range st.Shards {
		st.Shards[i].InSync = []string{"bystander"}
	}
	for m := range metrics {
		st.Shards[st.Layout.HomeOf(ledgerLabels(m, 0, 0)[1])].InSync = []string{"holder"}
	}
	require.True(t, st.holdsLedger("holder"))
	require.False(t, st.holdsLedger("bystander"))
}
