package otlp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

var errLargeBody = fault.Limit("the body is over %d MiB: send smaller batches", MaxBodyBytes>>20)

func decode(ctx context.Context, req *route.Request, f Format, src io.Reader) (pmetricotlp.ExportRequest, error) {
	export := pmetricotlp.NewExportRequest()
	data, err := req.Receive(ctx, nil, src, MaxBodyBytes+1, 1<<20)
	if len(data) > MaxBodyBytes {
		err = errLargeBody
	}
	if err == nil && f.Gzip {
		data, err = unzip(req, data)
	}
	if err != nil {
		return export, err
	}
	if err := admit(req, f, data); err != nil {
		return export, err
	}
	if !f.JSON || len(data) == 0 {
		err = export.UnmarshalProto(data)
	} else if err = json.Unmarshal(data, &struct{}{}); err == nil { // the library would ignore all but the first of several objects
		err = export.UnmarshalJSON(data)
	}
	if err != nil {
		return export, fault.Invalid("the body is not an OTLP metrics request: %.300q", err.Error())
	}
	return export, nil
}

func unzip(req *route.Request, data []byte) ([]byte, error) {
	unzipped, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, unzipError(err)
	}
	return io.ReadAll(&meter{src: unzipped, req: req})
}

// admit reserves the memory that decoding data will take.
func admit(req *route.Request, f Format, data []byte) error {
	var s survey
	if f.JSON {
		s.json(data)
	} else {
		s.proto(data, 1)
	}
	if err := s.err(); err != nil {
		return err
	}
	return req.Reserve(int64(expansion*len(data) + messageBytes*s.messages))
}

// meter enforces MaxBodyBytes on what is unzipped, and reserves memory for it.
type meter struct {
	src  io.Reader
	req  *route.Request
	read int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.src.Read(p)
	m.read += int64(n)
	if m.read > MaxBodyBytes {
		return 0, errLargeBody
	}
	if err := m.req.Reserve(expansion * m.read); err != nil {
		return 0, err
	}
	if err == nil || errors.Is(err, io.EOF) {
		return n, err
	}
	return n, unzipError(err)
}

func unzipError(err error) error { return fault.Invalid("reading the body: %v", err) }
