package object

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"harborline.example/tidemark/internal/pulse"
)

// Open returns the store at a URL. It makes no request. Credentials come from the usual chain of the AWS SDK.
func Open(ctx context.Context, address string) (Store, error) {
	u, err := parseURL(address)
	if err != nil {
		return nil, err
	}
	if u.Scheme == "file" {
		return openFolder(u.Path)
	}
	return openS3(ctx, u)
}

func openS3(ctx context.Context, u *url.URL) (Store, error) {
	options := u.Query()
	if options.Has("endpoint") && !options.Has("use_path_style") {
		options.Set("use_path_style", "true") // Few private servers have a host name for each bucket.
	}
	options.Set("response_checksum_validation", "when_required") // Callers check what they read.
	var opener s3blob.URLOpener
	plain, err := opener.OpenBucketURL(ctx, &url.URL{Scheme: u.Scheme, Host: u.Host, RawQuery: options.Encode()})
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	var client *s3.Client
	if !plain.As(&client) {
		return nil, errors.New("the S3 driver has no client")
	}
	client = s3.New(client.Options(), func(o *s3.Options) { o.HTTPClient = transport{o.HTTPClient} })
	b, err := s3blob.OpenBucket(ctx, client, u.Host, &opener.Options)
	if err != nil {
		return nil, err
	}
	return below(b, u.Path), nil
}

// cloud is a Store over a bucket of the Go Cloud Development Kit.
type cloud struct{ bucket *blob.Bucket }

// below returns the part of a bucket under a path, which is empty or begins with a slash.
func below(b *blob.Bucket, path string) cloud {
	if path == "" {
		return cloud{b}
	}
	return cloud{blob.PrefixedBucket(b, path[1:]+"/")}
}

func (c cloud) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	r, err := c.bucket.NewRangeReader(ctx, key, offset, length, nil)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil, fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	}
	switch statusOf(err) {
	case http.StatusRequestedRangeNotSatisfiable:
		return http.NoBody, nil
	case http.StatusForbidden, http.StatusBadRequest: // as for an object that is archived, or whose encryption key is disabled
		return nil, fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

func (c cloud) Put(ctx context.Context, key string, content io.Reader) error {
	return c.upload(ctx, key, content, false)
}

// Create repeats an upload that gets 409. S3 answers so if another request for the key was under way, and has then stored nothing.
// The next try tells whether the key exists.
func (c cloud) Create(ctx context.Context, key string, content []byte) error {
	const firstPause, lastPause = 25 * time.Millisecond, 2 * time.Second
	for pause := firstPause; ; pause *= 2 {
		err := c.upload(ctx, key, bytes.NewReader(content), true)
		if statusOf(err) != http.StatusConflict || pause > lastPause || !pulse.Sleep(ctx, pause) {
			return err
		}
	}
}

// statusOf returns the HTTP status with which a request failed, or 0.
func statusOf(err error) int {
	var reply interface{ HTTPStatusCode() int }
	if errors.As(err, &reply) {
		return reply.HTTPStatusCode()
	}
	return 0
}

// partsAtOnce bounds the memory of a large upload, each part of which is buffered.
const partsAtOnce = 2

func (c cloud) upload(ctx context.Context, key string, content io.Reader, exclusive bool) error {
	options := blob.WriterOptions{ContentType: "application/octet-stream", MaxConcurrency: partsAtOnce, IfNotExist: exclusive}
	err := c.bucket.Upload(ctx, key, content, &options)
	if gcerrors.Code(err) == gcerrors.FailedPrecondition && statusOf(err) != http.StatusConflict {
		return fmt.Errorf("%s: %w", key, fs.ErrExist)
	}
	return err
}

func (c cloud) List(ctx context.Context, folder string) (infos []Info, _ error) {
	objects := c.bucket.List(&blob.ListOptions{Prefix: folder})
	for {
		o, err := objects.Next(ctx)
		if err == io.EOF { //nolint:errorlint // A broken connection wraps io.EOF, and must not pass for the end of the list.
			slices.SortFunc(infos, func(a, b Info) int { return strings.Compare(a.Key, b.Key) }) // Not every server does.
			return infos, nil
		}
		if err != nil {
			return nil, err
		}
		infos = append(infos, Info{o.Key, o.Size, o.ModTime})
	}
}

func (c cloud) Delete(ctx context.Context, key string) error {
	err := c.bucket.Delete(ctx, key)
	if gcerrors.Code(err) == gcerrors.NotFound || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
