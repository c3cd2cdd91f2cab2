package store_test

import (
	"strings"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

// checkPairsHistory sends all scrapes of a pair, given as to versions, and only then calls checkOneSeries.
func checkPairsHistory(t *testing.T, preferred, standby string) error {
	sh := storetest.New(t)
	sent := byTime(versions("a", 0, preferred), versions("b", 7, standby))
	sh.Send(storetest.Request{Samples: sent})
	return checkOneSeries(t, sh, sent[0].T, sent[len(sent)-1].T)
}

func TestKnownAChangeThatTheStandbySeesDuringAFaultLeavesAHole(t *testing.T) {
	old := strings.Repeat("1", 24)
	for _, preferred := range []string{old + " 222", old + "!222", "1111" + strings.Repeat("R", 21) + "222"} {
		knownbug.Open(t, "pair-change-during-fault-leaves-hole", checkPairsHistory(t, preferred, old+"2222"))
	}
}

func TestKnownAChangeBesideAReturnOrAFailureLeavesBothSeriesInHistory(t *testing.T) {
	old := strings.Repeat("1", 24)
	for _, preferred := range []string{"1111" + strings.Repeat("R", 20) + "2222", old + "1!22"} {
		knownbug.Open(t, "pair-change-beside-fault-keeps-both", checkPairsHistory(t, preferred, old+"2222"))
	}
}
