package gather_test

import (
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

func TestTheExactPathAnswersWhenTheOnlyWarmReplicaHangs(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		m := f.Map().Clone()
		for i := range m.Shards {
			m.Shards[i].Warm = []cluster.ID{"n0"}
		}
		f.m.Store(m)
		f.only("n0", behaviour{delay: time.Hour})
		for range 100 { // more than there is credit for hedges
			if o := f.mustRead(t, "a"); o.answers[0].Summary != nil || o.took > 11*time.Second {
				t.Fatalf("the read took %v", o.took)
			}
		}
		f.only("n0", behaviour{delay: 1500 * time.Millisecond})
		if f.mustRead(t, "a").answers[0].Summary == nil {
			t.Error("a replica that was merely slow was given up")
		}
	})
}
