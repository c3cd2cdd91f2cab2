package object

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
)

// s3Options are the parameters that an s3:// URL may have.
var s3Options = []string{"endpoint", "region", "profile", "use_path_style", "ssetype", "kmskeyid", "request_checksum_calculation"}

// IsURL tells the address of a store from the name of a folder.
func IsURL(text string) bool { return strings.Contains(text, "://") }

// CleanURL checks a store's URL, and returns its usual spelling. The error never repeats the URL, which may hold a secret.
func CleanURL(text string) (string, error) {
	u, err := parseURL(text)
	if err != nil {
		return "", err
	}
	return u.String(), nil
}

// SamePlace reports whether two URLs name one prefix, whatever their other options.
func SamePlace(a, b string) bool {
	place := func(text string) string {
		u, err := parseURL(text)
		if err != nil {
			return text
		}
		u.RawQuery = strings.TrimSuffix(u.Query().Get("endpoint"), "/")
		return u.String()
	}
	return place(a) == place(b)
}

var errSecretInURL = errors.New("a bucket's URL is shown to readers, so it must hold no credentials; give the nodes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")

func parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Fragment != "" || (u.Scheme != "s3" && u.Scheme != "file") {
		return nil, errors.New("a bucket's URL is s3://BUCKET/PREFIX or file:///FOLDER")
	}
	if u.User != nil {
		return nil, errSecretInURL
	}
	u.Path = strings.TrimSuffix(path.Clean("/"+u.Path), "/")
	u.RawPath = ""
	u.OmitHost = false
	if u.Scheme == "s3" {
		return u, checkS3(u)
	}
	if u.Host != "" || u.Path == "" || u.RawQuery != "" {
		return nil, errors.New("a folder's URL has an absolute path and no options, as in file:///mnt/tidemark")
	}
	return u, nil
}

func checkS3(u *url.URL) error {
	if u.Host == "" || u.Port() != "" {
		return errors.New("s3:// is followed by the bucket's name; give a server as in s3://BUCKET/PREFIX?endpoint=http://HOST:PORT")
	}
	options, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return fmt.Errorf("the options of the bucket's URL: %w", err)
	}
	for name := range options {
		if !slices.Contains(s3Options, name) {
			return fmt.Errorf("an s3:// URL has no option %q, only %s", name, strings.Join(s3Options, ", "))
		}
	}
	if !options.Has("endpoint") {
		return nil
	}
	endpoint, err := url.Parse(options.Get("endpoint"))
	if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
		return errors.New("the endpoint must begin with http:// or https://")
	}
	if endpoint.User != nil {
		return errSecretInURL
	}
	return nil
}
