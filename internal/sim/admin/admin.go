// Package admin calls a relay node's health, admin and metrics endpoints.
package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"driftwood.example/driftwood/internal/sim/certs"
)

const (
	maxAnswer = 16 << 20
	// lookTimeout is short, because a node that is asked may be paused.
	lookTimeout  = time.Second
	crawlTimeout = 20 * time.Second
)

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 20 * time.Second, TLSClientConfig: certs.Client()}}

// Node is one node's public address.
type Node struct{ URL, Password string }

func (n Node) call(ctx context.Context, timeout time.Duration, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, n.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth("admin", n.Password)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err == nil && response.StatusCode != http.StatusOK {
		err = &StatusError{URL: n.URL + path, Code: response.StatusCode, Answer: string(bytes.TrimSpace(answer))}
	}
	return answer, err
}

// StatusError is an answer other than 200.
type StatusError struct {
	URL, Answer string
	Code        int
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s answered %d: %.200q", e.URL, e.Code, e.Answer)
}

// Health returns nil if the node is serving.
func (n Node) Health(ctx context.Context) error {
	_, err := n.call(ctx, lookTimeout, http.MethodGet, "/xrpc/_health", nil)
	return err
}

// Date returns the node's clock, to the second.
func (n Node) Date(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, n.URL+"/xrpc/_health", nil)
	if err != nil {
		return time.Time{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	return http.ParseTime(response.Header.Get("Date"))
}

// RequestCrawl adds a host.
func (n Node) RequestCrawl(ctx context.Context, hostname string) error {
	body, err := json.Marshal(map[string]string{"hostname": hostname})
	if err == nil {
		_, err = n.call(ctx, crawlTimeout, http.MethodPost, "/admin/pds/requestCrawl", body)
	}
	return err
}

// SkipRecovery lets a restarted voter vote without hearing from a lost one.
func (n Node) SkipRecovery(ctx context.Context) error {
	_, err := n.call(ctx, crawlTimeout, http.MethodPost, "/admin/cluster/skip-recovery", []byte("{}"))
	return err
}

// AddFollowersKey returns the secret of a new key that allows following.
func (n Node) AddFollowersKey(ctx context.Context, name string) (string, error) {
	answer, err := n.call(ctx, crawlTimeout, http.MethodPost, "/admin/keys/add", fmt.Appendf(nil, `{"name": %q, "follow": true}`, name))
	var added struct{ Key string }
	if err == nil {
		err = json.Unmarshal(answer, &added)
	}
	return added.Key, err
}

// Redact takes an account down, and its events out of the log.
func (n Node) Redact(ctx context.Context, did string) error { return n.moderate(ctx, "redact", did) }

// TakeDown takes an account down, or restores it.
func (n Node) TakeDown(ctx context.Context, did string, down bool) error {
	if down {
		return n.moderate(ctx, "takeDown", did)
	}
	return n.moderate(ctx, "reverseTakedown", did)
}

func (n Node) moderate(ctx context.Context, action, did string) error {
	body, err := json.Marshal(map[string]string{"did": did})
	if err == nil {
		_, err = n.call(ctx, crawlTimeout, http.MethodPost, "/admin/repo/"+action, body)
	}
	return err
}

// Cluster is what a node knows of its cluster.
type Cluster struct {
	// Leader is a cluster address.
	Leader          string   `json:"leader"`
	UnderReplicated int      `json:"underReplicated"`
	Nodes           []Member `json:"nodes"`
	Zones           []Zone   `json:"zones"`
}

// Zone is a node's account of what the loss of a zone would do.
type Zone struct {
	Name       string   `json:"name"`
	Survivable bool     `json:"survivable"`
	Risks      []string `json:"risks"`
}

// Member is a node's account of one in its cluster.
type Member struct {
	ID         string   `json:"id"`
	Addr       string   `json:"addr"`
	Voter      bool     `json:"voter"`
	Conditions []string `json:"conditions"`
}

// Cluster returns the state of the node's cluster.
func (n Node) Cluster(ctx context.Context) (Cluster, error) {
	var cluster Cluster
	answer, err := n.call(ctx, lookTimeout, http.MethodGet, "/admin/cluster", nil)
	if err == nil {
		err = json.Unmarshal(answer, &cluster)
	}
	return cluster, err
}

// Host is a node's account of a host.
type Host struct {
	Hostname    string `json:"hostname"`
	Status      string `json:"status"`
	Problem     string `json:"problem"`
	LastRefusal struct {
		DID    string `json:"did"`
		Reason string `json:"reason"`
	} `json:"lastRefusal"`
}

// Hosts lists every host that the relay knows.
func (n Node) Hosts(ctx context.Context) (hosts []Host, err error) {
	for query := (url.Values{"limit": {"1000"}}); ; {
		var page struct {
			Hosts  []Host `json:"hosts"`
			Cursor string `json:"cursor"`
		}
		answer, err := n.call(ctx, lookTimeout, http.MethodGet, "/admin/hosts?"+query.Encode(), nil)
		if err == nil {
			err = json.Unmarshal(answer, &page)
		}
		hosts = append(hosts, page.Hosts...)
		if err != nil || page.Cursor == "" {
			return hosts, err
		}
		query.Set("cursor", page.Cursor)
	}
}

// Usage is what one process has used.
type Usage struct {
	// CPU is in seconds since the process began, and Memory is its resident bytes.
	CPU    float64
	Memory int64
}

// Usage reads the node's process metrics.
func (n Node) Usage(ctx context.Context) (Usage, error) {
	answer, err := n.call(ctx, lookTimeout, http.MethodGet, "/admin/metrics", nil)
	if err != nil {
		return Usage{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(answer))
	if err != nil {
		return Usage{}, fmt.Errorf("metrics of %s: %w", n.URL, err)
	}
	cpu, memory := families["process_cpu_seconds_total"].GetMetric(), families["process_resident_memory_bytes"].GetMetric()
	if len(cpu) == 0 || len(memory) == 0 {
		return Usage{}, fmt.Errorf("%s has no process metrics", n.URL)
	}
	return Usage{CPU: cpu[0].GetCounter().GetValue(), Memory: int64(memory[0].GetGauge().GetValue())}, nil
}
