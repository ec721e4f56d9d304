//go:build interop

package interop

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// watched is a relay that Prometheus scrapes, with one host that writes steadily.
type watched struct {
	*testing.T
	*prometheus
	job       string
	fired     *sync.Map
	directory *harness.Directory
	nodes     []*harness.Node
	metrics   []string
	host      *harness.Host
	silent    atomic.Bool
}

// node prepares one with more variables, such as ROLES=store.
func (w *watched) node(settings ...string) *harness.Node {
	n, address := harness.NewNode(w.T, w.directory.URL), harness.FreeAddress(w.T)
	for _, setting := range append([]string{"METRICS_LISTEN=" + address, "REWRITE_AFTER=1s"}, settings...) {
		n.Env = append(n.Env, "DRIFTWOOD_"+setting)
	}
	w.nodes, w.metrics = append(w.nodes, n), append(w.metrics, address)
	return n
}

func (w *watched) nodeWithBucket() (*harness.Node, *fakebucket.Server) {
	n, bucket := w.node("ARCHIVE=s3://"+fakebucket.Name+"/relay"), fakebucket.Start(w)
	n.Env = append(n.Env, fakebucket.Env(bucket.URL)...)
	return n, bucket
}

// start returns once Prometheus has seen the feed move. Each commit has a record of so many bytes.
func (w *watched) start(size int) {
	if len(w.nodes) > 1 {
		harness.Link(w.nodes...)
	}
	for _, n := range w.nodes {
		n.Start(w.T)
	}
	w.nodes[0].Do(w.T, "cluster", "init")
	harness.AwaitHealth(w.T, w.nodes...)
	w.nodes[0].Do(w.T, "hosts", "add", w.host.Name)
	author := w.account("author", w.host.URL)
	var writing sync.WaitGroup
	w.Cleanup(writing.Wait)
	writing.Go(func() {
		for seq := int64(1); wait.Sleep(w.Context(), 2*time.Second); {
			if !w.silent.Load() {
				w.host.Send(w.T, author.Commit(atptest.Write{Path: fmt.Sprint("a.b.c/", seq), Record: noise(size)}).Frame(seq), nil)
				seq++
			}
		}
	})
	w.nodes[0].AwaitCursor(w.T, w.host.URL, 1)
	w.scrape(w.T, w.job, w.metrics)
	w.await(w.T, fmt.Sprintf(`changes(driftwood_cluster_head_seq{job=%q}[1m]) > 0`, w.job))
}

func (w *watched) account(name, hostURL string) *atptest.Account {
	account := atptest.NewAccount(name)
	w.directory.Publish(account.DID, account.Document(hostURL))
	return account
}

func (w *watched) firing(alert string) string {
	return fmt.Sprintf(`ALERTS{job=%q, alertname="Driftwood%s", alertstate="firing"}`, w.job, alert)
}

// fires demands that the alerts are quiet before a fault, and that each fires after it.
func (w *watched) fires(fault func(), alerts ...string) {
	w.Helper()
	for _, alert := range alerts {
		w.await(w.T, "absent("+w.firing(alert)+")")
	}
	fault()
	for _, alert := range alerts {
		w.await(w.T, "last_over_time("+w.firing(alert)+"[3s])")
		w.fired.Store(alert, true)
	}
}

