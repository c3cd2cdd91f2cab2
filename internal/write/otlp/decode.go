package otlp

import (
	"context"
	"encoding/json"
	"io"

	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

var errLargeBody = fault.Limit("the body is over %d MiB: send smaller batches", MaxBodyBytes>>20)

func (r *Receiver) decode(ctx context.Context, req *route.Request, f Format, src io.Reader) (pmetricotlp.ExportRequest, error) {
	export := pmetricotlp.NewExportRequest()
	data, err := req.Receive(ctx, nil, src, MaxBodyBytes+1, 1<<20)
	if len(data) > MaxBodyBytes {
		err = errLargeBody
	}
	if err == nil && f.Encoding != "" {
		reserve := func(size int) error { return req.Reserve(min(expansion*int64(size), r.writer.MaxRequest())) }
		data, err = r.unzip.Decode(f.Encoding, nil, data, min(MaxBodyBytes, int(r.writer.MaxRequest())), reserve)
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
