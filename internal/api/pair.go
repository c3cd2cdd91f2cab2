package api

import (
	"net/http"
	"net/url"
	"unicode/utf8"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

const maxPairName = 256

// originOf reads the parameters of a write.
func originOf(r *http.Request) (route.Origin, error) {
	if r.URL.RawQuery == "" {
		return route.Origin{}, nil
	}
	query := r.URL.Query()
	o := route.Origin{Pair: query.Get("pair"), Replica: query.Get("replica"), KeepLabel: query.Has("replica_label"), History: isHistory(query)}
	if o.KeepLabel && query.Get("replica_label") != "keep" {
		return o, fault.Invalid("the only value of the parameter replica_label is keep")
	}
	switch notes := query.Get("notes"); {
	case notes == "" || !o.History:
	case notes == "doubts":
		o.Notes = &batch.Claim{Act: batch.Doubt, Mended: true}
	case notes == "sources":
		o.Notes = &batch.Claim{Act: batch.NoteSource}
	default:
		return o, fault.Invalid("the parameter notes is doubts or sources")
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

// isHistory reports whether a write is part of a restore or an import.
func isHistory(query url.Values) bool { return query.Get("history") == "true" }
