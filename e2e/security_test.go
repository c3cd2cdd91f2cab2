package e2e

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// Each of these must end before it opens a port.
func TestNothingListensOffLoopbackUnguarded(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"up", "controller", "node", "gateway"} {
		out := rig.Run(t, role, "--data", t.TempDir(), "--listen", "0.0.0.0:0")
		require.Equal(t, 2, out.Code, out.Err)
		require.Contains(t, out.Err, "--read-token")
		if role != "up" {
			out = rig.Run(t, role, "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--cluster-listen", "0.0.0.0:0")
			require.Equal(t, 2, out.Code, out.Err)
			require.Contains(t, out.Err, "secret")
		}
	}
}

// certificate writes a certificate for 127.0.0.1 and its key, and returns a client that trusts it.
func certificate(t *testing.T) (cert, key string, trusting *http.Client) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	der, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	cert, key = filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
	return cert, key, server.Client()
}

func TestTokensAndTLS(t *testing.T) {
	rig.Parallel(t)
	cert, key, trusting := certificate(t)
	c := rig.Up(t, t.TempDir(), "--shards", "16", "--tls-cert", cert, "--tls-key", key, "--secret", strings.Repeat("s", 32),
		"--read-token", "reader", "--write-token", "writer", "--admin-token", "admin")
	require.NotEqual(t, http.StatusOK, c.Get("/-/healthy").Code, "it answers plain HTTP")
	c.URL, c.HTTP = "https://"+c.Up.HTTP, trusting

	const ok, done, unknown, wrong = http.StatusOK, http.StatusNoContent, http.StatusUnauthorized, http.StatusForbidden
	for token, want := range map[string][]int{
		"": {ok, unknown, unknown, unknown, unknown, unknown}, "guess": {ok, unknown, unknown, unknown, unknown, unknown},
		"reader": {ok, ok, ok, ok, wrong, wrong}, "writer": {ok, wrong, wrong, wrong, done, wrong}, "admin": {ok, ok, ok, ok, done, ok},
	} {
		c.Token = token
		require.Equal(t, want, []int{
			c.Get("/-/ready").Code, c.Ask(rig.Query{Expr: "guarded"}).Code, c.Get("/api/v1/plan").Code, c.Get("/metrics").Code,
			c.TryWrite(tick("guarded", rig.Now(1))...).Code, c.Post("/api/v1/admin/plan/freeze", nil).Code,
		}, "the token %q", token)
	}
	c.Token = "reader"
	require.Len(t, c.Check(rig.Query{Expr: "guarded"}).Matrix, 32)
	for _, m := range c.Status().Members {
		member := c.Client
		member.URL = "https://" + m.HTTP
		require.Equal(t, ok, member.Get("/metrics").Code, "one job scrapes them all")
		member.Token = ""
		require.Equal(t, unknown, member.Get("/debug/pprof/").Code)
	}

	require.Contains(t, c.Run("query", "1").Err, "certificate")
	require.Zero(t, c.Run("query", "1", "--tls-ca", cert).Code)
	require.Equal(t, 2, c.Run("plan", "unfreeze", "--tls-ca", cert).Code)
}

func TestTokensAndTheCertificateChangeWithoutARestart(t *testing.T) {
	rig.Parallel(t)
	cert, key, trusting := certificate(t)
	tokens := filepath.Join(t.TempDir(), "tokens")
	put := func(path, text string) { require.NoError(t, os.WriteFile(path, []byte(text), 0o600)) }
	put(tokens, "write old\n")
	c := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4", "--tls-cert", cert, "--tls-key", key, "--token-file", tokens, "--read-token", "reader")
	c.URL, c.HTTP = "https://"+c.Up.HTTP, trusting
	write := func(token string) int {
		c.Token = token
		return c.TryWrite(tick("rotated", rig.Now(1))...).Code
	}
	broken := func() int {
		c.Token = "reader"
		return len(regexp.MustCompile(`(?m)^tidemark_credentials_broken.* 1$`).FindAll([]byte(c.Get("/metrics").Body), -1))
	}
	served := func() []byte {
		conn, err := tls.Dial("tcp", c.Up.HTTP, &tls.Config{InsecureSkipVerify: true})
		require.NoError(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Raw
	}
	require.Equal(t, http.StatusUnauthorized, write("new"))
	put(tokens, "# both\nwrite old\n\nwrite new")
	require.Equal(t, []int{http.StatusNoContent, http.StatusNoContent}, []int{write("new"), write("old")}, "a new token works at once")
	put(tokens, "write new\n")
	rig.Until(t, "the old token is refused", func() bool { return write("old") == http.StatusUnauthorized })

	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	renewed, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), private.Public(), private)
	require.NoError(t, err)
	first := served()
	put(tokens, "")
	put(cert, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed})))
	rig.Until(t, "both are reported", func() bool { return broken() == 2 })
	require.Equal(t, []int{http.StatusNoContent, http.StatusUnauthorized}, []int{write("new"), write("")})
	require.Equal(t, first, served(), "the key does not fit the new certificate yet")

	der, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	put(key, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})))
	put(tokens, "write new\n")
	rig.Until(t, "the new certificate is served", func() bool { return slices.Equal(renewed, served()) })
	c.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	rig.Until(t, "nothing is broken", func() bool { return broken() == 0 })

	put(tokens, "write new\nwirte hush\n")
	out := rig.Run(t, "gateway", "--data", t.TempDir(), "--token-file", tokens)
	require.Equal(t, 2, out.Code)
	require.Contains(t, out.Err, "line 2")
	require.NotContains(t, out.Err, "hush")
}

