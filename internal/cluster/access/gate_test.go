package access

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// relay is some gates, and a leader that does only what they ask of it.
type relay struct {
	t     *testing.T
	gates []*Gate

	mu     sync.Mutex
	view   model.View
	grants []model.Grant
	book   *Book
	saved  Page
	loses  func() bool // a reply
}

func onRelay(t *testing.T, nodes int, test func(*relay)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(24*time.Hour - 5*time.Minute) // so midnight is near
		r := &relay{t: t, view: model.View{Version: 1, ClusterVersion: model.Version8}, saved: Page{Day: model.DayOf(time.Now())}, loses: func() bool { return false }}
		r.book = NewBook(r.saved)
		var running sync.WaitGroup
		for i := range nodes {
			client := control.NewClient(r.newNetwork(), []string{rpc.LoneAddr}, func() control.Heartbeat { return control.Heartbeat{} })
			gate := NewGate(Config{Self: model.NodeID(i + 1), Control: client})
			running.Go(func() { client.Run(t.Context()) })
			running.Go(func() { _ = gate.Run(t.Context()) })
			r.gates = append(r.gates, gate)
		}
		t.Cleanup(running.Wait)
		test(r)
	})
}

func (r *relay) newNetwork() *rpc.Network {
	network := rpc.NewLone()
	control.Beat.Handle(network, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		return &control.HeartbeatReply{Term: 1, Leading: true, View: new(r.view)}, nil
	})
	control.ListGrants.Handle(network, func(context.Context, *control.None) (*control.GrantList, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		return &control.GrantList{Version: r.view.Grants, Grants: slices.Clone(r.grants)}, nil
	})
	control.ReportUsage.Handle(network, func(_ context.Context, report *control.UsageReport) (*control.UsageReply, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if reply := r.book.Take(report, &r.view, time.Now()); !r.loses() {
			return reply, nil
		}
		return nil, errors.New("the reply is lost")
	})
	return network
}

// change returns once the gates have heard of it.
func (r *relay) change(do func()) {
	r.mu.Lock()
	do()
	r.view.Version++
	r.mu.Unlock()
	time.Sleep(2 * control.HeartbeatInterval)
	synctest.Wait()
}

func (r *relay) grant(g model.Grant) {
	r.change(func() {
		r.grants = append(slices.DeleteFunc(r.grants, func(old model.Grant) bool { return old.GrantName == g.GrantName }), g)
		r.view.Grants.Count++
	})
}

func (r *relay) plan(name string, q model.Quotas) {
	r.grant(model.Grant{GrantName: model.GrantName{Kind: model.PlanGrant, Name: name}, Quotas: q})
}

// key adds one with a plan of its own name.
func (r *relay) key(name string, q model.Quotas) (secret string) {
	r.plan(name, q)
	secret, hash := model.NewSecret("")
	r.grant(model.Grant{GrantName: model.GrantName{Kind: model.KeyGrant, Name: name}, Hash: hash, Plan: name})
	return secret
}

func (r *relay) save() {
	r.change(func() {
		require.NoError(r.t, r.book.Save(model.DayOf(time.Now()), func(page Page) error { r.saved = page; return nil }))
	})
}

func request(address, secret string) *http.Request {
	asked := httptest.NewRequest(http.MethodGet, "/?a=b&key="+secret, nil)
	asked.RemoteAddr = net.JoinHostPort(address, "1")
	return asked
}

func (r *relay) try(node int, use Use, address, secret string) (*Pass, *Refusal) {
	return r.gates[node].Admit(r.t.Context(), request(address, secret), use)
}

func (r *relay) admit(node int, use Use, address, secret string) *Pass {
	r.t.Helper()
	pass, refusal := r.try(node, use, address, secret)
	require.Nil(r.t, refusal)
	return pass
}

func (r *relay) status(node int, use Use, address, secret string) int {
	pass, refusal := r.try(node, use, address, secret)
	if refusal != nil {
		return refusal.Status
	}
	pass.Leave()
	return http.StatusOK
}

