//go:build !amd64

package promjson

import "github.com/prometheus/prometheus/promql"

func (*Encoder) appendUsual(b []byte, _ []promql.FPoint) (_ []byte, taken int) { return b, 0 }
