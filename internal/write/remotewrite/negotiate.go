package remotewrite

import (
	"fmt"
	"mime"
	"strings"

	"harborline.example/tidemark/internal/write/unzip"
)

// Version is a version of the protocol.
type Version int

// The versions that are understood.
const (
	V1 Version = 1
	V2 Version = 2
)

// Format is what a request's headers say of its body.
type Format struct {
	Version  Version
	Mode     Mode
	Encoding unzip.Encoding // empty for snappy
}

const (
	mediaType = "application/x-protobuf"
	messageV1 = "prometheus.WriteRequest"
	messageV2 = "io.prometheus.write.v2.Request"
	typeV1    = mediaType + ";proto=" + messageV1
	typeV2    = mediaType + ";proto=" + messageV2
)

const (
	acceptedTypes     = typeV2 + ", " + typeV2 + ";mode=stateless, " + typeV2 + ";mode=stateless-st, " + typeV1
	acceptedEncodings = "snappy, zstd, gzip"
)

// Unsupported is an error that calls for status 415. It has the value of Accept only if the request's type is a cause, and that of
// Accept-Encoding only if its encoding is, so that a sender knows which to change.
type Unsupported struct {
	Types, Encodings string
	text             string
}

func (u *Unsupported) Error() string { return u.text }

// Negotiate returns the format that a request's Content-Type and Content-Encoding select, or an *Unsupported.
// Like Prometheus, it takes missing headers to mean 1.0 and snappy.
func Negotiate(contentType, encoding string) (Format, error) {
	var refusal Unsupported
	var causes []string
	f, ok := parseContentType(contentType)
	if !ok {
		refusal.Types = acceptedTypes
		causes = append(causes, fmt.Sprintf("content type %.200q is not supported: use one of %s", contentType, acceptedTypes))
	}
	if e := unzip.Encoding(strings.ToLower(encoding)); e.IsKnown() {
		f.Encoding = e
	} else if e != "" && e != "snappy" {
		refusal.Encodings = acceptedEncodings
		causes = append(causes, fmt.Sprintf("content encoding %.200q is not supported: use one of %s", encoding, acceptedEncodings))
	}
	if causes == nil {
		return f, nil
	}
	return Format{}, &Unsupported{refusal.Types, refusal.Encodings, strings.Join(causes, "; ")}
}

// parseContentType ignores other parameters of 1.0, such as the charset that some HTTP libraries add. In 2.0 a parameter
// may change the meaning of the body, so an unknown one is refused.
func parseContentType(contentType string) (Format, bool) {
	if contentType == "" || contentType == mediaType {
		return Format{Version: V1}, true
	}
	media, params, err := mime.ParseMediaType(contentType)
	if err != nil || media != mediaType {
		return Format{}, false
	}
	message := params["proto"]
	mode, hasMode := params["mode"]
	if message == "" || message == messageV1 {
		return Format{Version: V1}, !hasMode
	}
	delete(params, "proto")
	delete(params, "mode")
	switch {
	case message != messageV2 || len(params) > 0:
		return Format{}, false
	case mode == "stateless":
		return Format{Version: V2, Mode: Stateless}, true
	case mode == "stateless-st":
		return Format{Version: V2, Mode: StatelessWithStarts}, true
	}
	return Format{Version: V2}, !hasMode || mode == "none"
}
