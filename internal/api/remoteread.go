package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/wire"
)

// This file serves Prometheus' remote read. Nodes have already encoded each series' samples or chunks as protobuf (see
// package page), so the gateway only adds labels and framing. STREAMED_XOR_CHUNKS is sent page by page. SAMPLES is one
// message, and must be held in memory until it is complete.

const remoteReadPath = "/api/v1/read"

// The numbers of the protobuf fields that wrap what nodes have encoded.
const (
	listField       = 1 // the results of a ReadResponse, and the series of a QueryResult or ChunkedReadResponse
	queryIndexField = 2 // of a ChunkedReadResponse
)

func (s *Server) remoteRead(ctx context.Context, w http.ResponseWriter, p *params) error {
	req, err := decodeReadRequest(p.body)
	if err != nil {
		return fault.Invalid("the body is no remote read request: %w", err)
	}
	send, err := negotiateRead(req.AcceptedResponseTypes)
	if err != nil {
		return err
	}
	lookups, listed, err := s.readQueries(req.Queries, p.everyReplica())
	if err != nil {
		return fault.Invalid("%w", err)
	}
	if p.err != nil {
		return p.err
	}
	return s.sendBody(ctx, w, p.r, listed, func(ctx context.Context, b *body) error {
		for _, l := range lookups {
			b.warnOf(l.Lookup)
		}
		return send(ctx, b, lookups)
	})
}

// readBody reads a body that is no form.
func readBody(r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(r.Body)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, fault.Refused("the body took too long to arrive")
	}
	if err != nil {
		return nil, fault.Invalid("error reading the body: %w", err)
	}
	return body, nil
}

func decodeReadRequest(compressed []byte) (*prompb.ReadRequest, error) {
	size, err := s2.DecodedLen(compressed)
	if err != nil {
		return nil, err
	}
	if size > maxQueryBytes {
		return nil, fault.Invalid("it is longer than %d bytes", maxQueryBytes)
	}
	plain, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	req := new(prompb.ReadRequest)
	return req, req.Unmarshal(plain)
}

func negotiateRead(accepted []prompb.ReadRequest_ResponseType) (func(context.Context, *body, []readQuery) error, error) {
	if len(accepted) == 0 {
		return sendSamples, nil
	}
	for _, t := range accepted {
		switch t {
		case prompb.ReadRequest_SAMPLES:
			return sendSamples, nil
		case prompb.ReadRequest_STREAMED_XOR_CHUNKS:
			return sendChunks, nil
		}
	}
	return nil, fault.Invalid("accept the response type SAMPLES or STREAMED_XOR_CHUNKS")
}

// readQueries gives each query's matchers the checks and limits of any other selector.
func (s *Server) readQueries(queries []*prompb.Query, everyReplica bool) (lookups []readQuery, listed running.Query, _ error) {
	if len(queries) > maxSelectors {
		return nil, listed, fault.Invalid("more than %d queries", maxSelectors)
	}
	var patterns pattern.Tally
	var texts []string
	for _, q := range queries {
		ms, err := matchersOf(q, &patterns)
		if err != nil {
			return nil, listed, err
		}
		texts = append(texts, pattern.SelectorText(ms))
		l := readQuery{Lookup: engine.Lookup{Matchers: [][]*labels.Matcher{ms}, Start: q.StartTimestampMs, End: q.EndTimestampMs}}
		if everyReplica {
			l.Matchers[0] = append(ms, batch.EveryReplica())
		} else {
			l.addSendersOwn(s.replicaLabels())
		}
		// Prometheus gives the range of its whole expression, and in the hints that of this selector.
		if h := q.Hints; h != nil && (h.StartMs != 0 || h.EndMs != 0) {
			l.Start = h.StartMs
			l.End = h.EndMs
		}
		lookups = append(lookups, l)
	}
	listed.Text = strings.Join(texts, " or ")
	return lookups, listed, nil
}

func matchersOf(q *prompb.Query, patterns *pattern.Tally) ([]*labels.Matcher, error) {
	if len(q.Matchers) == 0 {
		return nil, errors.New("a query needs at least one matcher")
	}
	kinds := map[prompb.LabelMatcher_Type]labels.MatchType{
		prompb.LabelMatcher_EQ: labels.MatchEqual, prompb.LabelMatcher_NEQ: labels.MatchNotEqual,
		prompb.LabelMatcher_RE: labels.MatchRegexp, prompb.LabelMatcher_NRE: labels.MatchNotRegexp,
	}
	ms := make([]*labels.Matcher, len(q.Matchers))
	for i, m := range q.Matchers {
		kind, known := kinds[m.Type]
		if !known {
			return nil, errors.New("invalid matcher type")
		}
		value := m.Value
		if pattern.IsRegexp(kind) {
			value = pattern.FactorExpression(value)
		}
		var err error
		if ms[i], err = patterns.NewMatcher(kind, m.Name, value); err != nil {
			return nil, err
		}
	}
	return ms, nil
}

