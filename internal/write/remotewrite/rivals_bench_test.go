package remotewrite

import (
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/keys"
	"harborline.example/tidemark/internal/write/remotewrite/snap"
)

// BenchmarkRivals times, on the estate's requests, the work that each way to name a series adds to a gateway's.
func BenchmarkRivals(b *testing.B) {
	e := must(estate.New(estate.Config{Seed: 11, Scale: 1}))
	var messages [][]byte
	samples := 0
	for i := 0; i < e.Queues(); i += 9 {
		after, _ := e.Queue(i).Next(time.Now().UnixMilli() + int64(i)*997%60_000)
		through, _ := e.Queue(i).Next(after)
		body, n := e.Queue(i).Request(after, through)
		messages, samples = append(messages, must(snappy.Decode(nil, body))), samples+n
	}
	run := func(name string, each func(message []byte) (sent int)) {
		b.Run(name, func(b *testing.B) {
			sent := 0
			for b.Loop() {
				for _, message := range messages {
					sent += each(message)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
			b.ReportMetric(float64(sent)/float64(b.N*samples), "forwarded-B/sample")
		})
	}
	hasher := keys.NewHasher("secret")
	run("a table on each gateway", func(message []byte) int {
		for f := (fields{data: message}); f.next(); {
			hasher.Sum(f.bytes()[:skipShortLabels(f.bytes())])
		}
		return 0
	})

	// Each source has one gateway, which has its table. The others pass its series on.
	var shares [4][]byte
	var packed, opened []byte
	run("routing each source", func(message []byte) (sent int) {
		for f := (fields{data: message}); f.next(); {
			owner := xxhash.Sum64(instanceOf(f.bytes())) % uint64(len(shares))
			shares[owner] = append(shares[owner], message[f.start:f.at]...)
		}
		for i, share := range shares {
			if i > 0 {
				packed = s2.EncodeSnappy(packed[:cap(packed)], share)
				opened = append(opened[:0], make([]byte, len(share))...)
				_ = snap.Decode(opened, packed)
				sent, share = sent+len(packed), opened
			}
			for f := (fields{data: share}); f.next(); {
				hasher.Sum(f.bytes()[:skipShortLabels(f.bytes())])
			}
			shares[i] = shares[i][:0]
		}
		return sent
	})

	// Nodes already index their series by this key, and so would need no table.
	var list []labels.Label
	var builder labels.ScratchBuilder
	var lset labels.Labels
	run("the store's SHA-256 key", func(message []byte) int {
		for f := (fields{data: message}); f.next(); {
			list, _ = labelsV1(list[:0], f.bytes())
			builder.Reset()
			for _, l := range list {
				builder.Add(l.Name, l.Value)
			}
			builder.Overwrite(&lset)
			wire.SeriesKey(lset)
		}
		return 0
	})

	w := newRig(b).writer
	run("keys", func(data []byte) int {
		req := must(w.Begin(b.Context(), 4<<20))
		defer req.Release()
		m := message{keyer: req.Keyer(), data: data}
		_ = m.decodeV1(req) // which reads the samples too
		return 0
	})
}

func instanceOf(series []byte) []byte {
	for label, rest, ok := cutField(series, v1Label); ok; label, rest, ok = cutField(rest, v1Label) {
		if name, value, _ := cutField(label, v1Name); string(name) == "instance" {
			return value
		}
	}
	return nil
}
