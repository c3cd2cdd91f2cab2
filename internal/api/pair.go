package api

import (
	"cmp"
	"net/http"
	"strconv"
	"unicode/utf8"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/batch"
	"harborline.example/tidemark/internal/write/route"
)

const maxPairName = 256

// originOf reads the parameters of a write.
func originOf(r *http.Request) (route.Origin, error) {
	if r.URL.RawQuery == "" {
		return route.Origin{}, nil
	}
	query := r.URL.Query()
	o := route.Origin{Pair: query.Get("pair"), Replica: query.Get("replica"), KeepLabel: query.Has("replica_label"), History: query.Get("history") == "true"}
	if o.KeepLabel && query.Get("replica_label") != "keep" {
		return o, fault.Invalid("the only value of the parameter replica_label is keep")
	}
	if o.History {
		seconds, err := strconv.ParseUint(cmp.Or(query.Get("interval"), "0"), 10, 16)
		source, known := map[string]uint32{"": 0, "late": batch.LateSource, "own": batch.OwnBackup, "records": batch.Records}[query.Get("source")]
		o.Source = source
		o.Interval = uint16(seconds)
		if err != nil || !known {
			return o, fault.Invalid("a history's interval is a whole number of seconds below 65,536, and its source is late, own or records")
		}
	}
	if !query.Has("pair") && !query.Has("replica") {
		return o, nil
	}
	for _, name := range []string{o.Pair, o.Replica} {
		if name == "" || len(name) > maxPairName || !utf8.ValidString(name) {
			return o, fault.Invalid("the parameters pair and replica go together, and each is 1 to %d bytes of UTF-8", maxPairName)
		}
	}
	return o, nil
}
