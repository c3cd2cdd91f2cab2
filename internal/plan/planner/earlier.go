package planner

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/plan/leaf"
)

var offsetForecast = regexp.MustCompile(`(predict_linear\(_\[\w+\]) offset (-?\w+), ([^(),]+)\)`)

// asInFirstRelease returns the leaf that release 0.1.0 had in the place of l. It added the offset of a predict_linear to the horizon.
func asInFirstRelease(l *leaf.Leaf) *leaf.Leaf {
	m := offsetForecast.FindStringSubmatch(l.Series)
	if m == nil {
		return l
	}
	offset, err := model.ParseDurationAllowNegative(m[2])
	horizon, err2 := strconv.ParseFloat(m[3], 64)
	if err != nil || err2 != nil {
		return l
	}
	old := *l
	horizon += float64(time.Duration(offset).Milliseconds()) / 1000
	old.Series = strings.Replace(l.Series, m[0], m[1]+", "+strconv.FormatFloat(horizon, 'g', -1, 64)+")", 1)
	return leaf.New(old)
}
