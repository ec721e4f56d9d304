//go:build interop

package interop

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func status(t *testing.T, client *http.Client, url, password string) (int, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.SetBasicAuth("admin", password)
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func awaitStatus(t *testing.T, client *http.Client, url string, want int) {
	t.Helper()
	harness.Await(t, func() error {
		got, err := status(t, client, url, "")
		if err == nil && got != want {
			err = fmt.Errorf("%s gives %d", url, got)
		}
		return err
	})
}

// startNginx runs the shipped file with a line for each edge. Its log is in dir.
func startNginx(t *testing.T, edges ...string) (client *http.Client, listen, dir string) {
	dir, listen = t.TempDir(), harness.FreeAddress(t)
	issuer := httptest.NewTLSServer(nil) // for its certificate, which its client trusts
	issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	writeFile(t, filepath.Join(dir, "fullchain.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw})))
	writeFile(t, filepath.Join(dir, "privkey.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	edge := regexp.MustCompile(`(?m)^ *server 127.0.0.1:2470.*\n`).FindString(deployed(t, "nginx.conf"))
	lines := wire.List(edges, func(addr string) string { return strings.Replace(edge, "127.0.0.1:2470", addr, 1) })
	site := strings.NewReplacer(edge, strings.Join(lines, ""), "listen 443", "listen "+listen, "/etc/ssl/relay", dir, "/var/log/nginx", dir).Replace(deployed(t, "nginx.conf"))
	config := writeFile(t, filepath.Join(dir, "nginx.conf"), "daemon off; master_process off; pid pid; events {} http { access_log off;\n"+site+"}")
	harness.StartProcess(t, "nginx", exec.Command("nginx", "-p", dir, "-c", config, "-e", "stderr"))
	return issuer.Client(), listen, dir
}

func TestNoRequestTakesAnEdgeOutOfNginx(t *testing.T) {
	nodes := harness.StartRelay(t, harness.NewDirectory(t).URL, 3)
	client, listen, _ := startNginx(t, nodes[0].Listen, nodes[1].Listen, nodes[2].Listen)
	awaitStatus(t, client, "https://"+listen+"/xrpc/_health", http.StatusOK)
	nodes[0].Do(t, "hosts", "add", "localhost:"+strings.Split(harness.FreeAddress(t), ":")[1])
	awaitStatus(t, client, nodes[0].URL+"/readyz", http.StatusServiceUnavailable) // on every edge, since no host is connected
	nodes[2].Kill()
	for range 20 {
		for path, want := range map[string]int{"/readyz": http.StatusServiceUnavailable, "/livez": http.StatusOK} {
			got, err := status(t, client, "https://"+listen+path, "")
			require.NoError(t, err)
			require.True(t, got == want || want != http.StatusOK && got == http.StatusBadGateway, "%s gives %d", path, got) // if the dead edge was tried last
		}
	}
}

func TestNginxPublishesTheFeedAndNothingOfTheAdmins(t *testing.T) {
	r := startSmallRelay(t)
	client, listen, dir := startNginx(t, r.Listen)
	awaitStatus(t, client, "https://"+listen+"/xrpc/_health", http.StatusOK)
	conn, _, _, err := ws.Dialer{TLSConfig: client.Transport.(*http.Transport).TLSClientConfig}.Dial(t.Context(), "wss://"+listen+"/xrpc/com.atproto.sync.subscribeRepos?key=secret")
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	harness.Await(t, func() error {
		logged, _ := os.ReadFile(filepath.Join(dir, "access.log")) // it may not be there yet
		if require.NotContains(t, string(logged), "secret"); !strings.Contains(string(logged), "subscribeRepos") {
			return fmt.Errorf("the log has only %q", logged)
		}
		return nil
	})
	direct, err := status(t, client, r.URL+"/admin/metrics", r.Password)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, direct)
	for _, path := range []string{"/admin", "/admin/", "/admin/metrics", "//admin/metrics", "/xrpc/../admin/metrics", "/%61dmin/metrics", "/admin/assets/..%2f..%2fx", "/admin/debug/pprof/../../../x"} {
		got, err := status(t, client, "https://"+listen+path, r.Password)
		require.NoError(t, err)
		require.Equal(t, http.StatusNotFound, got, path)
	}
}

type container struct {
	Args []string
	Env  []struct{ Name, Value string }
	// Each probe is on the metrics port.
	Startup   probe `yaml:"startupProbe"`
	Liveness  probe `yaml:"livenessProbe"`
	Readiness probe `yaml:"readinessProbe"`
}

type probe struct {
	Get struct{ Path, Port string } `yaml:"httpGet"`
}

func containers(t *testing.T) map[string]container {
	byKind := map[string]container{}
	for documents := yaml.NewDecoder(strings.NewReader(deployed(t, "kubernetes.yaml"))); ; {
		var object struct {
			Kind string
			Spec struct {
				Template struct {
					Spec struct{ Containers []container }
				}
			}
		}
		err := documents.Decode(&object)
		if errors.Is(err, io.EOF) {
			return byKind
		}
		require.NoError(t, err)
		for _, c := range object.Spec.Template.Spec.Containers {
			byKind[object.Kind] = c
		}
	}
}

// The pods are processes here, whose names and ports are addresses on loopback.
func TestTheManifestsPodsFormACluster(t *testing.T) {
	t.Parallel()
	directory, specs := harness.NewDirectory(t), containers(t)
	pod, job := specs["StatefulSet"], specs["Job"]
	var nodes []*harness.Node
	var names, metrics []string
	for i := range 3 {
		n := harness.NewNode(t, directory.URL)
		nodes, metrics = append(nodes, n), append(metrics, harness.FreeAddress(t))
		names = append(names, fmt.Sprintf("driftwood-%d.driftwood-peers:2470", i), n.Listen, fmt.Sprintf("driftwood-%d.driftwood-peers:2471", i), n.ClusterAddr)
	}
	resolve := strings.NewReplacer(names...)
	awaitProbe := func(i int, p probe, want int) {
		require.Equal(t, "metrics", p.Get.Port)
		awaitStatus(t, http.DefaultClient, "http://"+metrics[i]+p.Get.Path, want)
	}
	for i, n := range nodes {
		own := map[string]string{"/data": n.Data, "https://plc.directory": directory.URL, ":2470": n.Listen, ":2471": n.ClusterAddr, ":2472": metrics[i], "": fmt.Sprint("zone-", i)}
		env := n.Env
		for _, variable := range pod.Env {
			env = append(env, variable.Name+"="+cmp.Or(own[variable.Value], resolve.Replace(strings.ReplaceAll(variable.Value, "$(POD)", fmt.Sprint("driftwood-", i)))))
		}
		require.Contains(t, env, "DRIFTWOOD_PLC_URL="+directory.URL)
		n.Process = harness.StartProgram(t, env, pod.Args...)
		awaitProbe(i, pod.Startup, http.StatusOK)
		awaitProbe(i, pod.Liveness, http.StatusOK)
		awaitProbe(i, pod.Readiness, http.StatusServiceUnavailable)
	}
	for _, want := range []string{"created", "exists already"} {
		output, err := harness.Run(t, nodes[0].Env, strings.Fields(resolve.Replace(strings.Join(job.Args, " ")))...)
		require.NoError(t, err)
		require.Contains(t, output, want)
	}
	for i := range nodes {
		awaitProbe(i, pod.Readiness, http.StatusOK)
	}
	require.Contains(t, nodes[0].Do(t, "cluster", "status", "--json"), "zone-2")

	nodes[1].Kill()
	nodes[2].Kill()
	awaitProbe(0, pod.Readiness, http.StatusServiceUnavailable)
	awaitProbe(0, pod.Liveness, http.StatusOK)
}
