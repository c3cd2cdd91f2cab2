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

func decode(ctx context.Context, req *route.Request, f Format, src io.Reader) (pmetricotlp.ExportRequest, error) {
	export := pmetricotlp.NewExportRequest()
	var data []byte
	err := req.Receive(ctx, src, 1<<20, func(src io.Reader) (err error) {
		data, err = io.ReadAll(&meter{src: src, wrap: fault.Refused}) // Only the network's errors are worth a retry.
		return err
	})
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
		return nil, classify(err, fault.Invalid)
	}
	return io.ReadAll(&meter{src: unzipped, wrap: fault.Invalid, req: req})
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

// meter enforces MaxBodyBytes and, if it has a request, reserves memory for what
// passes through it.
type meter struct {
	src  io.Reader
	wrap func(format string, args ...any) error
	req  *route.Request
	read int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.src.Read(p)
	if m.read += int64(n); m.read > MaxBodyBytes {
		return 0, fault.Limit("the body is over %d MiB: send smaller batches", MaxBodyBytes>>20)
	}
	if m.req != nil {
		if err := m.req.Reserve(expansion * m.read); err != nil {
			return 0, err
		}
	}
	if err == nil || errors.Is(err, io.EOF) {
		return n, err
	}
	return n, classify(err, m.wrap)
}

func classify(err error, wrap func(format string, args ...any) error) error {
	if fault.KindOf(err) != fault.KindOther {
		return err
	}
	return wrap("reading the body: %v", err)
}