const stranger = "192.0.2.1"

func quota(n int64) *int64 { return &n }

func TestDefaultLimitsSparePrivateAddressesAndKeys(t *testing.T) {
	onRelay(t, 1, func(r *relay) {
		secret := r.key("acme", model.Quotas{})
		for address, want := range map[string]int{"127.0.0.1": 2000, "10.1.2.3": 2000, "fd00::1": 2000, "203.0.113.9": 64, "2001:db8::1": 64} {
			admitted := 0
			for addr := netip.MustParseAddr(address); admitted < 2000; admitted++ {
				if _, refusal := r.try(0, Feed, addr.String(), ""); refusal != nil {
					break
				} else if addr.Is6() {
					addr = addr.Next() // one subscriber has the whole /64
				}
			}
			require.Equal(t, want, admitted, address)
			r.admit(0, Feed, address, secret)
		}
	})
}

func TestEachKindOfKeyOpensOnlyItsOwnRoutes(t *testing.T) {
	onRelay(t, 1, func(r *relay) {
		statuses := func(secret string) (all []int) {
			for _, use := range []Use{Feed, Backfill, Query, Static, Follow} {
				all = append(all, r.status(0, use, stranger, secret))
			}
			return all
		}
		follower, hash := model.NewSecret("")
		r.grant(model.Grant{GrantName: model.GrantName{Kind: model.KeyGrant, Name: "site"}, Hash: hash, Follows: true})
		token, hash := model.NewSecret("")
		r.grant(model.Grant{GrantName: model.GrantName{Kind: model.TokenGrant, Name: "site"}, Hash: hash})
		require.Equal(t, []int{200, 200, 200, 200, 401}, statuses("any"), "no consumer has a key")
		require.Equal(t, []int{403, 403, 403, 403, 200}, statuses(follower))

		secret := r.key("acme", model.Quotas{})
		require.Equal(t, []int{200, 200, 200, 200, 403}, statuses(secret))
		require.Equal(t, []int{401, 401, 401, 401, 401}, statuses(token))
		require.Equal(t, []int{200, 200, 200, 200, 401}, statuses("anonymous"))

		anonymous, keyed := r.admit(0, Feed, "127.0.0.1", ""), r.admit(0, Feed, stranger, secret)
		r.plan(model.Anonymous, model.Quotas{Connections: quota(0)})
		require.Equal(t, []int{401, 401, 401, 200, 401}, statuses(""))
		require.Equal(t, errNoKey, anonymous.Refusal())
		require.Nil(t, keyed.Refusal())
		r.key("acme", model.Quotas{}) // a node may hear of a revocation and a new key at once
		require.Equal(t, errBadKey, keyed.Refusal())
	})
}

func TestAPlansConnectionsAreCountedOverAllNodes(t *testing.T) {
	onRelay(t, 3, func(r *relay) {
		secret := r.key("acme", model.Quotas{Connections: quota(3)})
		first, second, third := r.admit(0, Feed, stranger, secret), r.admit(1, Feed, "192.0.2.2", secret), r.admit(1, Feed, stranger, secret)
		for range 10 {
			for node := range 3 {
				require.Equal(t, http.StatusTooManyRequests, r.status(node, Feed, stranger, secret))
				require.Equal(t, http.StatusOK, r.status(node, Backfill, stranger, secret))
			}
			time.Sleep(reportInterval)
		}
		first.Leave()
		synctest.Wait()
		r.admit(2, Feed, stranger, secret)
		r.plan("acme", model.Quotas{Connections: quota(1)})
		require.Nil(t, second.Refusal())
		require.Equal(t, QuotaExceeded, third.Refusal().Name)
	})
}