var faults = map[string]func(*watched){
	"machines": func(w *watched) {
		head := w.node("ROLES=sequencer,ingest,edge", "REPAIR_AFTER=1h")
		for range 4 {
			w.node("ROLES=store")
		}
		w.start(100)
		stores := w.nodes[1:]
		w.await(w.T, fmt.Sprintf(`driftwood_cluster_segments{job=%q} > 5`, w.job)) // so that each store has some
		w.fires(stores[0].Kill, "NodeNotServing", "NodeDown", "TooFewCopies")
		w.fires(func() {
			for _, store := range stores[1:] {
				store.Kill()
			}
		}, "HistoryUnavailable")
		stores[0].Start(w.T)
		w.fires(head.Kill, "NoLeader")
	},
	"links": func(w *watched) {
		first, _ := w.node("ZONE=a"), w.node("ZONE=b")
		slow, delay := w.node("ZONE=c"), new(atomic.Int64)
		slow.Env = append(slow.Env, "DRIFTWOOD_ADVERTISE="+delayed(w.T, slow.ClusterAddr, delay))
		w.start(100)
		w.fires(func() { delay.Store(int64(300 * time.Millisecond)) }, "NodeDegraded")
		delay.Store(0)
		w.fires(first.Kill, "ZoneNotSurvivable")
	},
	"clock": func(w *watched) {
		program, shift := filepath.Join(w.TempDir(), "shifted"), filepath.Join(w.TempDir(), "shift")
		output, err := exec.CommandContext(w.Context(), "../clock/build.sh", program).CombinedOutput()
		require.NoError(w, err, "%s", output)
		w.node()
		w.node()
		wrong := w.node()
		wrong.Program, wrong.Env = program, append(wrong.Env, "DRIFTSIM_CLOCK_FILE="+shift)
		w.start(100)
		w.fires(func() { writeFile(w.T, shift, "3600") }, "BadClock", "HealthWarning")
	},
	"failing-disk": func(w *watched) {
		n := w.node()
		w.start(100)
		extents := filepath.Join(n.Data, "extents")
		w.fires(func() { require.NoError(w, os.Rename(extents, extents+"-gone")) }, "DiskFailing")
	},
	"small-disk": func(w *watched) {
		n := w.node("MAX_DISK=1GB")
		w.fires(func() { w.start(900_000) }, "RetentionWillNotFit")
		w.await(w.T, fmt.Sprintf(`driftwood_store_stored_bytes{job=%q} > 18e6`, w.job))
		w.fires(func() {
			n.Stop(w.T)
			n.Start(w.T, "--max-disk", "16MiB")
		}, "DiskFull")
	},
	"bucket": func(w *watched) {
		_, bucket := w.nodeWithBucket()
		w.start(100)
		w.fires(func() { bucket.SetFault(fakebucket.Refuse(http.StatusForbidden, "AccessDenied")) }, "WindowUpkeepFails")
		w.fires(func() { w.silent.Store(true) }, "FeedStalled")
	},
	"backups": func(w *watched) {
		n, bucket := w.nodeWithBucket()
		n.Env = append(n.Env, "DRIFTWOOD_BACKUP_EVERY=5s")
		w.start(100)
		w.fires(func() {
			bucket.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/_backups/") }))
		}, "BackupOld")
	},
	"replays": func(w *watched) {
		n, bucket := w.nodeWithBucket()
		w.start(100)
		w.await(w.T, fmt.Sprintf(`driftwood_cluster_segments_archived{job=%q} > 2`, w.job))
		var replaying sync.WaitGroup
		w.Cleanup(replaying.Wait)
		w.fires(func() {
			n.Stop(w.T)
			require.NoError(w, os.RemoveAll(filepath.Join(n.Data, "extents")))
			bucket.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, ".segment") }))
			n.Start(w.T)
			replaying.Go(func() {
				for wait.Sleep(w.Context(), time.Second) {
					if conn, _, _, err := ws.Dial(w.Context(), "ws://"+n.Listen+"/xrpc/com.atproto.sync.subscribeRepos?cursor=0"); err == nil {
						context.AfterFunc(w.Context(), func() { conn.Close() })
					}
				}
			})
		}, "ReplaysFail")
	},
	"hosts": func(w *watched) {
		n := w.node()
		w.start(100)
		w.fires(func() { n.Do(w.T, "hosts", "limit", w.host.Name, "--rate", "0.01") }, "HostsCutOff")
	},
	"certificate": func(w *watched) {
		n, file := w.node(), filepath.Join(w.TempDir(), "pair.pem")
		w.start(100)
		w.fires(func() {
			testkit.WriteCertificate(w.T, file, time.Hour, time.Hour)
			n.Stop(w.T)
			n.Start(w.T, "--tls-cert", file, "--tls-key", file)
		}, "CertificateExpires")
	},
	"lost-object": func(w *watched) {
		n, bucket := w.nodeWithBucket()
		w.start(100)
		w.await(w.T, fmt.Sprintf(`driftwood_cluster_segments_archived{job=%q} > 2`, w.job))
		w.fires(func() {
			n.Stop(w.T)
			list, err := bucket.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
			require.NoError(w, err)
			oldest := slices.IndexFunc(list.Contents, func(object *gofakes3.Content) bool { return strings.HasSuffix(object.Key, ".segment") })
			_, err = bucket.Backend.DeleteObject(fakebucket.Name, list.Contents[oldest].Key)
			require.NoError(w, err)
			n.Start(w.T)
		}, "SegmentsMissing")
	},
	"directory": func(w *watched) {
		var slow atomic.Bool
		proxy := proxied(w.T, w.directory.URL, func(_ http.ResponseWriter, r *http.Request) bool {
			return !slow.Load() || !strings.HasPrefix(r.URL.Path, "/did:") || wait.Sleep(r.Context(), 3*time.Second)
		})
		w.node().Directory = proxy.URL
		w.start(100)
		w.fires(func() { slow.Store(true) }, "Slow")
		w.fires(proxy.Close, "DirectoryUnreachable")
	},
	"spam": func(w *watched) {
		n, spammer := w.node(), harness.NewHost(w.T)
		address := proxied(w.T, spammer.URL, func(out http.ResponseWriter, r *http.Request) (passes bool) {
			if passes = r.Header.Get("Upgrade") != ""; !passes {
				out.WriteHeader(http.StatusServiceUnavailable)
			}
			return passes
		}).URL
		address = strings.Replace(address, "127.0.0.1", "localhost", 1)
		w.start(100)
		send := func(commit *atptest.Commit) { spammer.Send(w.T, commit.Frame(spammer.Sent().Last().Seq+1), nil) }
		var accounts []*atptest.Account
		w.fires(func() {
			for i := range 1100 {
				accounts = append(accounts, w.account(fmt.Sprint("spam", i), address))
				send(accounts[i].Commit(atptest.Write{Path: "a.b.c/d", Record: noise(3000)}))
			}
			n.Do(w.T, "hosts", "add", address)
		}, "HostMintsAccounts", "HostSendsManyEvents", "HostSendsManyBytes")
		w.fires(func() {
			for _, account := range accounts {
				account.Post() // a gap
				send(account.Post())
			}
		}, "ChecksPileUp")
		w.fires(func() {
			n.Do(w.T, "hosts", "limit", address, "--accounts", "1")
			send(w.account("late", address).Post())
		}, "MoreAccountsHeld")
	},
	"healthy": func(w *watched) {
		n, _, _ := w.node("ZONE=a"), w.node("ZONE=b"), w.node("ZONE=c")
		w.start(100)
		harness.Subscribe(w.T, n.URL, 0)
		w.await(w.T, fmt.Sprintf(`driftwood_cluster_retention_fit_seconds{job=%q} > 0`, w.job))
		w.await(w.T, fmt.Sprintf(`absent(ALERTS{job=%q})`, w.job))
		w.requireDashboard(n)
	},
}

