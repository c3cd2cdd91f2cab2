package remotewrite

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

const seriesPerPod = 20

// podScraper sends one queue's share of some pods' series to a cluster of one node, whose frames are thus its rounds.
type podScraper struct {
	*routetest.Cluster
	t *testing.T
}

// scrape returns what the request has added to the counts.
func (s podScraper) scrape(gateway *Receiver, pods, queue int, at int64) routetest.Counts {
	var points []point
	for i := range pods * seriesPerPod {
		labels := []string{"__name__", fmt.Sprint("m", i%seriesPerPod), "instance", fmt.Sprint(i / seriesPerPod), "job", "j", "queue", fmt.Sprint(queue)}
		points = append(points, point{labels, at, 1.0})
	}
	before := s.Counts()
	_, err := gateway.Write(s.t.Context(), V1, bytes.NewReader(snappy.Encode(nil, encode(V1, points...))))
	require.NoError(s.t, err)
	s.Wait()
	after := s.Counts()
	return routetest.Counts{Frames: after.Frames - before.Frames, Defines: after.Defines - before.Defines, Lookups: after.Lookups - before.Lookups}
}

func TestANewSourceTakesOneRoundAndSendsNoOtherLabels(t *testing.T) {
	const newsFrames = 1
	bubble.Test(t, func(t *testing.T) {
		s := podScraper{routetest.New(1).UseKeys(), t}
		gateway := New(s.Writer(t, route.Config{}))
		require.Equal(t, routetest.Counts{Lookups: 4, Frames: 1 + newsFrames, Defines: 50 * seriesPerPod}, s.scrape(gateway, 50, 0, 1))
		require.Equal(t, routetest.Counts{Lookups: 4, Frames: 1 + newsFrames, Defines: 50 * seriesPerPod}, s.scrape(gateway, 50, 1, 1))
		require.Equal(t, routetest.Counts{Lookups: 4, Frames: 1}, s.scrape(gateway, 50, 0, 2))
		require.Equal(t, routetest.Counts{Frames: 1}, s.scrape(gateway, 50, 1, 2))
		for queue := range 2 {
			require.Equal(t, routetest.Counts{Lookups: 1, Frames: 1 + newsFrames, Defines: seriesPerPod}, s.scrape(gateway, 51, queue, 3))
		}

		// One pod has its second scrape, and another its first.
		require.Equal(t, routetest.Counts{Lookups: 2, Frames: 1 + newsFrames, Defines: seriesPerPod}, s.scrape(gateway, 52, 0, 4))

		restarted := New(s.Writer(t, route.Config{}))
		require.Equal(t, routetest.Counts{Lookups: 4, Frames: 1}, s.scrape(restarted, 51, 0, 5))
		require.Equal(t, routetest.Counts{Frames: 1}, s.scrape(restarted, 51, 1, 5))
	})
}

// Each request meets a gateway that remembers nothing, and one of its twelve pods is new. Three pods share each look-up.
func TestAGatewayThatForgetsSendsNoMoreKnownLabelsThanNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const requests = 100
		s := podScraper{routetest.New(1).UseKeys(), t}
		first, defines := New(s.Writer(t, route.Config{})), 0
		for queue := range requests {
			s.scrape(first, 11, queue, 1)
			s.scrape(first, 11, queue, 2)
			defines += s.scrape(New(s.Writer(t, route.Config{})), 12, queue, 3).Defines
		}
		require.InEpsilon(t, (1+2.0/3)*requests*seriesPerPod, defines, 0.2)
		require.Len(t, s.Samples(), requests*(11+11+12)*seriesPerPod)
	})
}

func TestARequestWhoseLookupIsNotAnsweredGoesByKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := podScraper{routetest.New(1).UseKeys(), t}
		began := time.Now()
		s.Before = func(ctx context.Context, _ string) error {
			if time.Since(began) > 0 {
				return nil
			}
			<-ctx.Done()
			return ctx.Err()
		}
		counts := s.scrape(New(s.Writer(t, route.Config{})), 2, 0, 1)
		require.Zero(t, counts.Lookups)
		require.Len(t, s.Samples(), 2*seriesPerPod)
		require.Less(t, time.Since(began), time.Second)
	})
}