func TestConnectionsThatANewLeaderLetsInBeyondAQuotaAreEnded(t *testing.T) {
	onRelay(t, 2, func(r *relay) {
		secret := r.key("acme", model.Quotas{Connections: quota(1)})
		first := r.admit(0, Feed, stranger, secret)
		r.change(func() { r.book = NewBook(r.saved) })
		second := r.admit(1, Feed, stranger, secret)
		time.Sleep(3 * reportInterval)
		require.Nil(t, first.Refusal())
		require.Equal(t, QuotaExceeded, second.Refusal().Name)
	})
}

func TestASharedReadIsChargedToTheFirstWhoCanPay(t *testing.T) {
	onRelay(t, 1, func(r *relay) {
		poor := r.admit(0, Feed, stranger, r.key("poor", model.Quotas{BucketRequests: quota(1)}))
		rich := r.admit(0, Feed, stranger, r.key("rich", model.Quotas{BucketRequests: quota(2)}))
		read := Shared(poor.Context(), rich.Context())
		for range 3 {
			require.NoError(t, ChargeBucket(read))
		}
		require.NotNil(t, poor.Refusal())
		require.Nil(t, rich.Refusal())
		require.ErrorIs(t, ChargeBucket(read), context.Canceled)
	})
}

func TestHistoryIsSpentOnEveryNodeUntilMidnight(t *testing.T) {
	onRelay(t, 2, func(r *relay) {
		secret := r.key("acme", model.Quotas{History: quota(1000)})
		r.plan(model.Anonymous, model.Quotas{History: quota(1000)})
		for _, secret := range []string{secret, ""} {
			pass := r.admit(0, Backfill, stranger, secret)
			pass.Charge(model.LiveBytes, 5000)
			require.Nil(t, pass.CheckHistory())
			pass.Charge(model.BackfillBytes, 1000)
			pass.Leave()
			require.Equal(t, http.StatusTooManyRequests, r.status(0, Query, stranger, secret))
			time.Sleep(time.Minute) // its account is forgotten
			for node := range 2 {
				_, refusal := r.try(node, Backfill, stranger, secret)
				require.Equal(t, "00:00:00", time.Now().Add(refusal.Wait).UTC().Format(time.TimeOnly))
				require.Equal(t, http.StatusOK, r.status(node, Feed, stranger, secret))
			}
		}
		require.Equal(t, http.StatusOK, r.status(0, Backfill, "192.0.2.2", ""))
		staying := r.admit(0, Feed, stranger, secret)
		time.Sleep(staying.CheckHistory().Wait)
		r.save()
		time.Sleep(2 * reportInterval)
		require.Nil(t, staying.CheckHistory())
		require.Equal(t, http.StatusOK, r.status(1, Backfill, stranger, ""))
	})
}

func TestARateHoldsOverAllNodesAndConnections(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		onRelay(t, nodes, func(r *relay) {
			const rate, seconds, write = 10_000, 120, 500
			secret := r.key("acme", model.Quotas{Rate: quota(rate)})
			sent, end := make([]int, 2*nodes), time.Now().Add(seconds*time.Second)
			var consumers sync.WaitGroup
			for i := range sent {
				consumers.Go(func() {
					for ; time.Now().Before(end); sent[i] += write { // a new connection for each write gains nothing
						pass := r.admit(i%nodes, Feed, stranger, secret)
						time.Sleep(min(pass.Pace().Wait(model.ReplayBytes), time.Minute))
						pass.Charge(model.ReplayBytes, write)
						pass.Leave()
					}
				})
			}
			consumers.Wait()
			total := 0
			for _, bytes := range sent {
				total += bytes
			}
			require.GreaterOrEqual(t, total, rate*seconds*9/10)
			require.LessOrEqual(t, total, rate*(seconds+nodes*8), "the manual's bound")
		})
	}
}

