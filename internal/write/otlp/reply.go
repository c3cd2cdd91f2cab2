package otlp

import (
	"encoding/json"
	"strings"

	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/protobuf/encoding/protowire"
)

// Partial says what was left out of a request that was stored in part. Its zero value is a full success.
type Partial struct {
	Rejected int // data points
	Why      string
}

// Success returns the body of a response with status 200.
func (f Format) Success(p Partial) []byte {
	if p == (Partial{}) { // the library would set partial_success even so
		if f.JSON {
			return []byte("{}")
		}
		return nil
	}
	response := pmetricotlp.NewExportResponse()
	response.PartialSuccess().SetRejectedDataPoints(int64(p.Rejected))
	response.PartialSuccess().SetErrorMessage(strings.ToValidUTF8(p.Why, "?"))
	marshal := response.MarshalProto
	if f.JSON {
		marshal = response.MarshalJSON
	}
	body, _ := marshal() // a number and a string always encode
	return body
}

// Failure returns the body of any other response: a google.rpc.Status.
func (f Format) Failure(message string) []byte {
	if f.JSON {
		body, _ := json.Marshal(map[string]string{"message": message}) // strings always encode
		return body
	}
	return protowire.AppendString(protowire.AppendTag(nil, 2, protowire.BytesType), strings.ToValidUTF8(message, "?"))
}
