package store_test

import (
	"errors"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
)

func TestKnownATenantsLaterDeletionBarsItsSlowerOne(t *testing.T) {
	deletionOf := func(pod string) []byte {
		selector := []*labels.Matcher{tenant.ID("a").Boundary(), labels.MustNewMatcher(labels.MatchEqual, "pod", pod)}
		return (&batch.Deletion{Selectors: [][]*labels.Matcher{selector}, MaxT: 5}).Append(nil)
	}
	sh := storetest.New(t)
	sh.Append(ofTenant(t, "a", "__name__", "g"), 1, 1)
	sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, deletionOf("quick")))
	var broken error
	if _, passes := sh.Spares(deletionOf("slow"), 0); !passes {
		broken = errors.New("a deletion of one pod bars that of another")
	}
	knownbug.Open(t, "own-deletions-bar-a-slow-one", broken)
}
