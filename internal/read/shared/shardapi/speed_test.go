package shardapi

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/sched"
)

// refresh returns what a panel's refresh exchanges with one node: four new steps of a summary, from two shards.
func refresh() (*Request, *Response) {
	const now, hour, step = 1_800_000_000_000, 3_600_000, 15_000
	matchers := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total"),
		labels.MustNewMatcher(labels.MatchEqual, "job", "checkout"),
	}
	read := Read{
		Leaf:    leaf.New(leaf.Leaf{Matchers: matchers, Series: "rate(_[1m])", Reach: 60_000, Op: leaf.Sum, Grouping: []string{"code"}}),
		Grid:    leaf.Grid{Start: now - 3*step, Step: step, N: 4},
		Cover:   leaf.Grid{Start: now - hour, Step: step, N: 241},
		Summary: 5000,
		Age:     30 * time.Second,
	}
	answer := Answer{Table: make([]byte, 300), Series: 2, Samples: 30}
	for _, id := range []cluster.ShardID{300, 301} {
		at := cluster.Position{Epoch: 3, Index: 1_000_000}
		read.Shards = append(read.Shards, Ask{ID: id, Since: at})
		answer.Shards = append(answer.Shards, Attest{ID: id, Status: OK, Position: at, Oldest: now - step, Floor: now - 360*hour, From: now - hour, To: math.MaxInt64})
	}
	return &Request{Class: sched.Rule, Reads: []Read{read}},
		&Response{PlanVersion: 900, Answers: []Answer{answer}, Took: 200 * time.Microsecond, Worked: 150 * time.Microsecond, CPU: 90_000}
}

func BenchmarkReadRequest(b *testing.B) {
	req, _ := refresh()
	known := func([]byte) (*leaf.Leaf, error) { return req.Reads[0].Leaf, nil }
	var buf []byte
	for b.Loop() {
		buf = req.Append(buf[:0])
		if err := new(Request).DecodeWith(buf, known); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(buf)), "bytes")
}

func BenchmarkReadResponse(b *testing.B) {
	_, resp := refresh()
	var buf []byte
	for b.Loop() {
		buf = resp.Append(buf[:0])
		LoadIn(buf)
		if err := new(Response).Decode(buf); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(buf)), "bytes")
}
