package world

import (
	"fmt"
	"maps"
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
	// Federated has about a third of all series behind one Prometheus. They have its job and instance, and keep their pods.
	Federated = "federated"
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

// federate puts whole namespaces behind one Prometheus, each of which brings it nearer to a third of the series.
func (w *World) federate() {
	series := map[string]int{}
	for _, svc := range w.Services {
		series[svc.Namespace] += len(svc.Sources) * len(svc.Templates)
	}
	room := w.Series / 3
	w.federated = map[string]bool{}
	for _, namespace := range slices.Sorted(maps.Keys(series)) {
		isFirst := len(w.federated) == 0
		if isFirst || series[namespace] <= 2*room {
			room -= series[namespace]
			w.federated[fmt.Sprintf("namespace=%q", namespace)] = true
		}
	}
	for _, svc := range w.Services {
		if !w.federated[fmt.Sprintf("namespace=%q", svc.Namespace)] {
			continue
		}
		w.federated[fmt.Sprintf("job=%q", svc.Name)] = true
		for _, s := range svc.Sources {
			s.shape = behindFederation
		}
	}
}

// behindFederation is the shape of those sources of a Federated fleet that are not scraped directly.
const behindFederation = "behind"

func reshape(shape string, ls labels.Labels) labels.Labels {
	switch shape {
	case Bare:
		return labels.NewBuilder(ls).Set("app", ls.Get("job")).Set("host", ls.Get("instance")).Del("job", "instance").Labels()
	case OneJob:
		return labels.NewBuilder(ls).Set("app", ls.Get("job")).Set("job", "pods").Labels()
	case behindFederation:
		b := labels.NewBuilder(ls).Set("exported_job", ls.Get("job")).Set("exported_instance", ls.Get("instance"))
		return b.Set("job", "federate").Set("instance", "prometheus:9090").Labels()
	}
	return ls
}

var jobWord, instanceWord = regexp.MustCompile(`\bjob\b`), regexp.MustCompile(`\binstance\b`)

var scopeMatcher = regexp.MustCompile(`\b(job|namespace)="[^"]*"`)

// Reword turns a query about the usual fleet into one about this.
func (w *World) Reword(text string) string {
	if w.Shape == Federated && w.federated[scopeMatcher.FindString(text)] {
		text = instanceWord.ReplaceAllString(text, "exported_instance")
		return jobWord.ReplaceAllString(text, "exported_job")
	}
	if w.Shape == Bare {
		text = instanceWord.ReplaceAllString(text, "host")
	}
	if w.Shape == Bare || w.Shape == OneJob {
		text = jobWord.ReplaceAllString(text, "app")
	}
	return text
}
