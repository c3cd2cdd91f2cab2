package helm

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

const (
	firstGateway  = "tidemark-gateway-0"
	secondGateway = "tidemark-gateway-1"
	readToken     = "TIDEMARK_READ_TOKEN"
	writeToken    = "TIDEMARK_WRITE_TOKEN"
)

func TestAReleaseKeepsItsSamplesThroughACrashAndAnUpgrade(t *testing.T) {
	flags := []string{"--set=controller.env.TIDEMARK_SHARDS=16,tls.secret=certificate,tokens.secret=teams,retention=30d"}
	installed := render(t, chart, flags...)
	upgraded := render(t, chartThatFinds(t, installed.secret), append(flags, "--is-upgrade", "--set=retention=45d")...)
	rig.Parallel(t)
	k := newKubelet(t)
	k.addCertificate("certificate")
	k.secrets["teams"] = map[string][]byte{"tokens": []byte("read of-a-team\n")}

	k.startAll(installed)
	k.awaitAskingForInit()
	k.execUntilItPasses("init")
	k.awaitWhole()
	k.checkZones()
	require.Contains(t, k.execUntilItPasses("retention"), "30 days")
	require.Equal(t, http.StatusUnauthorized, k.at(firstGateway, "").Get("/metrics").Code)
	team := k.at(firstGateway, "")
	team.Token = "of-a-team"
	require.Equal(t, http.StatusOK, team.Get("/metrics").Code)

	finish := k.keepWriting()
	k.killAll()
	k.startAll(installed)
	k.awaitWhole()
	k.roll(upgraded)
	k.awaitWhole()
	written := finish()
	require.Len(t, k.at(firstGateway, readToken).Check(written).Matrix, seriesCount)
	rig.Until(t, "the retention is raised", func() bool { return strings.Contains(k.execUntilItPasses("retention"), "45 days") })

	// Pods whose volumes are missing must not found a second cluster.
	k.killAll()
	require.NoError(t, os.RemoveAll(filepath.Join(k.dir, "claims")))
	k.startAll(upgraded)
	k.awaitAskingForInit()
	require.Equal(t, http.StatusServiceUnavailable, k.at(firstGateway, readToken).Ask(written).Code)
}

func TestTheChartTakesOverTheVolumesOfTheBareManifests(t *testing.T) {
	installed := render(t, chart, "--set=existingSecret=tidemark")
	require.Nil(t, installed.secret)
	rig.Parallel(t)
	k := newKubelet(t)
	k.secrets["tidemark"] = map[string][]byte{
		"TIDEMARK_SECRET": []byte(strings.Repeat("s", 48)), "TIDEMARK_ADMIN_TOKEN": []byte("admin"),
		readToken: []byte("reader"), writeToken: []byte("writer"), "TIDEMARK_SHARDS": []byte("16"),
	}
	k.startAll(decode(t, read(t, "testdata/manifests-0.5.0.yaml")))
	k.execUntilItPasses("init")
	k.awaitWhole()

	finish := k.keepWriting()
	k.killAll()
	k.startAll(installed)
	k.awaitWhole()
	require.Len(t, k.at(firstGateway, readToken).Check(finish()).Matrix, seriesCount)
	k.checkZones()
}

// The first controller runs on, and is not ready without a second. An ordered StatefulSet would wait for it for ever.
func TestTwoControllersThatAreLostTogetherAreCreatedAgain(t *testing.T) {
	installed := render(t, chart)
	rig.Parallel(t)
	k := newKubelet(t)
	k.startAll(installed)
	k.execUntilItPasses("init")
	k.awaitWhole()

	k.pods["tidemark-controller-1"].Kill()
	k.pods["tidemark-controller-2"].Kill()
	rig.Until(t, "no controller leads", func() bool { return k.at(firstGateway, readToken).Status().Leader == "" })
	for ordinal := 1; ordinal <= 2; ordinal++ {
		if installed.sets["controller"].Spec.PodManagementPolicy != "Parallel" {
			k.awaitReady(k.pods[fmt.Sprint("tidemark-controller-", ordinal-1)])
		}
		k.start(installed, "controller", ordinal)
	}
	k.awaitWhole()
}

const seriesCount = 64

// keepWriting sends a sample of each series after another, and retries at the other gateway, as behind the Service.
// It returns after the first write. finish waits for the last, and returns a query for every sample.
func (k *kubelet) keepWriting() (finish func() rig.Query) {
	gateways := []rig.Client{k.at(firstGateway, writeToken), k.at(secondGateway, writeToken)}
	first := rig.Now(rig.Second) - rig.Minute
	scrape := func(at int64) (all []promql.Series) {
		for i := range seriesCount {
			all = append(all, rig.Series(fmt.Sprintf(`kept{pod="%d"}`, i), at, at, 1, func(int) float64 { return float64(at - first) }))
		}
		return all
	}
	gateways[0].Write(scrape(first)...)

	next := first + 1
	ctx, cancel := context.WithCancel(k.t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		pace := time.NewTicker(50 * time.Millisecond)
		defer pace.Stop()
		for turn := 0; ctx.Err() == nil; turn++ {
			if gateways[turn%2].TryWrite(scrape(next)...).Code == http.StatusNoContent {
				next++
			}
			<-pace.C
		}
	})
	return func() rig.Query {
		cancel()
		sender.Wait()
		gateways[0].Write(scrape(next)...) // It may have been stored with no answer.
		return rig.Query{Expr: "kept", Start: first, End: next, Step: 1}
	}
}

func (k *kubelet) awaitAskingForInit() {
	rig.Until(k.t, "every member waits for init", func() bool {
		out, _ := k.exec("status") // It fails until the cluster is founded.
		for name := range k.pods {
			if !strings.Contains(out, name) {
				return false
			}
		}
		return strings.Contains(out, "tidemark init")
	})
}

func (k *kubelet) checkZones() {
	rig.Until(k.t, "the nodes have their machines' zones", func() bool {
		targets := k.at(firstGateway, readToken).Get("/api/v1/discovery").Body
		return strings.Contains(targets, zoneOf(0)) && strings.Contains(targets, zoneOf(1)) && strings.Contains(targets, zoneOf(2))
	})
}

// addCertificate stores a Secret with a certificate for 127.0.0.1, and trusts it.
func (k *kubelet) addCertificate(name string) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(k.t, err)
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	k.secrets[name] = map[string][]byte{"tls.crt": cert, "ca.crt": cert, "tls.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})}
	k.client.HTTP.Transport = server.Client().Transport
}
