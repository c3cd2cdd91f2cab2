package survey

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/bench/client"
)

// export takes the raw samples of a selector out of the system.
type export struct {
	name     string
	selector string
	way      wayOut
}

func (e export) String() string { return e.name }

type wayOut interface {
	fetch(ctx context.Context, c *client.Client, selector string, d *data) ([]byte, error)
	decode(body []byte, into samples) error
}

func exports() []export {
	const oneHost = `{__name__=~"node_memory_.*",node="$node"}`
	return []export{
		{"federation of a metric", buckets, federation{}},
		{"federation, regex on names, one host", oneHost, federation{}},
		{"remote read of a metric", grpc, remoteRead{chunks: true}},
		{"remote read of a metric, as samples", grpc, remoteRead{}},
		{"remote read, one pod", requests + `{pod="$pod"}`, remoteRead{chunks: true}},
		{"remote read, regex on names, one host", oneHost, remoteRead{chunks: true}},
	}
}

func (s *scene) exportAll(ctx context.Context, d *data) {
	for _, e := range exports() {
		if s.wants(e.name) {
			s.export(ctx, d, e)
		}
	}
}

func (s *scene) export(ctx context.Context, d *data, e export) {
	e.selector = d.fill(e.selector)
	var body []byte
	r, err := median(func() (err error) {
		body, err = e.way.fetch(ctx, s.client, e.selector, d)
		return err
	})
	if err == nil {
		err = s.checkExport(ctx, d, e, body)
	}
	s.record(e.name, r, err)
}

func (s *scene) checkExport(ctx context.Context, d *data, e export, body []byte) error {
	got := samples{}
	if err := e.way.decode(body, got); err != nil {
		return err
	}
	if s.Lenient {
		if len(got) == 0 {
			return errors.New("no series in the answer")
		}
		return nil
	}
	_, onlyNewest := e.way.(federation)
	from := d.origin
	if onlyNewest {
		from = d.end - lookback.Milliseconds()
	}
	want, err := d.samplesOf(ctx, e.selector, from)
	if err != nil {
		return err
	}
	if onlyNewest {
		want.keepNewest()
		dropExpired(want, got)
	}
	return got.compare(want)
}

// lookback is for how long federation gives a series after its last sample, by the system's clock.
const lookback = 5 * time.Minute

// dropExpired excuses the series that an answer lacks, if they may have been too old.
func dropExpired(want, got samples) {
	for series, newest := range want {
		if got[series] == nil && time.Since(newest[0].Timestamp.Time()) >= lookback {
			delete(want, series)
		}
	}
}

// federation is /federate, as text.
type federation struct{}

func (federation) fetch(ctx context.Context, c *client.Client, selector string, d *data) ([]byte, error) {
	if time.Since(time.UnixMilli(d.end)) > lookback-30*time.Second {
		return nil, errors.New("the history took so long to load that its end is too old for federation")
	}
	return c.Get(ctx, "/federate?"+url.Values{"match[]": {selector}}.Encode())
}

func (federation) decode(body []byte, into samples) error {
	text := textparse.NewPromParser(body, labels.NewSymbolTable(), false)
	for {
		entry, err := text.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if entry != textparse.EntrySeries {
			continue
		}
		_, t, v := text.Series()
		if t == nil {
			return errors.New("a federated sample has no timestamp")
		}
		var lset labels.Labels
		text.Labels(&lset)
		into.add(lset.WithoutEmpty().String(), *t, v)
	}
}

// remoteRead asks for the whole history.
type remoteRead struct{ chunks bool }

func (r remoteRead) fetch(ctx context.Context, c *client.Client, selector string, d *data) ([]byte, error) {
	matchers, err := parseSelector(selector)
	if err != nil {
		return nil, err
	}
	query := &prompb.Query{StartTimestampMs: d.origin, EndTimestampMs: d.end}
	for _, m := range matchers { // The two packages number the types alike.
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: prompb.LabelMatcher_Type(m.Type), Name: m.Name, Value: m.Value})
	}
	request := prompb.ReadRequest{Queries: []*prompb.Query{query}}
	if r.chunks {
		request.AcceptedResponseTypes = []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS}
	}
	plain, err := request.Marshal()
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Encoding": {"snappy"}, "Content-Type": {"application/x-protobuf"}}
	_, body, err := c.Send(ctx, http.MethodPost, "/api/v1/read", header, snappy.Encode(nil, plain))
	return body, err
}

func (r remoteRead) decode(body []byte, into samples) error {
	if r.chunks {
		return decodeFrames(bytes.NewBuffer(body), into)
	}
	plain, err := snappy.Decode(nil, body)
	if err != nil {
		return err
	}
	var response prompb.ReadResponse
	if err := response.Unmarshal(plain); err != nil {
		return err
	}
	for _, result := range response.Results {
		for _, series := range result.Timeseries {
			key := series.ToLabels(new(labels.ScratchBuilder), nil).String()
			for _, p := range series.Samples {
				into.add(key, p.Timestamp, p.Value)
			}
		}
	}
	return nil
}

// decodeFrames reads a streamed answer. A frame is a length, a checksum and a message.
func decodeFrames(body *bytes.Buffer, into samples) error {
	const checksumBytes = 4
	for body.Len() > 0 {
		length, err := binary.ReadUvarint(body)
		if err != nil {
			return err
		}
		body.Next(checksumBytes)
		if length > uint64(body.Len()) {
			return io.ErrUnexpectedEOF
		}
		var frame prompb.ChunkedReadResponse
		if err := frame.Unmarshal(body.Next(int(length))); err != nil {
			return err
		}
		for _, series := range frame.ChunkedSeries {
			key := prompb.TimeSeries{Labels: series.Labels}.ToLabels(new(labels.ScratchBuilder), nil).String()
			for _, sent := range series.Chunks {
				chunk, err := chunkenc.FromData(chunkenc.Encoding(sent.Type), sent.Data)
				if err != nil {
					return err
				}
				into.addFloats(key, chunk.Iterator(nil))
			}
		}
	}
	return nil
}
