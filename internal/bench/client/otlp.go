package client

import (
	"context"
	"io"
	"net/http"
)

// Export sends one gzipped OTLP request, in protobuf, to a complete URL.
func (c *Client) Export(ctx context.Context, url string, body []byte) error {
	header := http.Header{"Content-Encoding": {"gzip"}, "Content-Type": {"application/x-protobuf"}}
	_, err := c.exchange(ctx, http.MethodPost, url, header, body, io.Discard)
	return err
}
