package operate

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

const queuedRequests = 10

// resumeWith resumes the second gateway once several of each request wait for it.
func resumeWith(c *rig.Cluster, requests ...func(i int)) {
	var sent sync.WaitGroup
	for i := range queuedRequests {
		for _, send := range requests {
			sent.Go(func() { send(i) })
		}
	}
	time.Sleep(500 * time.Millisecond)
	c.Gateways[1].Signal(syscall.SIGCONT)
	sent.Wait()
}

// unrefused repeats a request while it gets 503.
func unrefused(send func() rig.Reply) {
	for end := time.Now().Add(rig.Timeout); send().Code == http.StatusServiceUnavailable && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAGatewayThatMissedARenamingKeepsTenantsApart(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(second)
	stale := c.At(c.Gateways[1].HTTP)
	stale.Of("anonymous").Write(sampleOf("g", now, 1))
	c.Gateways[1].Signal(syscall.SIGSTOP)
	controller := c.Controllers[0]
	controller.Kill()
	controller.Args = slices.Concat(controller.Args, []string{"--default-tenant", "shop"})
	require.NoError(t, controller.Start())
	g := rig.Query{Expr: "g", End: now}
	rig.Until(t, "the new name holds", func() bool { return len(c.Of("shop").Ask(g).Values()) == 1 })
	time.Sleep(time.Second) // for the nodes to have it too
	controller.Kill()

	var ofOld, ofNew [queuedRequests]rig.Answer
	resumeWith(c, func(i int) {
		unrefused(func() rig.Reply { return stale.Of("anonymous").TryWrite(sampleOf(fmt.Sprintf(`w{i="%d"}`, i), now, 1)) })
	}, func(i int) {
		unrefused(func() rig.Reply { ofOld[i] = stale.Of("anonymous").Ask(g); return ofOld[i].Reply })
	}, func(i int) {
		unrefused(func() rig.Reply { ofNew[i] = stale.Of("shop").Ask(g); return ofNew[i].Reply })
	})
	for i := range queuedRequests {
		require.Equal(t, http.StatusOK, ofOld[i].Code, ofOld[i].Body)
		require.Empty(t, ofOld[i].Values())
		require.Equal(t, []float64{1}, ofNew[i].Values(), ofNew[i].Body)
	}
	w := rig.Query{Expr: "w", End: now}
	rig.Until(t, "the writes are their sender's", func() bool { return len(c.Of("anonymous").Ask(w).Values()) == queuedRequests })
	require.Empty(t, c.Of("shop").Ask(w).Values())
}

func TestAGatewayThatMissedAnEditGoesByTheNewQuota(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(second)
	stale := c.At(c.Gateways[1].HTTP).Of("shop")
	set := func(series int, retention string) {
		out := c.Run("tenants", "set", "shop", "--series", strconv.Itoa(series), "--retention", retention)
		require.Zero(t, out.Code, out.Err)
	}
	old := rig.Query{Expr: "g", End: now - 3*hour}
	stale.Write(sampleOf("g", old.End, 1), sampleOf("h", now, 1))
	set(1, "1h")
	c.Gateways[1].Signal(syscall.SIGSTOP)
	set(1000, "5h")

	var writes [queuedRequests]rig.Reply
	var answers [queuedRequests]rig.Answer
	resumeWith(c, func(i int) {
		unrefused(func() rig.Reply {
			writes[i] = stale.TryWrite(sampleOf(fmt.Sprintf(`w{i="%d"}`, i), rig.Now(second), 1))
			return writes[i]
		})
	}, func(i int) {
		unrefused(func() rig.Reply { answers[i] = stale.Ask(old); return answers[i].Reply })
	})
	for i := range queuedRequests {
		require.Equal(t, http.StatusNoContent, writes[i].Code, writes[i].Body)
		require.Equal(t, []float64{1}, answers[i].Values(), answers[i].Body)
	}
}

func TestAGatewayWithNobodyToAskUsesNoOldRetention(t *testing.T) {
	rig.Parallel(t)
	c, then := rig.Start(t, rig.Options{Nodes: 6, Spread: 1, Gateways: 2}), rig.Now(second)-3*hour
	stale := c.At(c.Gateways[1].HTTP).Of("shop")
	const metrics = 32
	for i := range metrics {
		stale.Write(sampleOf(fmt.Sprint("g", i), then, 1))
	}
	require.Zero(t, c.Run("tenants", "set", "shop", "--retention", "1h").Code)
	c.Gateways[1].Signal(syscall.SIGSTOP)
	require.Zero(t, c.Run("tenants", "set", "shop", "--retention", "5h").Code)
	replicas := c.Status().Shards[0].Replicas
	c.Controllers[0].Kill()
	for _, id := range replicas {
		c.Member(string(id)).Kill()
	}
	c.Gateways[0].Kill()
	c.Gateways[1].Signal(syscall.SIGCONT)

	answers := make(chan rig.Answer, metrics)
	for i := range metrics {
		go func() { answers <- stale.Ask(rig.Query{Expr: fmt.Sprint("g", i), End: then}) }()
	}
	noticed := false
	for range metrics {
		a := <-answers
		if a.Code == http.StatusOK { // A reply that had waited through its pause has brought the edit.
			require.Equal(t, []float64{1}, a.Values(), a.Body)
		}
		noticed = noticed || a.Code == http.StatusOK || strings.Contains(a.Body, "may have missed a change")
	}
	require.True(t, noticed, "no query has read its shard")
}
