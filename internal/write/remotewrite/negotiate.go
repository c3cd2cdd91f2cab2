package remotewrite

import (
	"fmt"
	"mime"
	"strings"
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
	Version Version
	Mode    Mode
}

const (
	mediaType = "application/x-protobuf"
	messageV1 = "prometheus.WriteRequest"
	messageV2 = "io.prometheus.write.v2.Request"
	typeV1    = mediaType + ";proto=" + messageV1
	typeV2    = mediaType + ";proto=" + messageV2
)

// The values of the headers Accept and Accept-Encoding, for a reply with status 415.
const (
	AcceptedTypes    = typeV2 + ", " + typeV2 + ";mode=stateless, " + typeV2 + ";mode=stateless-st, " + typeV1
	AcceptedEncoding = "snappy"
)

// Negotiate returns the format that a request's Content-Type and Content-Encoding select. An error calls for status 415.
// Like Prometheus, it takes missing headers to mean 1.0 and snappy.
func Negotiate(contentType, encoding string) (Format, error) {
	if encoding != "" && !strings.EqualFold(encoding, AcceptedEncoding) {
		return Format{}, fmt.Errorf("content encoding %q is not supported: use snappy", encoding)
	}
	if contentType == "" || contentType == mediaType {
		return Format{Version: V1}, nil
	}
	if f, ok := parseContentType(contentType); ok {
		return f, nil
	}
	return Format{}, fmt.Errorf("content type %q is not supported: use one of %s", contentType, AcceptedTypes)
}

// parseContentType ignores other parameters of 1.0, such as the charset that some HTTP libraries add. In 2.0 a parameter
// may change the meaning of the body, so an unknown one is refused.
func parseContentType(contentType string) (Format, bool) {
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
		return Format{V2, Stateless}, true
	case mode == "stateless-st":
		return Format{V2, StatelessWithStarts}, true
	}
	return Format{Version: V2}, !hasMode || mode == "none"
}