// encodeInParts spreads a page over idle cores.
func encodeInParts(series []page.Series, encode func([]page.Series) encodedPart) []encodedPart {
	if len(series) == 0 {
		return nil
	}
	nanos := 200 + wrappedBytes(series)/len(series)/2
	return fan.Map(len(series), nanos, func(lo, hi int) encodedPart { return encode(series[lo:hi]) })
}

// wrappedBytes guesses the length of some series in a response.
func wrappedBytes(series []page.Series) (bytes int) {
	for _, s := range series {
		bytes += int(s.Bytes())
	}
	return bytes
}

// A seriesWrapper gives the Data of a series its labels. Those are the same field in a TimeSeries and in a ChunkedSeries.
type seriesWrapper struct{ labels prompb.ChunkedSeries }

// append adds the series to dst as an item of listField.
func (w *seriesWrapper) append(dst []byte, s page.Series) ([]byte, error) {
	w.labels.Labels = w.labels.Labels[:0]
	s.Labels.Range(func(l labels.Label) {
		w.labels.Labels = append(w.labels.Labels, prompb.Label{Name: l.Name, Value: l.Value})
	})
	dst = protowire.AppendTag(dst, listField, protowire.BytesType)
	dst = protowire.AppendVarint(dst, uint64(w.labels.Size()+len(s.Data)))
	dst, err := page.AppendMessage(dst, &w.labels)
	return append(dst, s.Data...), err
}

func sendChunks(ctx context.Context, b *body, lookups []readQuery) error {
	b.header.Set("Content-Type", "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse")
	for i, l := range lookups {
		err := l.stream(ctx, b, page.Chunks, func(series []page.Series) error {
			_, err := b.addAll(encodeInParts(series, func(some []page.Series) encodedPart { return encodeFrames(some, i) }))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// encodeFrames gives each series a frame: a length, a CRC-32C and a ChunkedReadResponse.
func encodeFrames(series []page.Series, queryIndex int) (part encodedPart) {
	part.data = make([]byte, 0, wrappedBytes(series))
	var wrapper seriesWrapper
	var message []byte
	for _, s := range series {
		message, part.err = wrapper.append(message[:0], s)
		if part.err != nil {
			break
		}
		message = protowire.AppendTag(message, queryIndexField, protowire.VarintType)
		message = protowire.AppendVarint(message, uint64(queryIndex))
		part.data = binary.AppendUvarint(part.data, uint64(len(message)))
		part.data = binary.BigEndian.AppendUint32(part.data, wire.Checksum(message))
		part.data = append(part.data, message...)
	}
	return part
}

// sendSamples answers with one block of snappy. The block and each result in it begin with their lengths, so nothing can
// be sent before the end. Meanwhile the pages are kept compressed.
func sendSamples(ctx context.Context, b *body, lookups []readQuery) error {
	b.header.Set("Content-Type", "application/x-protobuf")
	b.header.Set("Content-Encoding", "snappy")
	b.keepParts()
	total := 0
	for _, l := range lookups {
		firstPart, size := len(b.kept), 0
		err := l.stream(ctx, b, page.Samples, func(series []page.Series) error {
			plain, err := b.addAll(encodeInParts(series, encodeSamples))
			size += plain
			if total+size > math.MaxInt32 {
				return fault.Limit("a reply of the type SAMPLES cannot hold more than 2 GiB; accept STREAMED_XOR_CHUNKS")
			}
			if fault.KindOf(err) == fault.KindLimit {
				return fault.Limit("a reply of the type SAMPLES must fit in the gateway's memory for one query; accept STREAMED_XOR_CHUNKS")
			}
			return err
		})
		if err != nil {
			return err
		}
		start := protowire.AppendVarint(protowire.AppendTag(nil, listField, protowire.BytesType), uint64(size))
		b.insert(firstPart, snappyElements(start))
		total += len(start) + size
	}
	b.insert(0, binary.AppendUvarint(nil, uint64(total)))
	return nil
}

// insert puts a few bytes before a kept part.
func (b *body) insert(before int, part []byte) {
	b.kept = slices.Insert(b.kept, before, part)
	b.keptBytes += len(part)
}

func encodeSamples(series []page.Series) encodedPart {
	plain := make([]byte, 0, wrappedBytes(series))
	var wrapper seriesWrapper
	for _, s := range series {
		var err error
		if plain, err = wrapper.append(plain, s); err != nil {
			return encodedPart{err: err}
		}
	}
	return encodedPart{data: snappyElements(plain), plain: len(plain)}
}

// snappyElements returns a block of snappy without its length. Such elements may be concatenated.
func snappyElements(plain []byte) []byte {
	block := s2.EncodeSnappy(nil, plain)
	_, lengthBytes := binary.Uvarint(block)
	return bytes.Clone(block[lengthBytes:]) // The block has room for data that does not shrink.
}