// requireDashboard runs each of Grafana's queries.
func (w *watched) requireDashboard(n *harness.Node) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(w, json.Unmarshal([]byte(deployed(w.T, "grafana.json")), &dashboard))
	require.NotEmpty(w, dashboard.Panels)
	n.Do(w.T, "accounts", "takedown", atptest.NewAccount("author").DID) // so that there are refusals
	for _, panel := range dashboard.Panels {
		require.NotEmpty(w, panel.Targets)
		for _, target := range panel.Targets {
			w.await(w.T, strings.NewReplacer("$job", w.job, "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
}

func TestEachAlertFiresForItsFault(t *testing.T) {
	p, fired := startPrometheus(t), new(sync.Map)
	var running sync.WaitGroup
	for name, fault := range faults {
		running.Go(func() { // side by side whatever the cores, since they mostly wait
			t.Run(name, func(t *testing.T) {
				fault(&watched{T: t, prometheus: p, job: "driftwood-" + name, fired: fired, directory: harness.NewDirectory(t), host: harness.NewHost(t)})
			})
		})
	}
	running.Wait()
	unfired := slices.DeleteFunc(p.alerts, func(alert string) bool { _, ok := fired.Load(alert); return ok })
	require.Empty(t, unfired, "none of the faults %v fires these", slices.Sorted(maps.Keys(faults)))
}

// proxied passes on the requests that a gate lets through.
func proxied(t *testing.T, to string, gate func(http.ResponseWriter, *http.Request) (passes bool)) *httptest.Server {
	target, err := url.Parse(to)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if gate(out, r) {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(out, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy
}

// delayed returns an address that leads to another, with a delay each way.
func delayed(t *testing.T, to string, delay *atomic.Int64) string {
	listener, err := net.Listen("tcp", harness.FreeAddress(t))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(to, slowReader{from, delay})
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err != nil {
				near.Close()
			} else {
				go carry(far, near)
				go carry(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

type slowReader struct {
	io.Reader
	delay *atomic.Int64
}

func (r slowReader) Read(p []byte) (int, error) {
	defer func() { time.Sleep(time.Duration(r.delay.Load())) }()
	return r.Reader.Read(p)
}

// noise is a record that has about so many bytes, and compresses badly.
func noise(size int) []byte {
	var text strings.Builder
	for text.Len() < size {
		text.WriteString(rand.Text())
	}
	return atptest.Record(text.String())
}
