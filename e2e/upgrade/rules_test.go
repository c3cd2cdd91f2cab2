package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/notify"
)

const (
	waveGroups = 6
	// The series wave is 1 in the first half of each period, and 0 in the second. In milliseconds.
	wavePeriod, waveInterval = 8000, 500
)

// waveRules record the wave plus an offset, which tells the texts apart.
func waveRules(plus int) string {
	file := "groups:"
	for g := range waveGroups {
		file += fmt.Sprintf(`
- {name: g%[1]d, interval: 1s, query_offset: 2s, rules: [{record: copy%[1]d, expr: wave + %[2]d}, {alert: High%[1]d, expr: wave > 0, for: 1s}]}`, g, plus)
	}
	return file
}

func waveAt(t int64) float64 { return float64(1 - t%wavePeriod/(wavePeriod/2)) }

// sendWave keeps the order, and repeats a failed write at the next gateway, as remote write does.
func sendWave(ctx context.Context, c *rig.Cluster, from int64) {
	for gateway := 0; pulse.Sleep(ctx, 100*time.Millisecond); {
		until := rig.Now(waveInterval)
		if until < from {
			continue
		}
		samples := rig.Series("wave", from, until, waveInterval, func(i int) float64 { return waveAt(from + int64(i)*waveInterval) })
		if c.At(c.Gateways[gateway].HTTP).TryWrite(samples).Code == http.StatusNoContent {
			from = until + waveInterval
		} else {
			gateway = 1 - gateway
		}
	}
}

// Each group's State passes between the releases in both directions, also while it is behind and has been edited.
// A later text may evaluate an earlier time here: only from level 3 does every owner know the texts that an edit has replaced.
func TestFaultsCostNoPageAndNoRecordedSampleWhileReleasesAreMixed(t *testing.T) {
	if *previous == "" {
		t.Skip("needs -previous")
	}
	var paged sync.Map // by alert name and period
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []notify.Alert
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&alerts))
		for _, a := range alerts {
			if a.EndsAt.After(time.Now()) {
				paged.Store(fmt.Sprint(a.Labels.Get("alertname"), " ", (a.StartsAt.UnixMilli()-2*rig.Second)/wavePeriod), true)
			}
		}
	}))
	t.Cleanup(alertmanager.Close)
	c := rig.Start(t, rig.Options{Program: *previous, Gateways: 2, Flags: map[string][]string{"gateway": {"--alertmanager-url", alertmanager.URL}}})
	for _, p := range []*fleet.Process{c.Nodes[0], c.Gateways[0]} {
		p.Args[0] = rig.Program()
		c.Restart(p)
	}
	ctx, stop := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stop()
	sending.Go(func() { sendWave(ctx, c, rig.Now(wavePeriod)-rig.Minute) })

	var edits []int64 // when each was confirmed
	load := func(gateway *fleet.Process) {
		file := waveRules(10 * len(edits))
		rig.Until(t, "the rules are loaded", func() bool {
			return c.At(gateway.HTTP).Send(http.MethodPut, "/config/v1/rules/waves", file).Code == http.StatusAccepted
		})
		edits = append(edits, rig.Now(1))
	}
	awaitPresent := func(gateway *fleet.Process) {
		now := rig.Now(1)
		for g := range waveGroups {
			rig.Until(t, "the rules have caught up", func() bool {
				return len(c.At(gateway.HTTP).Ask(rig.Query{Expr: fmt.Sprintf("timestamp(copy%d) > %d", g, now/1000)}).Matrix) > 0
			})
		}
	}
	load(c.Gateways[0])
	awaitPresent(c.Gateways[0])
	from := rig.Now(wavePeriod) + wavePeriod
	for i, killed := range c.Gateways {
		left := c.Gateways[1-i]
		for _, node := range c.Nodes {
			node.Kill()
		}
		time.Sleep(12 * time.Second) // an outage, after which rules pause for half as long
		for _, node := range c.Nodes {
			require.NoError(t, node.Start())
		}
		load(killed)
		time.Sleep(3 * time.Second)
		killed.Kill()
		awaitPresent(left)
		c.Restart(killed)
		awaitPresent(killed)
	}
	until := rig.Now(wavePeriod)
	awaitPresent(c.Gateways[0])

	for g := range waveGroups {
		samples := c.Ask(rig.Query{Expr: fmt.Sprintf("copy%d[%dms]", g, until-from), End: until, Exact: true}).Matrix[0].Floats
		require.Len(t, samples, int((until-from)/rig.Second))
		for _, p := range samples {
			require.Equal(t, waveAt(p.T), float64(int(p.F)%10), "at %d", p.T)
			text, evaluatedAt := int(p.F)/10, p.T+2*rig.Second
			if text+1 < len(edits) {
				require.Less(t, evaluatedAt, edits[text+1]+2*rig.Second, "an earlier text has evaluated it")
			}
		}
		for period := from / wavePeriod; period < until/wavePeriod; period++ {
			firing := fmt.Sprint("High", g, " ", period)
			rig.Until(t, firing+" is sent", func() bool {
				_, ok := paged.Load(firing)
				return ok
			})
		}
	}
}
