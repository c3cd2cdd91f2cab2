package mixed

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"
	"net/url"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/bench/check"
)

func (r route) isRemoteRead() bool { return r == remoteSamplesRoute || r == remoteChunksRoute }

// sendRemoteRead takes Expr for a metric's name. It records the body of a success in base64.
func (r Request) sendRemoteRead(ctx context.Context, g Gateway, form url.Values) Exchange {
	req := prompb.ReadRequest{Queries: []*prompb.Query{{
		StartTimestampMs: r.Start, EndTimestampMs: r.End, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: r.Expr}},
	}}}
	if r.Route == remoteChunksRoute {
		req.AcceptedResponseTypes = []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS}
	}
	body, _ := req.Marshal() // it has no failure
	header := http.Header{"Content-Encoding": {"snappy"}, "Content-Type": {"application/x-protobuf"}}
	e := g.exchange(ctx, r.Tenant, http.MethodPost, "/api/v1/read?"+form.Encode(), header, snappy.Encode(nil, body))
	if e.OK() {
		e.Body = base64.StdEncoding.EncodeToString([]byte(e.Body))
	}
	return e
}

// addRemote adds a sample of a remote read, which shows stale markers too.
func (p points) addRemote(series []prompb.Label, s promql.Sample) error {
	lset := prompb.TimeSeries{Labels: series}.ToLabels(new(labels.ScratchBuilder), nil)
	at := place{series: lset.String(), t: s.T}
	if value.IsStaleNaN(s.F) || (s.H != nil && value.IsStaleNaN(s.H.Sum)) {
		return p.addOnce(at, staleMarker)
	}
	return p.addOnce(at, check.Values(s)...)
}

func (r *Read) decodeRemoteRead() (points, error) {
	body, err := base64.StdEncoding.DecodeString(r.Body)
	if err != nil {
		return nil, err
	}
	got := points{}
	if r.Route == remoteChunksRoute {
		return got, got.addFrames(body)
	}
	return got, got.addSamples(body)
}

func (p points) addSamples(body []byte) error {
	var reply prompb.ReadResponse
	body, err := snappy.Decode(nil, body)
	if err == nil {
		err = reply.Unmarshal(body)
	}
	for _, result := range reply.Results {
		for _, s := range result.Timeseries {
			for _, x := range s.Samples {
				err = errors.Join(err, p.addRemote(s.Labels, promql.Sample{T: x.Timestamp, F: x.Value}))
			}
			for _, h := range s.Histograms {
				err = errors.Join(err, p.addRemote(s.Labels, promql.Sample{T: h.Timestamp, H: h.ToFloatHistogram()}))
			}
		}
	}
	return err
}

// addFrames reads frames that each have a length, a checksum and a message.
func (p points) addFrames(body []byte) error {
	const checksumBytes = 4
	for len(body) > 0 {
		length, n := binary.Uvarint(body)
		end := n + checksumBytes + int(min(length, uint64(len(body))))
		if n <= 0 || end > len(body) {
			return errors.New("a frame is cut short")
		}
		var frame prompb.ChunkedReadResponse
		err := frame.Unmarshal(body[n+checksumBytes : end])
		for _, s := range frame.ChunkedSeries {
			for _, chunk := range s.Chunks {
				err = errors.Join(err, p.addChunk(s.Labels, chunk))
			}
		}
		if err != nil {
			return err
		}
		body = body[end:]
	}
	return nil
}

func (p points) addChunk(series []prompb.Label, c prompb.Chunk) error {
	chunk, err := chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data)
	if err != nil {
		return err
	}
	it := chunk.Iterator(nil)
	for next := it.Next(); next != chunkenc.ValNone && err == nil; next = it.Next() {
		var s promql.Sample
		if next == chunkenc.ValFloat {
			s.T, s.F = it.At()
		} else {
			s.T, s.H = it.AtFloatHistogram(nil)
		}
		err = p.addRemote(series, s)
	}
	return errors.Join(err, it.Err())
}
