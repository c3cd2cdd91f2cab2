package remotewrite

import (
	"context"
	"fmt"
	"io"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// readZipped reads the rest of a body of gzip or zstd, and opens it.
func (b *body) readZipped(ctx context.Context, req *route.Request, src io.Reader) (err error) {
	most := b.receiver.writer.MaxRequest()
	b.compressed, err = req.Receive(ctx, b.compressed, src, MaxBodyBytes+1, 0)
	if err != nil {
		return err
	}
	if len(b.compressed) > MaxBodyBytes {
		return errLargeBody
	}
	return b.openWith(func(size int) error { return req.Reserve(min(expansion*int64(size)+int64(len(b.compressed)), most)) })
}

// needsSnappy is the error of a body of gzip or zstd that is over a limit. Only snappy can be stored in pieces, and after a 415
// vmagent sends the same samples again in that.
func needsSnappy(f Format, tooLarge error) error {
	if fault.KindOf(tooLarge) != fault.KindLimit {
		return tooLarge
	}
	return &Unsupported{Encodings: "snappy", text: fmt.Sprintf("%v, or use snappy in place of %s", tooLarge, f.Encoding)}
}
