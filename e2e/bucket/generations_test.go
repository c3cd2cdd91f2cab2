package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bucket"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/suite"
)

var (
	seed           = flag.Uint64("seed", 1, "of the load and the faults")
	generations    = flag.Int("generations", 1, "how many clusters are destroyed and restored in turn")
	mishaps        = flag.Int("mishaps", 2, "how many faults each of them meets")
	calm           = flag.Int("calm", 3, "each team deletes some samples about every ten seconds times this")
	localRetention = flag.Duration("local-retention", time.Hour, "of those clusters. Under a minute, the samples are live")
	inFolder       = flag.Bool("folder", false, "use file://, which meets no faults")
)

// A dynasty is clusters that are each restored from the bucket of the one before.
type dynasty struct {
	*rig.Cluster
	t     *testing.T
	rng   *rand.Rand
	gate  *gate
	teams []*team
	bulk  bulk
	cuts  map[string]*sync.RWMutex // by node, for relay
}

// Each cluster meets faults under load, is destroyed with no warning, and is restored at another size.
func TestGenerationsKeepAllThatWasReportedAsSaved(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	isLive := 0 < *localRetention && *localRetention < time.Minute
	d := &dynasty{t: t, rng: rand.New(rand.NewPCG(*seed, 99)), gate: startGate(t), teams: newTeams(*seed, isLive)}
	urlOf := d.gate.url
	if *inFolder {
		urlOf = func(string) string { return newFolder(t).url() }
	}
	url := urlOf("0")
	d.found(4, url)
	for generation := 1; generation <= *generations; generation++ {
		name := fmt.Sprint("generation", generation)
		succeed(d.Client, "rules", "load", rig.File(t, name+".yml", `groups: [{name: g, interval: 5s, rules: [{record: `+name+`, expr: "vector(1)"}]}]`))
		succeed(d.Client, "tenants", "set", name, "--series", "1000")
		through := d.liveAndDie()
		if t.Failed() {
			return
		}
		from := url
		if d.rng.IntN(4) == 0 {
			url = urlOf(name)
		}
		otherSizes := slices.DeleteFunc([]int{3, 4, 5}, func(n int) bool { return n == len(d.Nodes) })
		d.found(otherSizes[d.rng.IntN(2)], url)
		d.log("restoring %s into %d nodes with the bucket %s", from, len(d.Nodes), url)
		d.restoreWithCrash(from)
		for _, tm := range d.teams {
			d.require(tm, func() error { return tm.inherit(d.Client, through) })
			d.require(tm, func() error { return tm.checkPanel(d.Client) })
			if tm.isPair {
				d.checkChoice(tm)
			}
		}
		d.bulk.inherit(d.Client, through)
		rig.Until(t, "the rules are back", func() bool { return strings.Contains(d.Run("rules", "list").Out, name) })
		rig.Until(t, "the quotas are back", func() bool { return strings.Contains(d.Run("tenants").Out, name) })
	}
}

func (d *dynasty) log(format string, args ...any) {
	d.t.Helper()
	d.t.Logf(time.Now().Format("15:04:05.000 ")+format, args...)
}

func (d *dynasty) require(tm *team, check func() error) {
	d.t.Helper()
	var err error
	defer func() { assert.NoError(d.t, err, tm.storedName()) }()
	rig.Until(d.t, "a query is answered", func() bool { err = check(); return !errors.As(err, new(refusal)) })
	if err != nil {
		d.t.FailNow()
	}
}

func (d *dynasty) found(nodes int, url string) {
	flags := offloading(url, fmt.Sprint(localRetention.Seconds(), "s"))
	flags["controller"] = append(flags["controller"], "--rebuild-after", "10s")
	flags["node"] = []string{"--test-checkpoint-every", "2s", "--test-keep-manifests", "10s", "--bucket-cache", "32MiB"}
	d.cuts = map[string]*sync.RWMutex{}
	for i := range nodes {
		front, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(d.t, err)
		d.t.Cleanup(func() { front.Close() })
		address, err := rig.Ports().Next(1)
		require.NoError(d.t, err)
		id := fmt.Sprint("node-", i+1)
		flags[id] = []string{"--cluster-listen", address, "--advertise", front.Addr().String()}
		d.cuts[id] = new(sync.RWMutex)
		go relay(front, address, d.cuts[id])
	}
	d.Cluster = rig.Start(d.t, rig.Options{Nodes: nodes, Shards: 8, Spread: 1, Flags: flags})
}

// liveAndDie returns the latest time that the cluster has reported as saved.
func (d *dynasty) liveAndDie() (through time.Time) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	for _, tm := range d.teams {
		d.Of(tm.tenant).Post("/api/v1/admin/plan/pin", tm.panel().Form())
		load.Go(func() {
			err := tm.run(ctx, d.Client)
			assert.NoError(d.t, err, "%s at %v", tm.storedName(), time.Now())
		})
	}
	load.Go(func() { assert.NoError(d.t, d.bulk.run(ctx, d.Client)) })
	load.Go(func() {
		for pulse.Sleep(ctx, 100*time.Millisecond) {
			var st bucket.Status
			if json.Unmarshal([]byte(d.Get("/api/v1/bucket").Body), &st) == nil && st.Through.After(through) {
				through = st.Through
			}
		}
	})
	awaitSaved(d.Client)
	for i := 0; i < *mishaps && !d.t.Failed(); i++ {
		d.AwaitWhole()
		d.pause(6 * time.Second)
		d.log("%.0f samples are remote", sumOverNodes(d.Cluster, "tidemark_store_remote_samples")/3)
		d.spoilBucket()
		d.mayWiden()
		d.spoilMembers()
		d.gate.open()
	}
	d.AwaitWhole()
	awaitSaved(d.Client)
	d.spoilBucket()
	d.mayWiden()
	d.pause(3 * time.Second)
	if !d.t.Failed() {
		d.Close()
		destroy(d.Cluster)
	}
	d.gate.open()
	cancel()
	load.Wait()
	return through
}

func (d *dynasty) pause(most time.Duration) { time.Sleep(time.Duration(d.rng.Int64N(int64(most)))) }

func (d *dynasty) mayWiden() {
	metrics := []string{bulkMetric}
	for _, tm := range d.teams {
		metrics = append(metrics, tm.storedName())
	}
	if metric := metrics[d.rng.IntN(len(metrics))]; d.rng.IntN(2) == 0 {
		d.log("widening %s: exit code %d", metric, d.Run("widen", "--no-wait", metric).Code)
		d.pause(time.Second)
	}
}

// checkChoice compares what queries see of a pair with what a cluster with no bucket makes of the same samples.
func (d *dynasty) checkChoice(tm *team) {
	plain := rig.Start(d.t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: map[string][]string{"controller": {"--retention", "400d"}}})
	defer destroy(plain)
	all := slices.SortedFunc(slices.Values(tm.requests[0].adds), func(a, b fact) int { return int(a.t - b.t) })
	for some := range slices.Chunk(all, 2000) {
		rig.Until(d.t, "a write is acknowledged", func() bool { return tm.send(plain.Client, some).Code == http.StatusNoContent })
	}
	shown := func(c rig.Client) (answer struct{ Data any }) {
		q := rig.Query{Expr: tm.metric + "[399d]", End: rig.Now(1) + minute}
		d.require(tm, func() error { return decodeReply(c.Post("/api/v1/query", q.Form()), &answer) })
		return answer
	}
	require.True(d.t, assert.ObjectsAreEqual(shown(plain.Client), shown(d.Client)), "other samples of the pair are shown")
}
