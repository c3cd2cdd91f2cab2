package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/shared/page"
)

func readBack(t *testing.T, s *Server, parameters string, pairs ...string) (series []labels.Labels) {
	w := httptest.NewRecorder()
	s.ServeHTTP(w, readOf(t, parameters, prompb.ReadRequest_SAMPLES, pairs...))
	require.Equal(t, http.StatusOK, w.Code, w.Body.String())
	plain, err := snappy.Decode(nil, w.Body.Bytes())
	require.NoError(t, err)
	var reply prompb.ReadResponse
	require.NoError(t, reply.Unmarshal(plain))
	for _, ts := range reply.Results[0].Timeseries {
		series = append(series, ts.ToLabels(new(labels.ScratchBuilder), nil))
	}
	return series
}

func TestASenderReadsItsOwnSeriesByItsExternalLabels(t *testing.T) {
	s := streamingServer(
		labels.FromStrings("is", "what queries see", "prometheus", "k8s"),
		labels.FromStrings("is", "of 0", "prometheus", "k8s", batch.StreamLabel, "k8s-0"),
		labels.FromStrings("is", "of 1", "prometheus", "k8s", batch.StreamLabel, "k8s-1"),
		labels.FromStrings("is", "of shard 2", "prometheus", "k8s", batch.OperatorShardLabel, "2", batch.StreamLabel, "k8s-shard-2-1"),
		labels.FromStrings("is", "another's", "prometheus", "edge", batch.StreamLabel, "k8s-0"),
		labels.FromStrings("is", "kept 0", "prometheus", "kept", "prometheus_replica", "kept-0"),
		labels.FromStrings("is", "kept 1", "prometheus", "kept", "prometheus_replica", "kept-1"),
		labels.FromStrings("is", "of a", "prometheus", "k8s", batch.StreamLabel, "a"),
		labels.FromStrings("is", "kept b", "prometheus", "k8s", "__replica__", "b"),
	)
	read := func(parameters string, pairs ...string) string {
		return fmt.Sprint(readBack(t, s, parameters, pairs...))
	}
	require.Equal(t, `[{is="of 0", prometheus="k8s"}]`, read("", "prometheus", "k8s", "prometheus_replica", "k8s-0"))
	require.Equal(t, `[{is="of 1", prometheus="k8s"}]`, read("", "prometheus", "k8s", "prometheus_replica", "k8s-1"))
	require.Equal(t, `[]`, read("", "is", "of shard 2", "prometheus_replica", "k8s-0"))
	require.Equal(t, `[{is="of shard 2", prometheus="k8s"}]`, read("", "prometheus", "k8s", "prometheus_replica", "k8s-shard-2-1"))
	require.Equal(t, `[{is="kept 1", prometheus="kept", prometheus_replica="kept-1"}]`, read("", "prometheus", "kept", "prometheus_replica", "kept-1"))
	require.Equal(t, `[{__replica__="b", is="kept b", prometheus="k8s"}]`, read("", "__replica__", "b", "prometheus", "k8s"))
	for _, parameters := range []string{"", "dedup=false"} {
		require.Equal(t, `[{__replica__="a", is="of a", prometheus="k8s"}]`, read(parameters, "__replica__", "a", "prometheus", "k8s"))
	}
}

// readAsPrometheus stores three series for each instance, of which one's labels begin the others'. It returns what is left of them
// once a Prometheus has read them back and taken its external labels off.
func readAsPrometheus(t *testing.T, instances int, external labels.Labels) (series []labels.Labels) {
	var (
		list         []labels.Label
		names, pairs []string
		stored       []labels.Labels
	)
	external.Range(func(l labels.Label) {
		list = append(list, l)
		names = append(names, l.Name)
		pairs = append(pairs, l.Name, l.Value)
	})
	replica := batch.ExtraReplicaLabels{}.CutReplica(list)
	for i := range instances {
		for _, path := range []string{"", "/", "/cart"} {
			b := labels.NewBuilder(labels.New(list...)).Set(batch.StreamLabel, replica)
			stored = append(stored, b.Set("instance", strconv.Itoa(i)).Set("job", "api").Set("path", path).Labels())
		}
	}
	slices.SortFunc(stored, labels.Compare)
	for _, lset := range readBack(t, streamingServer(stored...), "", append([]string{"job", "api"}, pairs...)...) {
		series = append(series, labels.NewBuilder(lset).Del(names...).Labels())
	}
	require.Len(t, series, len(stored))
	require.Len(t, slices.CompactFunc(slices.Clone(series), labels.Equal), len(stored))
	return series
}

func TestWhatAReplicaReadsBackIsSortedWithoutItsExternalLabels(t *testing.T) {
	for _, external := range []labels.Labels{
		labels.FromStrings("prometheus", "k8s", "prometheus_replica", "k8s-0"),
		labels.FromStrings("prometheus_replica", "k8s-shard-1-0"),
		labels.FromStrings("__replica__", "a", "region", "eu"),
	} {
		for _, instances := range []int{2, sortedAtOnce / 100} {
			require.True(t, slices.IsSortedFunc(readAsPrometheus(t, instances, external), labels.Compare), "%d instances of %s", instances, external)
		}
	}
}

func TestASeriesThatUpsetsTheOrderBetweenTwoPassesFailsTheRead(t *testing.T) {
	series := []page.Series{{Labels: labels.FromStrings("job", "a", "region", "eu"), Data: make([]byte, sortedAtOnce)}}
	read := func(take func([]page.Series) error) error {
		err := take(series)
		series = slices.Insert(series, 0, page.Series{Labels: labels.FromStrings("job", "a", "path", "/", "region", "eu")})
		return err
	}
	require.ErrorIs(t, reordering{without: []string{"region"}}.send(read, func([]page.Series) error { return nil }), errOrderChanged)
}

// Its request is also that of a user who writes region="eu", and who needs the order with that label.
func TestKnownWhatAPrometheusWithNoReplicaLabelReadsBackIsOutOfOrder(t *testing.T) {
	var broken error
	if series := readAsPrometheus(t, 1, labels.FromStrings("region", "eu")); !slices.IsSortedFunc(series, labels.Compare) {
		broken = fmt.Errorf("it gets %v, and so merges the last with none of its own", series)
	}
	knownbug.Open(t, "read-back-is-out-of-order", broken)
}