func TestTheBucketsFeesAreBoundedForEachAddressAndForAll(t *testing.T) {
	onRelay(t, 2, func(r *relay) {
		secret := r.key("acme", model.Quotas{})
		r.plan(model.Anonymous, model.Quotas{BucketRequests: quota(10), TotalBucketRequests: quota(25)})
		reads := func(node int, address, secret string) (count int) {
			pass := r.admit(node, Feed, address, secret)
			defer time.Sleep(2 * reportInterval)
			defer pass.Leave()
			for ; count < 100 && ChargeBucket(pass.Context()) == nil; count++ {
				require.Nil(t, pass.Refusal())
			}
			return count
		}
		require.Equal(t, []int{10, 0, 10, 5, 0, 100}, []int{
			reads(0, stranger, ""), reads(1, stranger, ""), reads(1, "192.0.2.2", ""), reads(0, "192.0.2.3", ""), reads(1, "192.0.2.4", ""), reads(0, stranger, secret),
		})
	})
}

func TestEachByteIsBookedOnceThroughLostRepliesAndLeaders(t *testing.T) {
	for seed := range uint64(20) {
		onRelay(t, 3, func(r *relay) {
			random, losses := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			secrets := map[string]string{model.Anonymous: "", "a": r.key("a", model.Quotas{}), "b": r.key("b", model.Quotas{History: quota(1e9)})}
			want, outage := map[string]model.Usage{}, false
			r.change(func() { r.loses = func() bool { return outage || losses.IntN(4) == 0 } })
			for range 100 {
				name, bytes := []string{model.Anonymous, "a", "b"}[random.IntN(3)], 1+random.IntN(1000)
				pass := r.admit(random.IntN(3), Query, fmt.Sprint("192.0.2.", random.IntN(50)), secrets[name])
				pass.Charge(model.QueryBytes, bytes)
				pass.Leave()
				want[name] = want[name].Plus(model.Usage{model.QueryBytes: int64(bytes)})
				switch time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond); random.IntN(20) {
				case 0, 1:
					r.save()
				case 2, 3:
					r.change(func() { r.book = NewBook(r.saved) })
				case 4:
					r.change(func() { outage = !outage })
				}
			}
			r.change(func() { r.loses = func() bool { return false } })
			time.Sleep(3 * reportInterval)
			r.save()
			require.Equal(t, want, r.saved.Usage, "seed %d", seed)
		})
	}
}

func TestAnAnswerIsChargedAndCutWhereItsQuotaEnds(t *testing.T) {
	onRelay(t, 1, func(r *relay) {
		secret := r.key("acme", model.Quotas{History: quota(25)})
		handler := r.gates[0].Guard(Backfill, http.HandlerFunc(func(w http.ResponseWriter, asked *http.Request) {
			require.Equal(t, "a=b", asked.URL.RawQuery)
			for range 2 {
				_, _ = io.WriteString(w, "0123456789")
			}
		}))
		answers := []*httptest.ResponseRecorder{httptest.NewRecorder(), httptest.NewRecorder(), httptest.NewRecorder()}
		handler.ServeHTTP(answers[0], request(stranger, secret))
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { handler.ServeHTTP(answers[1], request(stranger, secret)) })
		handler.ServeHTTP(answers[2], request(stranger, secret))
		require.Equal(t, []int{20, 10, http.StatusTooManyRequests}, []int{answers[0].Body.Len(), answers[1].Body.Len(), answers[2].Code})
		require.Equal(t, "300", answers[2].Header().Get("Retry-After"))
		require.Empty(t, r.gates[0].Passes())
	})
}

func TestABanEndsARequestThatWaits(t *testing.T) {
	onRelay(t, 1, func(r *relay) {
		answer := httptest.NewRecorder()
		var serving sync.WaitGroup
		serving.Go(func() {
			r.gates[0].Guard(Query, http.HandlerFunc(func(w http.ResponseWriter, asked *http.Request) {
				<-asked.Context().Done()
				http.Error(w, "cancelled", http.StatusServiceUnavailable)
			})).ServeHTTP(answer, request(stranger, ""))
		})
		r.change(func() {})
		r.change(func() { r.view.BannedConsumers = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")} })
		serving.Wait()
		require.Equal(t, http.StatusForbidden, answer.Code)
		require.NotContains(t, answer.Body.String(), "cancelled")
	})
}