func TestStrangersCannotJoin(t *testing.T) {
	rig.Parallel(t)
	secret := []string{"TIDEMARK_SECRET=" + strings.Repeat("s", 32)}
	c, other := rig.Start(t, rig.Options{Nodes: 1, Env: secret}), rig.Start(t, rig.Options{Nodes: 1, Env: secret})

	for _, env := range [][]string{nil, {"TIDEMARK_SECRET=" + strings.Repeat("x", 32)}} {
		stranger, err := c.Add("node")
		require.NoError(t, err)
		stranger.Env = env
		require.NoError(t, stranger.Start())
		rig.Until(t, "its log says why it is not in", func() bool { return strings.Contains(stranger.Log(), "secret") })
		require.Equal(t, http.StatusServiceUnavailable, c.At(stranger.HTTP).Get("/-/ready").Code)
	}

	// It has the secret and a member's name, but another cluster's data.
	foreign := other.Nodes[0]
	foreign.Kill()
	other.Controllers[0].Kill()
	foreign.Args[slices.Index(foreign.Args, "--controllers")+1] = c.Controllers[0].Address
	require.NoError(t, foreign.Start())
	rig.Until(t, "it is turned away", foreign.Exited)
	require.NotZero(t, foreign.ExitCode())
	require.Contains(t, foreign.Log(), other.Status().Cluster)

	require.Len(t, c.Status().Members, 3)
	c.Write(tick("unharmed", rig.Now(1))...)
	c.Check(rig.Query{Expr: "unharmed"})
}

func TestACommandLineDoesNotLetAStrangerIntoUp(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4")
	shown, err := exec.Command("ps", "-ww", "-o", "args=", "-p", strconv.Itoa(c.Status().Members[1].PID)).Output()
	require.NoError(t, err)
	args := strings.Fields(string(shown))
	listen, err := rig.Ports().Next(1)
	require.NoError(t, err)
	stranger := &fleet.Process{ID: "stranger", HTTP: listen, Dir: t.TempDir(), LogPath: filepath.Join(t.TempDir(), "stranger.log")}
	stranger.Args = []string{rig.Program(), "gateway", "--supervised", "--data", stranger.Dir, "--listen", listen, "--cluster-listen", "127.0.0.1:0"}
	for _, flag := range []string{"--controllers", "--realm"} {
		stranger.Args = append(stranger.Args, flag, args[slices.Index(args, flag)+1])
	}
	require.NoError(t, stranger.Start())
	defer stranger.Kill()
	rig.Until(t, "it is in, or says why not", func() bool { return strings.Contains(stranger.Log(), "secret") || len(c.Status().Members) > 3 })
	require.Len(t, c.Status().Members, 3)
}

func TestTheFleetScriptRestartsAMemberThatHasTLSByFlags(t *testing.T) {
	rig.Parallel(t)
	cert, key, trusting := certificate(t)
	address, err := rig.Ports().Next(2)
	require.NoError(t, err)
	host, port, _ := strings.Cut(address, ":")
	dir := t.TempDir()
	script := func(verb string) {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
		defer cancel()
		cmd := exec.CommandContext(ctx, "../scripts/fleet", verb, "controller", "1", host, port, dir, "--tls-cert", cert, "--tls-key", key)
		cmd.Env = append(fleet.Environ(), "PROGRAM="+rig.Program(), "TIDEMARK_INIT_UNTIL="+time.Now().Add(time.Hour).Format(time.RFC3339))
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	t.Cleanup(func() { script("stop") })
	script("restart")
	c := rig.NewClient(t, "https://"+address)
	c.HTTP = trusting
	require.Equal(t, http.StatusOK, c.Get("/-/healthy").Code)
}
