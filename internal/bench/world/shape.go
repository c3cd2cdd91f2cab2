package world

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

// Shapes of a fleet that are hard for placement by source.
const (
	// Huge has one source with a twelfth of all series, in 40 metrics. It gets the most dashboards.
	Huge = "huge"
	// Bare calls job and instance app and host.
	Bare = "bare"
	// OneJob calls job app, and gives all series one job.
	OneJob = "onejob"
)

func (w *World) addHugeSource(rng *rand.Rand) {
	svc := &Service{Name: "cluster-state", Namespace: "system"}
	w.Services = slices.Insert(w.Services, 0, svc)
	w.addSource(rng, svc, 0).life = podLife
	for rank := 1; rank <= 40; rank++ {
		objects := make([]string, 1+int(234_000*w.Scale)/rank)
		for i := range objects {
			objects[i] = strconv.Itoa(i)
		}
		f := &Family{Name: fmt.Sprint("kube_state_", rank), Kind: Level, Size: 10, Dimensions: []Dimension{{"object", objects}}}
		w.Families = append(w.Families, f)
		w.export(rng, svc, f)
	}
}

func reshape(shape string, ls labels.Labels) labels.Labels {
	switch shape {
	case Bare:
		return labels.NewBuilder(ls).Set("app", ls.Get("job")).Set("host", ls.Get("instance")).Del("job", "instance").Labels()
	case OneJob:
		return labels.NewBuilder(ls).Set("app", ls.Get("job")).Set("job", "pods").Labels()
	}
	return ls
}

var jobWord, instanceWord = regexp.MustCompile(`\bjob\b`), regexp.MustCompile(`\binstance\b`)

// Reword turns a query about the usual fleet into one about this.
func (w *World) Reword(text string) string {
	if w.Shape == Bare {
		text = instanceWord.ReplaceAllString(text, "host")
	}
	if w.Shape == Bare || w.Shape == OneJob {
		text = jobWord.ReplaceAllString(text, "app")
	}
	return text
}
