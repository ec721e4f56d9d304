package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/api/admin"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/backfill"
	"driftwood.example/driftwood/internal/system/hold"
)

const (
	password = "correct horse"
	syncAPI  = "/xrpc/com.atproto.sync."
)

// rig is a server whose leader answers only the calls that a test gives it, and whose every dial fails.
type rig struct {
	*api.Server
	net *rpc.Network
}

type operator struct{}

func (operator) InitCluster(context.Context) error       { return nil }
func (operator) Backup(context.Context, io.Writer) error { return errors.New("no state") }
func (operator) Wait() hold.Wait                         { return hold.Wait{} }

func (operator) SkipRecovery(string) (hold.Wait, error) {
	return hold.Wait{}, errors.New("nothing to skip")
}

func (operator) Questions(context.Context) ([]control.Question, error) { return nil, nil }
func (operator) Answer(context.Context, control.Answer) error          { return control.ErrNotFound }

func newRig(t *testing.T, changes ...func(*api.Config)) *rig {
	network := rpc.NewLone()
	view := &model.View{Version: 1, ClusterVersion: model.NewestVersion, Nodes: []model.Node{{ID: 1, Addr: rpc.LoneAddr, Roles: model.AllRoles, Voter: true}}}
	view.Grants.Count = 1
	control.ListGrants.Handle(network, func(context.Context, *control.None) (*control.GrantList, error) {
		return &control.GrantList{Version: view.Grants, Grants: slices.Clone(grants)}, nil
	})
	control.RecordAct.Handle(network, func(context.Context, *model.Act) (*control.None, error) { return new(control.None), nil })
	control.Beat.Handle(network, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		return &control.HeartbeatReply{Term: 1, Leading: true, View: view}, nil
	})
	control.AwaitRulings.Handle(network, func(context.Context, *control.None) (*string, error) { return new(""), nil })
	client := control.NewClient(network, []string{rpc.LoneAddr}, func() control.Heartbeat { return control.Heartbeat{} })
	var running sync.WaitGroup
	running.Go(func() { client.Run(t.Context()) })
	t.Cleanup(running.Wait)
	config := api.Config{Net: network, Config: admin.Config{
		Operator: operator{}, Credentials: new(admin.Credentials).Set(password, ""),
		Backend: web.Backend{Control: client, Outbound: outbound.New(outbound.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("no route to 10.1.2.3")
		}})},
		LookupTXT: func(context.Context, string) ([]string, error) { return nil, errors.New("no such host") },
		Health:    func() (string, error) { return "", nil },
		Metrics:   prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
	}}
	config.Backfill = backfill.NewServer(client, network, nil, t.TempDir(), 1<<20, prometheus.NewRegistry())
	for _, change := range changes {
		change(&config)
	}
	config.Gate = access.NewGate(access.Config{Control: client, TrustedProxies: config.TrustedProxies})
	running.Go(func() { _ = config.Gate.Run(t.Context()) })
	return &rig{api.New(config), network}
}

func lead[Q, A any](r *rig, method rpc.Method[Q, A], answer func(Q) (A, error)) {
	method.Handle(r.net, func(_ context.Context, request *Q) (*A, error) {
		reply, err := answer(*request)
		return &reply, err
	})
	control.AsAct(method).Handle(r.net, func(_ context.Context, acted *control.Acted[Q]) (*A, error) {
		reply, err := answer(acted.Request)
		return &reply, err
	})
}

type option func(*http.Request)

func asAdmin(r *http.Request) { r.SetBasicAuth("admin", password) }

func from(address string) option {
	return func(r *http.Request) { r.RemoteAddr = net.JoinHostPort(address, "1234") }
}

func header(name, value string) option { return func(r *http.Request) { r.Header.Set(name, value) } }

func (r *rig) do(method, target, body string, options ...option) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	for _, set := range options {
		set(request)
	}
	r.ServeHTTP(answer, request)
	return answer
}

func (r *rig) get(target string, options ...option) *httptest.ResponseRecorder {
	return r.do(http.MethodGet, target, "", options...)
}

func (r *rig) post(target, body string, options ...option) *httptest.ResponseRecorder {
	return r.do(http.MethodPost, target, body, options...)
}

func requireJSON(t *testing.T, want string, answer *httptest.ResponseRecorder) {
	t.Helper()
	require.Equal(t, http.StatusOK, answer.Code, answer.Body.String())
	require.JSONEq(t, want, answer.Body.String())
}

func requireError(t *testing.T, status int, name string, answer *httptest.ResponseRecorder) (message string) {
	t.Helper()
	var refusal wire.Error
	require.NoError(t, json.Unmarshal(answer.Body.Bytes(), &refusal), answer.Body.String())
	require.Equal(t, []any{status, name}, []any{answer.Code, refusal.Name}, refusal.Message)
	return refusal.Message
}
