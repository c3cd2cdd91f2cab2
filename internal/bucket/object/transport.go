package object

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// transport wraps the HTTP client of the S3 SDK. It reports the bytes that reach the network, since the SDK reads megabytes of an
// upload into memory before it sends any. It also refuses the answer of another page, such as a login form, to which a request
// was redirected. The SDK would take that for an object, or for an empty listing.
type transport struct{ client s3.HTTPClient }

type progressKey struct{}

// withProgress returns a context whose requests call moved whenever they have sent some bytes, or got a reply.
func withProgress(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, progressKey{}, moved)
}

func (t transport) Do(req *http.Request) (*http.Response, error) {
	moved, isWatched := req.Context().Value(progressKey{}).(func())
	if !isWatched {
		moved = func() {}
	}
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = sentBody{req.Body, moved}
	}
	reply, err := t.client.Do(req)
	if err != nil {
		return reply, err
	}
	moved()
	if last := reply.Request.URL; path.Base(last.Path) != path.Base(req.URL.Path) {
		_ = reply.Body.Close()
		return nil, fmt.Errorf("it was redirected to another page, %s%s", last.Host, last.Path)
	}
	return reply, nil
}

type sentBody struct {
	io.ReadCloser
	moved func()
}

func (b sentBody) Read(p []byte) (int, error) {
	b.moved()
	return b.ReadCloser.Read(p)
}
