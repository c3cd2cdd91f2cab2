package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
)

// A node with no limit stands for 0.6.0, which let a live series' streams in whatever they took.
func TestKnownANodeStartsOverItsMemoryOnStreamsThatNeverFitted(t *testing.T) {
	t.Parallel()
	const series, bytes = 20_000, 8 << 20
	r := newRig(t, 1, 1, nil)
	r.heal()
	for _, replica := range []string{"", "a"} {
		for from := 0; from < series; from += backlogEntry {
			var b batch.Builder
			for i := from; i < from+backlogEntry; i++ {
				lset := labels.NewBuilder(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(i))).Set(batch.StreamLabel, replica)
				b.Float(b.Define(lset.Labels()), time.Now().UnixMilli(), 1)
			}
			r.commit(batch.Entry{Data: b.Append(nil)})
		}
	}
	r.kill(0)
	r.tune = func(cfg *Config) { withMemory(cfg, bytes) }
	r.start(0)
	r.heal()
	var broken error
	if held := r.held(0, 0).SeriesMemory().Bytes; held > bytes {
		broken = fmt.Errorf("the series take %d bytes of %d", held, bytes)
	}
	knownbug.Open(t, "acknowledged-streams-exceed-memory", broken)
}
